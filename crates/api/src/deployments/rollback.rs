//! The target of a rollback.

use pindb_runtime::{CallError, ErrorCode};

use super::Deployment;

pub(super) fn select_rollback_target(
    history: &[Deployment],
    id: Option<u64>,
) -> Result<&Deployment, CallError> {
    let target = match id {
        Some(id) => {
            history.iter().find(|deployment| deployment.id == id).ok_or("the history has no such deployment")
        }
        None => find_rollback_target(history)
            .ok_or("the history has no earlier bundle that was not rolled back; name a deployment's id"),
    };
    target.map_err(|message| CallError::not_applied(ErrorCode::NotFound, message))
}

/// Returns the latest deployment whose bundle is neither the current one nor one that a rollback has abandoned.
fn find_rollback_target(history: &[Deployment]) -> Option<&Deployment> {
    // The bundles that led to the current one, each at its latest position.
    let mut lineage: Vec<&Deployment> = Vec::new();
    for deployment in history.iter().filter(|deployment| deployment.percent.is_none()) {
        let index = lineage.iter().position(|earlier| earlier.bundle_hash == deployment.bundle_hash);
        match (deployment.rollback_to, index) {
            (Some(_), Some(index)) => lineage.truncate(index),
            (Some(target_id), None) if target_id < history[0].id => lineage.clear(),
            (None, Some(index)) => _ = lineage.remove(index),
            (_, None) => {}
        }
        lineage.push(deployment);
    }
    lineage.into_iter().nth_back(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_abandoned_bundle_is_never_the_default_target() {
        // Each word is a bundle's name, followed by the target's id if it is a rollback, or by % if it is partial.
        // The ids start at 1.
        for (history, expected) in [
            ("a", None),
            ("a b b", Some("a")),
            ("a b a1", None),
            ("a b c b2", Some("a")),
            ("a b c b2 a1", None),
            ("a b a1 c", Some("a")),
            ("a b a1 c a3", None),
            ("a b c b c3", Some("a")),
            ("a b c d b2", Some("a")),
            ("a b a1 b2", Some("a")),
            ("b c a0", None),
            ("a b% b% b", Some("a")),
            ("a b c% b2", Some("a")),
            ("a b% c", Some("a")),
        ] {
            let create_deployment = |(id, word): (u64, &str)| Deployment {
                id,
                time_ms: 0,
                bundle_hash: word[..1].into(),
                classes: Default::default(),
                rollback_to: word[1..].parse().ok(),
                percent: word.ends_with('%').then_some(10),
            };
            let deployments: Vec<_> = (1..).zip(history.split(' ')).map(create_deployment).collect();
            let target = find_rollback_target(&deployments);
            assert_eq!(target.map(|target| target.bundle_hash.as_str()), expected, "{history}");
        }
    }
}
