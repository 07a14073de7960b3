//! Shares of the entities and compatible migrations, against a model.

use std::sync::Arc;

use pindb_runtime::{DeployedCode, MigrationEdits, NativeApplication, NativeClass, hash_migrations};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::fixtures::*;

const VERSION_COUNT: usize = 4;
const ENTITY_COUNT: usize = 12;

fn list_migrations(version: usize) -> Vec<String> {
    (0..version).map(|index| format!("CREATE TABLE table_{index} (value)")).collect()
}

/// Version N has N migrations. `write` returns the version, the number of tables and the instance's earlier calls.
fn create_version(version: usize) -> Arc<dyn Application> {
    let class = (list_migrations(version).iter())
        .fold(NativeClass::<u32>::new("Flight"), |class, sql| class.with_migration(sql))
        .with_method("write", move |call_count, turn, (deletes_all,): (bool,)| {
            if deletes_all {
                turn.delete_all()?;
            }
            let session = turn.get_session()?;
            session.execute_batch(&format!("INSERT INTO table_{} VALUES (1)", version - 1))?;
            let mut count =
                session.prepare("SELECT count(*) FROM sqlite_schema WHERE name GLOB 'table_*'")?;
            *call_count += 1;
            Ok((version, count.query_one([], |row| row.get::<_, u32>(0))?, *call_count - 1))
        });
    Arc::new(NativeApplication::default().with_class(class))
}

fn create_code(application: &Arc<dyn Application>, incompatible_index: usize) -> DeployedCode {
    DeployedCode::new(application, None, |_| {
        let hashes = hash_migrations(&list_migrations(VERSION_COUNT)).into_iter().enumerate();
        let compatible_hashes = hashes.filter(|(index, _)| *index != incompatible_index).collect();
        MigrationEdits { compatible_hashes, ..Default::default() }
    })
}

/// The mutation `declares_all_compatible` hides the incompatible migration from the runtime.
async fn run_seed(seed: u64, declares_all_compatible: bool) -> Result<(), String> {
    let random = &mut StdRng::seed_from_u64(seed);
    let applications = Vec::from_iter((1..=VERSION_COUNT).map(create_version));
    let incompatible_index = VERSION_COUNT - 1;
    let declared_index = if declares_all_compatible { usize::MAX } else { incompatible_index };
    let mut host = TestHost::start(applications[0].clone());
    let (mut full_version, mut partial_version, mut percent) = (1, 1, 0);
    let mut table_counts = [0; ENTITY_COUNT];
    for step in 0..300 {
        match random.random_range(0..20) {
            0 => host.fail_over(),
            1..=3 => {
                [full_version, partial_version] = [(); 2].map(|()| random.random_range(1..=VERSION_COUNT));
                percent = random.random_range(0..=100);
                let [full, partial] = [full_version, partial_version]
                    .map(|version| create_code(&applications[version - 1], declared_index));
                host.runtime.set_code(full.with_share(percent, partial));
            }
            _ => {}
        }
        let (index, deletes_all) = (random.random_range(0..ENTITY_COUNT), random.random_bool(0.3));
        let key = pindb_protocol::EntityKey::new("Flight", &index.to_string()).unwrap();
        let is_in_share = key.partition_hash() % 100 < u64::from(percent);
        let version = if is_in_share { partial_version } else { full_version };
        let table_count = &mut table_counts[index];
        let expected = if (version..*table_count).contains(&incompatible_index) {
            Err(ErrorCode::SchemaTooNew)
        } else {
            *table_count = if deletes_all { version } else { version.max(*table_count) };
            Ok((json!(version), json!(*table_count)))
        };
        let result = host.call_method("Flight", key.name(), "write", json!([deletes_all])).await;
        let actual = result.map(|result| (result[0].clone(), result[1].clone())).map_err(|error| error.code);
        if actual != expected {
            return Err(format!("seed {seed}, step {step}: {actual:?} instead of {expected:?}"));
        }
    }
    Ok(())
}

#[tokio::test]
async fn an_entity_runs_its_share_s_code_unless_it_has_a_later_incompatible_migration() {
    for seed in 0..8 {
        run_seed(seed, false).await.unwrap();
    }
}

#[tokio::test]
async fn serving_an_incompatible_migration_is_caught() {
    assert!(run_seed(0, true).await.unwrap_err().contains("instead of Err(SchemaTooNew)"));
}

#[tokio::test]
async fn only_the_entities_whose_code_changes_lose_their_instance() {
    let [old, new] = [1, 2].map(create_version);
    let host = TestHost::start(old.clone());
    let mut previous_versions = vec![0; 100];
    for percent in [0, 10, 50, 100] {
        host.runtime.set_code(create_code(&old, 0).with_share(percent, create_code(&new, 0)));
        for (index, previous_version) in previous_versions.iter_mut().enumerate() {
            let result =
                host.call_method("Flight", &index.to_string(), "write", json!([false])).await.unwrap();
            let version = result[0].as_u64().unwrap();
            assert!(version >= *previous_version);
            assert_eq!(result[2] == 0, version != *previous_version, "entity {index} at {percent}%");
            *previous_version = version;
        }
        let share_count = previous_versions.iter().filter(|version| **version == 2).count();
        assert!(share_count.abs_diff(percent.into()) <= 10, "{share_count} at {percent}%");
    }
}
