//! The migrations that entities may have applied, and the conflicts of a new deployment with them.

use std::collections::{BTreeMap, BTreeSet};

use pindb_runtime::{ClassDefinition, MigrationEdits, UNKNOWN_HASH};
use serde::{Deserialize, Serialize};

/// The migration hashes of each class of one bundle.
pub(super) type ClassMigrations = BTreeMap<String, Vec<u64>>;

/// A node of version 0.4.0 drops any further field whenever it writes the manifest.
#[derive(Clone, Default, Serialize, Deserialize)]
struct ClassHistory {
    /// The migration that was last deployed at each index. A rollback does not shorten the list.
    hashes: Vec<u64>,
    /// The migrations that forced deployments have replaced. [`UNKNOWN_HASH`] stands for those of the entities that
    /// store no hashes. Without it, the others may be edits of version 0.2.0, which version 0.3.0 stored here unaccepted.
    replaced_hashes: BTreeSet<u64>,
    /// Whether version 0.2.0 deployed an edit, and no forced deployment has accepted it since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_unconfirmed_edit: bool,
    /// The indexes in `hashes` of the migrations after which code that lacks them still works.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    compatible_indexes: BTreeSet<usize>,
}

/// It keeps a class that was removed by force, because its entities return with it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct MigrationHistory(BTreeMap<String, ClassHistory>);

impl MigrationHistory {
    pub fn get_edits(&self, class: &str) -> MigrationEdits {
        let ClassHistory { hashes, mut replaced_hashes, has_unconfirmed_edit, compatible_indexes } =
            self.0.get(class).cloned().unwrap_or_default();
        let is_accepted = replaced_hashes.remove(&UNKNOWN_HASH) || replaced_hashes.is_empty();
        let indexed_hashes = hashes.iter().copied().enumerate();
        MigrationEdits {
            replaced_hashes,
            has_unconfirmed_edit: has_unconfirmed_edit || !is_accepted,
            compatible_hashes: indexed_hashes
                .filter(|(index, _)| compatible_indexes.contains(index))
                .collect(),
            deployed_hashes: hashes,
        }
    }

    pub fn get_hashes(&self, class: &str) -> &[u64] {
        self.0.get(class).map_or(&[], |history| &history.hashes)
    }

    /// Records which migrations of a deployed class are compatible. `accepts_later` also declares so those that the
    /// class lacks.
    pub fn record_compatibility(&mut self, class: &ClassDefinition, accepts_later: bool) {
        let ClassHistory { hashes, compatible_indexes, .. } = self.0.entry(class.name.clone()).or_default();
        compatible_indexes.retain(|index| *index >= class.migrations.len());
        compatible_indexes.extend(&class.compatible_migrations);
        if accepts_later {
            compatible_indexes.extend(class.migrations.len()..hashes.len());
        }
    }

    /// For a class that has no entity.
    pub fn discard_class(&mut self, class: &str) {
        self.0.remove(class);
    }

    /// For a forced deployment.
    pub fn accept_edits(&mut self) {
        for history in self.0.values_mut() {
            history.has_unconfirmed_edit = false;
            history.replaced_hashes.insert(UNKNOWN_HASH);
        }
    }

    /// For a deployment that may have been made without a check of its migrations.
    pub fn record_unchecked_deployment(&mut self, classes: &ClassMigrations) {
        for (class, hashes) in classes {
            let history = self.0.entry(class.clone()).or_default();
            history.has_unconfirmed_edit |=
                hashes.iter().zip(&history.hashes).any(|(new, applied)| new != applied);
        }
        self.record_deployment(classes);
    }

    pub fn record_deployment(&mut self, classes: &ClassMigrations) {
        for (class, hashes) in classes {
            let history = self.0.entry(class.clone()).or_default();
            let shared_count = hashes.len().min(history.hashes.len());
            history.replaced_hashes.extend(history.hashes.splice(..shared_count, hashes.iter().copied()));
            history.replaced_hashes.retain(|hash| !hashes.contains(hash));
        }
    }

    /// Describes, by class, how deploying `classes` would harm entities. `current_counts` has the number of
    /// migrations of each class that is deployed now.
    pub fn list_conflicts(
        &self,
        current_counts: &BTreeMap<String, usize>,
        classes: &ClassMigrations,
    ) -> BTreeMap<String, String> {
        let describe_conflict = |class: &String| {
            let Some(hashes) = classes.get(class) else {
                return current_counts.contains_key(class).then(|| format!(
                    "the code lacks the class {class}, whose entities would become unreachable and miss their alarms; \
                     keep exporting it (after a rename: `export {{ NewName as {class} }}`), or delete its entities"
                ));
            };
            let applied_hashes = self.get_hashes(class);
            if let Some(index) = hashes.iter().zip(applied_hashes).position(|(new, applied)| new != applied) {
                return Some(format!(
                    "{class}.migrations[{index}] differs from the one that was deployed at that index, and entities that \
                     have applied that one would never run it; restore the deployed migration, and append the change as a new one"
                ));
            }
            let deployed_count = current_counts.get(class).copied().unwrap_or(applied_hashes.len());
            let is_compatible = |index: &usize| {
                self.0.get(class).is_some_and(|history| history.compatible_indexes.contains(index))
            };
            let index = (hashes.len()..deployed_count).find(|index| !is_compatible(index))?;
            Some(format!(
                "class {class} was deployed with more migrations ({deployed_count}) than the code has ({}), and \
                 migrations[{index}] is not declared compatible; keep it in the list, or, if the code works on the \
                 migrated entities, serve them with `pindb rollback --force`",
                hashes.len()
            ))
        };
        let known_classes = self.0.keys().chain(current_counts.keys());
        known_classes.filter_map(|class| Some((class.clone(), describe_conflict(class)?))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unchecked_edit_is_unconfirmed_until_a_forced_deployment() {
        let mut history = MigrationHistory::default();
        for (hashes, expected) in
            [(vec![1], false), (vec![1, 2], false), (vec![1, 3], true), (vec![1, 3, 4], true)]
        {
            history.record_unchecked_deployment(&[("Flight".into(), hashes)].into());
            assert_eq!(history.get_edits("Flight").has_unconfirmed_edit, expected);
        }
        history.accept_edits();
        assert!(!history.get_edits("Flight").has_unconfirmed_edit);
    }

    #[test]
    fn an_edit_in_a_history_of_version_0_3_0_is_unconfirmed_until_a_forced_deployment() {
        let stored = serde_json::json!({
            "Flight": {"hashes": [2], "replaced_hashes": [1]},
            "Passenger": {"hashes": [3], "replaced_hashes": []},
        });
        let mut history: MigrationHistory = serde_json::from_value(stored).unwrap();
        history.record_deployment(&[("Flight".into(), vec![2, 4])].into());
        assert!(history.get_edits("Flight").has_unconfirmed_edit);
        assert!(!history.get_edits("Passenger").has_unconfirmed_edit);
        history.accept_edits();
        history.record_deployment(&[("Flight".into(), vec![5, 4])].into());
        assert!(!history.get_edits("Flight").has_unconfirmed_edit);
    }

    #[test]
    fn an_acceptance_outlasts_a_write_of_the_manifest_by_version_0_4_0() {
        let stored = serde_json::json!({"Flight": {"hashes": [2], "replaced_hashes": [1]}});
        let mut history: MigrationHistory = serde_json::from_value(stored).unwrap();
        history.accept_edits();
        let mut stored = serde_json::to_value(history).unwrap();
        let known_fields = ["hashes", "replaced_hashes", "discarded_hashes", "has_unconfirmed_edit"];
        stored["Flight"].as_object_mut().unwrap().retain(|name, _| known_fields.contains(&name.as_str()));
        let edits = serde_json::from_value::<MigrationHistory>(stored).unwrap().get_edits("Flight");
        assert_eq!((edits.has_unconfirmed_edit, edits.replaced_hashes), (false, [1].into()));
    }

    #[test]
    fn no_forced_deployment_accepts_the_migrations_that_an_empty_class_has_discarded() {
        let mut history = MigrationHistory::default();
        history.record_deployment(&[("Flight".into(), vec![1])].into());
        history.discard_class("Flight");
        history.record_deployment(&[("Flight".into(), vec![2])].into());
        assert_eq!(history.get_edits("Flight").replaced_hashes, [].into());
        history.accept_edits();
        history.record_deployment(&[("Flight".into(), vec![3])].into());
        assert_eq!(history.get_edits("Flight").replaced_hashes, [2].into());
    }

    #[test]
    fn a_history_of_version_0_4_0_keeps_every_field_but_the_discarded_hashes() {
        let mut stored = serde_json::json!({
            "Flight": {"hashes": [3], "replaced_hashes": [1], "discarded_hashes": [2], "has_unconfirmed_edit": true},
        });
        let history: MigrationHistory = serde_json::from_value(stored.clone()).unwrap();
        stored["Flight"].as_object_mut().unwrap().remove("discarded_hashes");
        assert_eq!(serde_json::to_value(history).unwrap(), stored);
    }
}
