//! The map from key hashes to partitions and the logs of their owners.

use std::collections::BTreeMap;

use pindb_protocol::{Epoch, LogId, PartitionId, PlacementGroup};

use crate::fact::RouteFact;

/// The largest number of partitions that a group can be created with.
pub(crate) const MAX_ROOT_COUNT: u32 = 1 << 20;

/// What the table knows about one hash range.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ownership {
    /// No route is known. The range can be the remainder of a split partition, and so not a partition itself.
    Unknown,
    Released,
    Owned(LogId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RouteEntry {
    pub partition: PartitionId,
    pub epoch: Epoch,
    pub ownership: Ownership,
}

impl RouteEntry {
    pub fn log_id(&self) -> Option<LogId> {
        match self.ownership {
            Ownership::Owned(log_id) => Some(log_id),
            Ownership::Unknown | Ownership::Released => None,
        }
    }
}

/// A range that ends where the next one starts.
#[derive(Clone, Copy)]
struct Range {
    first_hash: u64,
    epoch: Epoch,
    ownership: Ownership,
}

impl Range {
    fn new_unknown(first_hash: u64) -> Self {
        Self { first_hash, epoch: Epoch(0), ownership: Ownership::Unknown }
    }
}

/// One group's ranges, which always cover the whole hash space.
pub(crate) struct GroupTable {
    group: PlacementGroup,
    root_count: u32,
    ranges: Vec<Range>,
}

impl GroupTable {
    pub fn new(group: PlacementGroup, root_count: u32) -> Self {
        let ranges = (0..root_count).map(|index| Range::new_unknown(get_root_start(index, root_count)));
        Self { group, root_count, ranges: ranges.collect() }
    }

    pub fn group(&self) -> PlacementGroup {
        self.group
    }

    pub fn root_count(&self) -> u32 {
        self.root_count
    }

    pub fn entry_count(&self) -> usize {
        self.ranges.len()
    }

    pub fn get_entry(&self, index: usize) -> RouteEntry {
        let Range { first_hash, epoch, ownership } = self.ranges[index];
        let last_hash = self.ranges.get(index + 1).map_or(u64::MAX, |next| next.first_hash - 1);
        RouteEntry { partition: PartitionId { group: self.group, first_hash, last_hash }, epoch, ownership }
    }

    pub fn iter(&self) -> impl Iterator<Item = RouteEntry> {
        (0..self.ranges.len()).map(|index| self.get_entry(index))
    }

    pub fn find_index(&self, hash: u64) -> usize {
        // Ranges usually have equal widths, and a binary search of a large table misses the CPU cache at most steps.
        let index = ((u128::from(hash) * self.ranges.len() as u128) >> 64) as usize;
        if self.ranges[index].first_hash <= hash
            && self.ranges.get(index + 1).is_none_or(|next| hash < next.first_hash)
        {
            return index;
        }
        self.ranges.partition_point(|range| range.first_hash <= hash) - 1
    }

    /// The partition that contained `hash` when the group was created.
    pub fn find_root(&self, hash: u64) -> PartitionId {
        let index = ((u128::from(hash) * u128::from(self.root_count)) >> 64) as u32;
        PartitionId {
            group: self.group,
            first_hash: get_root_start(index, self.root_count),
            last_hash: get_root_start(index + 1, self.root_count).wrapping_sub(1),
        }
    }

    pub fn build_fact(&self, entry: RouteEntry) -> Option<RouteFact> {
        (entry.ownership != Ownership::Unknown).then_some(RouteFact {
            partition: entry.partition,
            root_count: self.root_count,
            epoch: entry.epoch,
            log_id: entry.log_id(),
        })
    }

    /// Returns the entry that `route` replaced, or `None` if `route` is stale.
    fn insert_route(&mut self, route: &RouteFact) -> Option<RouteEntry> {
        let PartitionId { first_hash, last_hash, .. } = route.partition;
        let index = self.find_index(first_hash);
        let previous = self.get_entry(index);
        // Partitions are never merged, so a route that spans several ranges belongs to a split parent.
        if last_hash > previous.partition.last_hash || last_hash < first_hash {
            return None;
        }
        if previous.partition == route.partition
            && (route.epoch, route.log_id.is_none())
                <= (previous.epoch, previous.ownership == Ownership::Released)
        {
            return None;
        }
        let ownership = route.log_id.map_or(Ownership::Released, Ownership::Owned);
        let replacement = [
            (previous.partition.first_hash < first_hash)
                .then(|| Range::new_unknown(previous.partition.first_hash)),
            Some(Range { first_hash, epoch: route.epoch, ownership }),
            (last_hash < previous.partition.last_hash).then(|| Range::new_unknown(last_hash + 1)),
        ];
        self.ranges.splice(index..=index, replacement.into_iter().flatten());
        Some(previous)
    }
}

/// The first hash of root partition `index`. It wraps to 0 for `index == root_count`.
fn get_root_start(index: u32, root_count: u32) -> u64 {
    (u128::from(index) << 64).div_ceil(u128::from(root_count)) as u64
}

/// The fraction of its group's hash space that `partition` covers.
pub(crate) fn compute_share(partition: &PartitionId) -> f64 {
    (partition.last_hash - partition.first_hash) as f64 / u64::MAX as f64
}

#[derive(Default)]
pub(crate) struct RoutingTable {
    groups: BTreeMap<PlacementGroup, GroupTable>,
}

impl RoutingTable {
    /// Returns whether the group is new.
    pub fn insert_group(&mut self, group: PlacementGroup, root_count: u32) -> bool {
        let is_new = (1..=MAX_ROOT_COUNT).contains(&root_count) && !self.groups.contains_key(&group);
        if is_new {
            self.groups.insert(group, GroupTable::new(group, root_count));
        }
        is_new
    }

    /// Returns the entry that `route` replaced, or `None` if `route` is stale.
    pub fn insert_route(&mut self, route: &RouteFact) -> Option<RouteEntry> {
        self.insert_group(route.partition.group, route.root_count);
        self.groups.get_mut(&route.partition.group)?.insert_route(route)
    }

    pub fn get_group(&self, group: PlacementGroup) -> Option<&GroupTable> {
        self.groups.get(&group)
    }

    pub fn iter_groups(&self) -> impl Iterator<Item = &GroupTable> {
        self.groups.values()
    }

    pub fn find_entry(&self, group: PlacementGroup, hash: u64) -> Option<RouteEntry> {
        self.get_group(group).map(|table| table.get_entry(table.find_index(hash)))
    }

    pub fn count_entries(&self) -> usize {
        self.iter_groups().map(GroupTable::entry_count).sum()
    }

    pub fn list_partitions(&self, log_id: LogId) -> Vec<PartitionId> {
        let entries = self.iter_groups().flat_map(GroupTable::iter);
        entries.filter(|entry| entry.log_id() == Some(log_id)).map(|entry| entry.partition).collect()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const GROUP: PlacementGroup = PlacementGroup::DEFAULT;

    /// Applies random claims and splits to three roots. Returns every route published, and the final routes.
    fn build_history(steps: &[(usize, bool)]) -> (Vec<RouteFact>, Vec<RouteFact>) {
        let mut current: Vec<RouteFact> = GroupTable::new(GROUP, 3)
            .iter()
            .map(|entry| RouteFact {
                partition: entry.partition,
                root_count: 3,
                epoch: Epoch(1),
                log_id: None,
            })
            .collect();
        let mut history = current.clone();
        for (step, &(choice, is_split)) in steps.iter().enumerate() {
            let index = choice % current.len();
            let mut route = current[index];
            route.epoch = route.epoch.next();
            route.log_id = Some(LogId(step as u64));
            let mut routes = vec![route];
            if is_split {
                let middle = route.partition.first_hash.midpoint(route.partition.last_hash);
                routes[0].partition.last_hash = middle;
                route.partition.first_hash = middle + 1;
                routes.push(route);
            }
            history.extend(&routes);
            current.splice(index..=index, routes);
        }
        (history, current)
    }

    proptest! {
        #[test]
        fn routes_converge_in_any_order(
            (history, expected) in prop::collection::vec(any::<(usize, bool)>(), 0..40).prop_flat_map(|steps| {
                let (history, expected) = build_history(&steps);
                (Just(history).prop_shuffle(), Just(expected))
            })
        ) {
            let mut table = RoutingTable::default();
            for route in &history {
                table.insert_route(route);
            }
            let group = table.get_group(GROUP).unwrap();
            let routes: Vec<_> = group.iter().filter_map(|entry| group.build_fact(entry)).collect();
            prop_assert_eq!(group.entry_count(), expected.len());
            prop_assert_eq!(routes, expected);
        }

        #[test]
        fn find_root_matches_the_initial_ranges(root_count in 1..200u32) {
            let table = GroupTable::new(GROUP, root_count);
            for entry in table.iter() {
                prop_assert_eq!(table.find_root(entry.partition.first_hash), entry.partition);
                prop_assert_eq!(table.find_root(entry.partition.last_hash), entry.partition);
            }
        }
    }
}
