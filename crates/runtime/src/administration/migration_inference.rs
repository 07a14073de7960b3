//! Determines from an uploaded file's schema which migrations it has applied, or refuses to guess.

use std::collections::BTreeSet;

use pindb_storage::{Session, Storage, split_first_statement};

use super::schema_elements::{SchemaElements, list_schema_elements};
use crate::CallError;
use crate::error::SqlResult;
use crate::migrations::run_migrations;

fn list_nonempty_tables(session: &Session) -> rusqlite::Result<BTreeSet<String>> {
    const LIST_TABLES: &str = "SELECT lower(name), format('SELECT 1 FROM \"%w\"', name) FROM sqlite_schema \
        WHERE type = 'table' AND rootpage > 0 AND name NOT GLOB 'sqlite_*' AND lower(name) NOT GLOB '_pindb_*'";
    let tables: Vec<(String, String)> = session
        .prepare_internal(LIST_TABLES)?
        .query_map([], |row| row.try_into())?
        .collect::<Result<_, _>>()?;
    let mut names = BTreeSet::new();
    for (name, select) in tables {
        if session.prepare(&select)?.exists([])? {
            names.insert(name);
        }
    }
    Ok(names)
}

fn can_change_rows(migration: &str) -> bool {
    std::iter::successors(split_first_statement(migration), |(_, tail)| split_first_statement(tail)).any(
        |(statement, _)| {
            let keyword = statement
                .split(|character: char| !character.is_ascii_alphabetic())
                .next()
                .unwrap_or_default();
            ["INSERT", "UPDATE", "DELETE", "REPLACE", "WITH"].contains(&keyword.to_ascii_uppercase().as_str())
        },
    )
}

fn create_inference_error(reason: &str) -> CallError {
    CallError::bad_request(format!(
        "cannot tell how many of the class's migrations the file has applied, because {reason}; \
         state the count with --applied-migrations, or the query parameter applied_migrations"
    ))
}

fn create_scratch_session(storage: &Storage, migrations: &[String]) -> Result<Session, CallError> {
    let scratch = storage.open(&storage.create_empty())?;
    scratch.begin()?;
    run_migrations(&scratch, migrations, 0)?;
    Ok(scratch)
}

/// Fails unless `file` has every schema element that `migrations` create.
pub(super) fn check_schema(
    storage: &Storage,
    file: &Session,
    migrations: &[String],
) -> Result<(), CallError> {
    let scratch = create_scratch_session(storage, migrations)?;
    let expected = list_schema_elements(&scratch).map_sql_error(&scratch)?;
    let Some(missing) = expected.difference(&list_schema_elements(file).map_sql_error(file)?).next().cloned()
    else {
        return Ok(());
    };
    Err(create_inference_error(&format!(
        "it records {} migrations but lacks the {}",
        migrations.len(),
        missing.description
    )))
}

/// Returns the only number of `migrations` that yields the schema of `file`, apart from the tables, indexes, views
/// and triggers that no migration creates.
fn match_schema(storage: &Storage, file: &Session, migrations: &[String]) -> Result<usize, CallError> {
    let (file_elements, scratch) =
        (list_schema_elements(file).map_sql_error(file)?, create_scratch_session(storage, &[])?);
    let mut schemas = vec![SchemaElements::new()];
    for index in 0..migrations.len() {
        run_migrations(&scratch, &migrations[..=index], index)?;
        schemas.push(list_schema_elements(&scratch).map_sql_error(&scratch)?);
    }
    let created_elements = BTreeSet::from_iter(schemas.iter().flatten());
    let mut created_tables =
        BTreeSet::from_iter(created_elements.iter().map(|element| element.table.as_str()));
    created_tables.remove("");
    let actual: SchemaElements = file_elements
        .into_iter()
        .filter(|element| {
            created_elements.contains(element) || created_tables.contains(element.table.as_str())
        })
        .collect();
    let matching_counts: Vec<_> = (0..schemas.len()).filter(|&count| schemas[count] == actual).collect();
    let reason = match matching_counts[..] {
        [count] => return Ok(count),
        [first, .., last] => format!("the schema is the same after {first} and after {last} migrations"),
        [] => {
            let (count, nearest) = (schemas.iter().enumerate().skip(1))
                .min_by_key(|(_, schema)| schema.symmetric_difference(&actual).count())
                .expect("every file matches a class without migrations");
            let element = nearest.difference(&actual).chain(actual.difference(nearest)).next();
            let element = element.expect("the schemas differ");
            let verb = if actual.contains(element) { "has" } else { "lacks" };
            format!("unlike the schema after {count} migrations, it {verb} the {}", element.description)
        }
    };
    Err(create_inference_error(&reason))
}

/// A schema does not show whether rows were changed, so the count never includes a migration that can change rows. The
/// exception is the first one, which has only its own rows to change.
pub(super) fn infer_migration_count(
    storage: &Storage,
    file: &Session,
    migrations: &[String],
) -> Result<usize, CallError> {
    let count = match_schema(storage, file, migrations)?;
    if let Some(index) = (1..count).find(|&index| can_change_rows(&migrations[index])) {
        return Err(create_inference_error(&format!(
            "it has the schema of {count} migrations, which does not show whether migrations[{index}] changed its rows"
        )));
    }
    let scratch = create_scratch_session(storage, &migrations[..count])?;
    let seeded_tables = list_nonempty_tables(&scratch).map_sql_error(&scratch)?;
    match seeded_tables.difference(&list_nonempty_tables(file).map_sql_error(file)?).next() {
        Some(table) => Err(create_inference_error(&format!(
            "it has the schema of {count} migrations, but not the rows that they insert into {table}"
        ))),
        None => Ok(count),
    }
}
