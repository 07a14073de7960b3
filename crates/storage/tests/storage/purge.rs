//! A purge removes every remnant of a deleted row from the pages, in small commits, and changes no query's result.

use std::collections::BTreeMap;

use pindb_protocol::{CommitFlags, PAGE_BYTES};
use pindb_storage::{Purge, Storage, StorageConfig};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rusqlite::Connection;

use crate::erasure::{MARKER, count_matches, install_plain_database, query_text, read_export};
use crate::support::*;

/// The lowest commit limit that the log can have.
const MAX_STEP_BYTES: usize = 512 << 10;
const SECRET_BYTES: usize = 12;

/// How an index gets its rows. The table `source` has each row's text in any case.
#[derive(Clone, Copy, PartialEq)]
enum Content {
    Internal,
    /// FTS5 needs the deleted text in a command `delete`.
    Fts5Command,
    /// FTS4 reads the deleted text from `source`.
    Fts4External,
}

/// A row's unique term has 28 letters, so the longer prefix indexes have it too.
const INDEXES: &[(&str, Content)] = &[
    ("fts3(body)", Content::Internal),
    ("fts4(body, prefix='2,28')", Content::Internal),
    ("fts4(body, order=desc, languageid=language)", Content::Internal),
    ("fts4(content=source)", Content::Fts4External),
    ("fts5(body)", Content::Internal),
    ("fts5(body, prefix='2 28')", Content::Internal),
    ("fts5(body, detail=none)", Content::Internal),
    ("fts5(body, detail=column, columnsize=0)", Content::Internal),
    ("fts5(body, content='', contentless_delete=1)", Content::Internal),
    ("fts5(body, content='')", Content::Fts5Command),
    ("fts5(body, content=source)", Content::Fts5Command),
];

/// Runs one step, and returns whether it was the last. Some commits are first refused, as the log can refuse them.
fn run_step(entity: &TestEntity, purge: &mut Purge) -> bool {
    let session = entity.open();
    let mut commit = session.prepare_purge_step(purge).unwrap();
    if commit.as_ref().is_some_and(|commit| commit.checksum % 8 == 0) {
        session.discard();
        commit = session.prepare_purge_step(purge).unwrap();
    }
    if let Some(commit) = commit {
        assert!(commit.deltas.len() <= MAX_STEP_BYTES, "a step has {} bytes", commit.deltas.len());
        assert_eq!(commit.flags, CommitFlags::empty());
        entity.publish(&session, &commit);
    }
    purge.advance();
    purge.is_last_step()
}

/// Returns the number of steps.
pub fn run_purge(entity: &TestEntity, flags: CommitFlags) -> usize {
    let mut purge = Purge::new(flags);
    (1..10_000).find(|_| run_step(entity, &mut purge)).expect("the purge ends")
}

fn commit_sql(entity: &TestEntity, sql: &str) -> CommitFlags {
    let session = entity.begin();
    session.execute_batch(sql).unwrap_or_else(|error| panic!("{error} in {sql:.300}"));
    let commit = session.prepare_commit().unwrap();
    commit.inspect(|commit| entity.publish(&session, commit)).map(|commit| commit.flags).unwrap_or_default()
}

fn create_word(random: &mut StdRng, length: usize) -> String {
    (0..length).map(|_| random.random_range('a'..='z')).collect()
}

/// Returns those of `secrets` that are anywhere in the entity's pages.
fn find_secrets<'a>(entity: &TestEntity, secrets: &'a [Vec<u8>]) -> Vec<&'a Vec<u8>> {
    let image = entity.replica.image.lock();
    let Some(length) = secrets.first().map(Vec::len) else { return Vec::new() };
    let mut first_bytes = vec![false; 1 << 24];
    let get_index =
        |bytes: &[u8]| usize::from(bytes[0]) << 16 | usize::from(bytes[1]) << 8 | usize::from(bytes[2]);
    secrets.iter().for_each(|secret| first_bytes[get_index(secret)] = true);
    let by_content: BTreeMap<&[u8], _> = secrets.iter().map(|secret| (&secret[..], secret)).collect();
    let candidates = image.windows(length).filter(|window| first_bytes[get_index(window)]);
    candidates.filter_map(|window| by_content.get(window).copied()).collect()
}

/// An entity with the index `notes`, and a plain SQLite database that gets the same statements and is never purged.
struct IndexModel {
    random: StdRng,
    definition: &'static str,
    content: Content,
    entity: TestEntity,
    reference: Connection,
    /// The unique term of each row. An index stores it without the prefix that it shares with the preceding term.
    terms: BTreeMap<i64, String>,
    deleted_secrets: Vec<Vec<u8>>,
}

impl IndexModel {
    fn new(storage: &Storage, seed: u64) -> Self {
        let (definition, content) = INDEXES[seed as usize % INDEXES.len()];
        let vocabulary =
            if definition.starts_with("fts5") { "fts5vocab (notes, row)" } else { "fts4aux (notes)" };
        let schema = format!(
            "CREATE TABLE source (body); CREATE VIRTUAL TABLE notes USING {definition};
             CREATE VIRTUAL TABLE terms USING {vocabulary}"
        );
        let reference = Connection::open_in_memory().unwrap();
        reference.execute_batch(&schema).unwrap();
        let (random, entity) = (StdRng::seed_from_u64(seed), TestEntity::with_sql(storage, &schema));
        Self {
            random,
            definition,
            content,
            entity,
            reference,
            terms: BTreeMap::new(),
            deleted_secrets: Vec::new(),
        }
    }

    fn format_insert(&mut self, row_id: i64) -> String {
        let term = create_word(&mut self.random, 28);
        let padding = create_word(&mut self.random, 100);
        let body = format!("common word{} {term} {padding}", self.random.random_range(0..20));
        self.terms.insert(row_id, term);
        let (column, value) = match self.definition.contains("languageid") {
            true => (", language", format!(", {}", row_id % 3 / 2)),
            false => ("", String::new()),
        };
        format!(
            "INSERT INTO source (rowid, body) VALUES ({row_id}, '{body}');
             INSERT INTO notes (rowid, body{column}) VALUES ({row_id}, '{body}'{value});"
        )
    }

    fn format_delete(&mut self, row_id: i64) -> String {
        let term = self.terms.remove(&row_id).unwrap();
        self.deleted_secrets.push(term[term.len() - SECRET_BYTES..].into());
        let delete = match self.content {
            Content::Internal | Content::Fts4External => format!("DELETE FROM notes WHERE rowid = {row_id}"),
            Content::Fts5Command => format!(
                "INSERT INTO notes (notes, rowid, body) SELECT 'delete', rowid, body FROM source WHERE rowid = {row_id}"
            ),
        };
        format!("{delete}; DELETE FROM source WHERE rowid = {row_id};")
    }

    fn execute_sql(&mut self, sql: &str) -> CommitFlags {
        self.reference.execute_batch(&format!("BEGIN; {sql}; COMMIT")).unwrap();
        commit_sql(&self.entity, sql)
    }

    /// Inserts, replaces or deletes up to `max_row_count` rows in one commit.
    fn write_rows(&mut self, max_row_count: usize, deletion_probability: f64) {
        let (mut sql, previous_count) = (String::new(), self.deleted_secrets.len());
        for _ in 0..self.random.random_range(1..=max_row_count) {
            let mut row_id = self.random.random_range(1..1_000_000);
            if self.random.random_bool(deletion_probability) {
                row_id = self.terms.range(row_id..).next().map_or(row_id, |(row_id, _)| *row_id);
            }
            let is_deletion = self.terms.contains_key(&row_id);
            if is_deletion {
                sql += &self.format_delete(row_id);
            }
            if !is_deletion || self.random.random_bool(0.5) {
                sql += &self.format_insert(row_id);
            }
        }
        let flags = self.execute_sql(&sql);
        assert_eq!(flags.contains(CommitFlags::NEEDS_PURGE), self.deleted_secrets.len() > previous_count);
    }

    fn run_application_merge(&mut self) {
        let commands: &[&str] = match self.definition.starts_with("fts5") {
            // SQLite refuses `secure-delete` for such a table.
            true if self.definition.contains("contentless_delete") => {
                &["'merge', 9", "'merge', -9", "'automerge', 2"]
            }
            true => {
                &["'merge', 9", "'merge', -9", "'automerge', 2", "'secure-delete', 1", "'secure-delete', 0"]
            }
            false => &["'merge=9,2'", "'automerge=2'"],
        };
        let command = if self.random.random_bool(0.05) {
            &"'optimize'"
        } else {
            commands.choose(&mut self.random).unwrap()
        };
        let columns = if command.contains(", ") { "notes, rank" } else { "notes" };
        commit_sql(&self.entity, &format!("INSERT INTO notes ({columns}) VALUES ({command})"));
    }

    fn assert_same_results(&mut self) {
        let term = self.terms.values().choose(&mut self.random).cloned().unwrap_or_else(|| "none".into());
        let query = format!("word{} OR {term} OR {}*", self.random.random_range(0..20), &term[..2]);
        let select = format!("SELECT rowid FROM notes WHERE notes MATCH '{query}' ORDER BY rowid");
        assert_eq!(self.entity.query(&select), query_connection(&self.reference, &select).unwrap());
    }

    fn assert_same_index(&self) {
        self.entity.assert_integrity();
        let select = "SELECT * FROM terms";
        assert!(self.entity.query(select) == query_connection(&self.reference, select).unwrap());
    }
}

fn check_index_purges(seed: u64) {
    let mut model = IndexModel::new(&create_storage(64 << 20), seed);
    println!("seed {seed}: {}", model.definition);
    while model.terms.len() < 7000 {
        model.write_rows(400, 0.0);
    }
    for round in 0..4 {
        (0..5).for_each(|_| model.write_rows(100, 0.5));
        if model.random.random_bool(0.5) {
            model.run_application_merge();
        }
        let mut purge = Purge::new(CommitFlags::NEEDS_PURGE);
        let mut secret_count = model.deleted_secrets.len();
        let mut step_count = 1;
        while !run_step(&model.entity, &mut purge) {
            step_count += 1;
            assert!(step_count < 300, "writes starve the purge");
            model.assert_same_results();
            match model.random.random_range(0..20) {
                // An owner fails, and its successor starts again.
                0 if step_count < 30 => {
                    model.entity.restore(false);
                    (purge, secret_count) =
                        (Purge::new(CommitFlags::NEEDS_PURGE), model.deleted_secrets.len());
                }
                1..4 if round > 0 => model.run_application_merge(),
                4 => model.assert_same_index(),
                _ => (0..3).for_each(|_| model.write_rows(10, 0.5)),
            }
        }
        assert_eq!(
            find_secrets(&model.entity, &model.deleted_secrets[..secret_count]).len(),
            0,
            "round {round}"
        );
        model.assert_same_index();
    }
    // This is counted without writes, whose automatic merges can do most of a purge's work.
    let step_count = run_purge(&model.entity, CommitFlags::NEEDS_PURGE);
    assert!(step_count > 3, "the index is too small to test a purge in steps");
    // The control: the search finds the terms that the index still has.
    let live_secrets: Vec<_> =
        model.terms.values().map(|term| term[term.len() - SECRET_BYTES..].into()).collect();
    assert!(find_secrets(&model.entity, &live_secrets).len() >= live_secrets.len());
}

/// Set `PINDB_PURGE_SEED_ROUNDS` to try more seeds.
fn list_seeds(count: usize) -> std::ops::Range<u64> {
    0..count as u64 * std::env::var("PINDB_PURGE_SEED_ROUNDS").map_or(1, |rounds| rounds.parse().unwrap())
}

#[test]
fn a_purge_beside_random_writes_erases_the_deleted_terms_of_fts3_and_fts4() {
    list_seeds(INDEXES.len()).filter(|seed| seed % (INDEXES.len() as u64) < 4).for_each(check_index_purges);
}

#[test]
fn a_purge_beside_random_writes_erases_the_deleted_terms_of_fts5() {
    list_seeds(INDEXES.len()).filter(|seed| seed % (INDEXES.len() as u64) >= 4).for_each(check_index_purges);
}

#[test]
fn a_purge_after_the_deletion_of_a_range_of_terms_takes_bounded_steps() {
    for seed in 0..INDEXES.len() as u64 {
        let mut model = IndexModel::new(&create_storage(64 << 20), seed);
        (0..20).for_each(|_| model.write_rows(400, 0.0));
        let row_ids: Vec<_> = model.terms.keys().copied().collect();
        let kept_count = seed as usize % 2;
        let sql: String = row_ids[kept_count..].iter().map(|row_id| model.format_delete(*row_id)).collect();
        assert_eq!(model.execute_sql(&sql), CommitFlags::NEEDS_PURGE);
        let step_count = run_purge(&model.entity, CommitFlags::NEEDS_PURGE);
        // These remove the entries of deleted rows in the deletion's own commit.
        let is_already_erased = model.definition.contains("contentless_delete")
            || (kept_count == 0
                && model.content == Content::Internal
                && !model.definition.starts_with("fts5"));
        assert!(step_count > 3 || is_already_erased, "{}: {step_count} steps", model.definition);
        assert_eq!(find_secrets(&model.entity, &model.deleted_secrets).len(), 0, "{}", model.definition);
        model.assert_same_index();
        model.write_rows(10, 0.0);
        model.assert_same_index();
    }
}

/// A known issue. See journal/background-purge.md.
#[test]
#[should_panic(expected = "a step has")]
fn a_purge_splits_a_term_that_exceeds_the_commit_limit() {
    let entity =
        TestEntity::with_sql(&create_storage(64 << 20), "CREATE VIRTUAL TABLE notes USING fts4(body)");
    for _ in 0..12 {
        commit_sql(&entity, "INSERT INTO notes VALUES (replace(hex(zeroblob(100000)), '00', 'a '))");
    }
    commit_sql(&entity, "INSERT INTO notes (docid, body) VALUES (100, 'secret')");
    run_purge(&entity, commit_sql(&entity, "DELETE FROM notes WHERE docid = 100"));
}

#[test]
fn a_purged_fts4_index_has_low_levels() {
    // The work of `automerge` is proportional to the highest level.
    let mut model = IndexModel::new(&create_storage(64 << 20), 1);
    for _ in 0..3 {
        (0..5).for_each(|_| model.write_rows(100, 0.5));
        run_purge(&model.entity, CommitFlags::NEEDS_PURGE);
        assert_eq!(
            model.entity.query("SELECT level FROM notes_segdir ORDER BY 1"),
            [8, 1032, 2056].map(|level| [level.into()])
        );
    }
}

#[test]
fn a_large_write_does_not_promote_segments_that_await_their_purge() {
    let mut model = IndexModel::new(&create_storage(64 << 20), 2);
    (0..25).for_each(|_| model.write_rows(400, 0.0));
    let insert_row = |row_id: i64, body: &str| {
        let insert = format!("INSERT INTO notes (rowid, body, language) VALUES ({row_id}, '{body}', 9)");
        commit_sql(&model.entity, &insert)
    };
    insert_row(-1, MARKER);
    commit_sql(&model.entity, "DELETE FROM notes WHERE rowid = -1");
    let mut purge = Purge::new(CommitFlags::NEEDS_PURGE);
    assert!(!run_step(&model.entity, &mut purge));
    // FTS3 moves older segments down to the level of a new one that is as large as each of them.
    insert_row(-2, &"long".repeat(100));
    while !run_step(&model.entity, &mut purge) {}
    assert_eq!(count_matches(&model.entity.export(), MARKER), 0);
}

#[test]
fn a_purge_follows_a_renamed_index_and_skips_a_dropped_one() {
    for seed in [0, 4] {
        let mut model = IndexModel::new(&create_storage(64 << 20), seed);
        (0..25).for_each(|_| model.write_rows(400, 0.2));
        let second_index = format!(
            "DROP TABLE terms; CREATE VIRTUAL TABLE second USING {}; INSERT INTO second SELECT body FROM source",
            model.definition
        );
        commit_sql(&model.entity, &second_index);
        let mut purge = Purge::new(CommitFlags::NEEDS_PURGE);
        assert!(!run_step(&model.entity, &mut purge));
        commit_sql(&model.entity, "ALTER TABLE notes RENAME TO renamed");
        assert!(!run_step(&model.entity, &mut purge));
        commit_sql(&model.entity, "DROP TABLE second");
        while !run_step(&model.entity, &mut purge) {}
        assert_eq!(find_secrets(&model.entity, &model.deleted_secrets).len(), 0);
        model.entity.assert_integrity();
    }
}

#[test]
fn a_purge_erases_the_terms_of_an_index_whose_content_table_is_gone() {
    let setup = format!(
        "CREATE TABLE source AS VALUES ('{MARKER}'), ('second');
         CREATE VIRTUAL TABLE notes USING fts4(content=source); INSERT INTO notes (notes) VALUES ('rebuild')"
    );
    let entity = TestEntity::with_sql(&create_storage(8 << 20), &setup);
    let flags = commit_sql(&entity, "DELETE FROM notes WHERE rowid = 1; DROP TABLE source");
    assert_ne!(count_matches(&entity.export(), MARKER), 0);
    run_purge(&entity, flags);
    assert_eq!(count_matches(&entity.export(), MARKER), 0);
    commit_sql(&entity, "CREATE TABLE source (column1)");
    assert_eq!(entity.query_integer("SELECT docid FROM notes WHERE notes MATCH 'second'"), 2);
}

#[test]
fn no_table_name_keeps_an_index_from_being_purged() {
    for (module, hidden_column) in [("fts3", "docid"), ("fts4", "docid"), ("fts5", "rank")] {
        let setup = format!(
            "CREATE TABLE pragma_table_list (value); CREATE VIRTUAL TABLE notes USING {module}(body);
             INSERT INTO notes VALUES ('{MARKER}'), ('second')"
        );
        let entity = TestEntity::with_sql(&create_storage(8 << 20), &setup);
        let flags = commit_sql(&entity, "DELETE FROM notes WHERE rowid = 1");
        for name in ["BODY", hidden_column] {
            let result = entity.begin().execute_batch(&format!("ALTER TABLE notes RENAME TO {name}"));
            assert!(result.unwrap_err().to_string().contains("the name of one of its columns"));
        }
        assert_ne!(count_matches(&entity.export(), MARKER), 0);
        assert_eq!(count_matches(&read_export(&entity, "SELECT 1"), MARKER), 0);
        run_purge(&entity, flags);
        assert_eq!(count_matches(&entity.export(), MARKER), 0);
    }
}

/// Earlier releases accepted this rename, after which SQLite cannot open the table.
#[test]
fn an_index_with_the_name_of_its_column_is_purged() {
    let entity = install_plain_database(&format!(
        "CREATE VIRTUAL TABLE body USING fts5(text); INSERT INTO body VALUES ('{MARKER}'), ('second');
         DELETE FROM body WHERE rowid = 1; PRAGMA writable_schema = ON;
         UPDATE sqlite_schema SET sql = 'CREATE VIRTUAL TABLE body USING fts5(body)' WHERE name = 'body'"
    ));
    run_purge(&entity, CommitFlags::PURGE);
    assert_eq!(count_matches(&entity.export(), MARKER), 0);
}

#[test]
fn a_large_index_that_was_renamed_to_any_of_its_columns_is_purged_and_stays_intact() {
    const SELECT_SCHEMA: &str = "SELECT group_concat(name || ifnull(sql, '')) FROM sqlite_schema";
    let renames = [("fts3", "body"), ("fts4", "BODY"), ("fts4", "docid"), ("fts5", "body"), ("fts5", "rank")];
    for (module, name) in renames {
        let entity = install_plain_database(&format!(
            "CREATE VIRTUAL TABLE notes USING {module}(body); CREATE VIRTUAL TABLE {name}_2 USING {module}(text);
             WITH RECURSIVE numbers(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM numbers WHERE n < 30000)
             INSERT INTO notes SELECT iif(n % 1000, 'kept' || n || 'suffix', '{MARKER}') FROM numbers;
             DELETE FROM notes WHERE rowid % 1000 = 0; {}",
            format_table_rename("notes", name)
        ));
        let image = entity.export();
        assert_ne!(count_matches(&image, MARKER), 0);
        assert_eq!(count_matches(&read_unchecked_export(&entity), MARKER), 0);
        run_purge(&entity, CommitFlags::PURGE);
        let purged_image = entity.export();
        assert_eq!(count_matches(&purged_image, MARKER), 0, "{module} {name}");
        assert_eq!(query_text(&purged_image, SELECT_SCHEMA), query_text(&image, SELECT_SCHEMA));

        let mut connection = rusqlite::Connection::open_in_memory().unwrap();
        connection
            .deserialize_read_exact(rusqlite::MAIN_DB, &purged_image[..], purged_image.len(), false)
            .unwrap();
        connection.execute_batch(&format_table_rename(name, "notes")).unwrap();
        let select =
            "SELECT count(*), (SELECT * FROM pragma_integrity_check) FROM notes WHERE notes MATCH 'kept*'";
        let result: (u32, String) = connection.query_row(select, [], |row| row.try_into()).unwrap();
        assert_eq!(result, (29_970, "ok".into()), "{module} {name}");
    }
}

#[test]
fn the_purge_of_a_table_that_cannot_be_opened_updates_the_indexes_of_its_shadow_tables() {
    let entity = install_plain_database(&format!(
        "CREATE TABLE source (body); CREATE VIRTUAL TABLE notes USING fts4(content=source);
         CREATE UNIQUE INDEX by_root ON notes_segdir (root, level, idx);
         INSERT INTO source VALUES ('{MARKER}'), ('kept');
         INSERT INTO notes (docid, body) SELECT rowid, body FROM source;
         DELETE FROM notes WHERE docid = 1; DROP TABLE source"
    ));
    assert_ne!(count_matches(&entity.export(), MARKER), 0);
    run_purge(&entity, CommitFlags::PURGE);
    let image = entity.export();
    assert_eq!(query_text(&image, "SELECT * FROM pragma_integrity_check('notes_segdir')"), "ok");
    assert_eq!(count_matches(&image, MARKER), 0);
}

/// Renames a full-text table and its shadow tables without opening it.
fn format_table_rename(old_name: &str, new_name: &str) -> String {
    format!(
        "PRAGMA writable_schema = ON;
         UPDATE sqlite_schema SET name = replace(name, '{old_name}', '{new_name}'),
            tbl_name = replace(tbl_name, '{old_name}', '{new_name}'),
            sql = substr(sql, 1, instr(sql, '{old_name}') - 1) || '{new_name}'
                || substr(sql, instr(sql, '{old_name}') + length('{old_name}'))
         WHERE tbl_name GLOB '{old_name}*' AND tbl_name NOT GLOB '{old_name}_2*';
         PRAGMA writable_schema = RESET"
    )
}

/// `read_export` runs an integrity check, which opens every table.
fn read_unchecked_export(entity: &TestEntity) -> Vec<u8> {
    let mut export = entity.open().create_export().unwrap().prepare_file().unwrap();
    Vec::from_iter(std::iter::from_fn(|| export.read_chunk().unwrap())).concat()
}

#[test]
fn a_purge_works_in_a_full_database_and_keeps_the_change_counters() {
    let config = StorageConfig { max_database_bytes: 3 << 20, ..StorageConfig::default() };
    for seed in [0, 4] {
        let mut model = IndexModel::new(&Storage::new(config.clone(), None).unwrap(), seed);
        (0..15).for_each(|_| model.write_rows(400, 0.2));
        commit_sql(&model.entity, "CREATE TABLE padding (content)");
        while model.entity.execute("INSERT INTO padding VALUES (zeroblob(4000))").is_ok() {}
        let select = "SELECT last_insert_rowid(), changes(), total_changes()";
        let counters = model.entity.query(select);
        run_purge(&model.entity, CommitFlags::NEEDS_PURGE);
        assert_eq!(model.entity.query(select), counters);
        assert_eq!(find_secrets(&model.entity, &model.deleted_secrets).len(), 0);
    }
}

#[test]
fn a_row_that_was_indexed_twice_leaves_no_term() {
    let entity = TestEntity::with_sql(
        &create_storage(8 << 20),
        "CREATE VIRTUAL TABLE notes USING fts5(body, content='')",
    );
    for _ in 0..2 {
        commit_sql(&entity, &format!("INSERT INTO notes (rowid, body) VALUES (0, '{MARKER}')"));
    }
    run_purge(
        &entity,
        commit_sql(
            &entity,
            &format!("INSERT INTO notes (notes, rowid, body) VALUES ('delete', 0, '{MARKER}')"),
        ),
    );
    assert_eq!(entity.query_integer(&format!("SELECT count(*) FROM notes ('{MARKER}')")), 0);
    assert_eq!(count_matches(&entity.export(), MARKER), 0);
}

#[test]
fn an_export_has_the_earlier_fts5_format() {
    const SELECT_VERSION: &str = "SELECT v || '' FROM notes_config WHERE k = 'version'";
    let mut model = IndexModel::new(&create_storage(64 << 20), 4);
    commit_sql(&model.entity, "INSERT INTO notes (notes, rank) VALUES ('secure-delete', 1)");
    (0..5).for_each(|_| model.write_rows(100, 0.5));
    assert_eq!(query_text(&model.entity.export(), SELECT_VERSION), "5");
    assert_eq!(query_text(&read_export(&model.entity, ""), SELECT_VERSION), "4");
}

#[test]
fn only_a_commit_that_leaves_a_remnant_needs_a_purge() {
    let entity = TestEntity::with_sql(
        &create_storage(8 << 20),
        "CREATE TABLE seats (holder UNIQUE); CREATE VIRTUAL TABLE boxes USING rtree(id, x0, x1);
         CREATE VIRTUAL TABLE notes USING fts5(body); CREATE VIRTUAL TABLE letters USING fts4(body)",
    );
    for (sql, needs_purge) in [
        ("INSERT INTO notes VALUES ('a'), ('b'); INSERT INTO letters VALUES ('a'), ('b')", false),
        (
            "INSERT INTO seats VALUES (1), (2); UPDATE seats SET holder = -holder; ANALYZE; DELETE FROM seats",
            false,
        ),
        ("INSERT INTO boxes VALUES (1, 2, 3); DELETE FROM boxes", false),
        ("UPDATE notes SET body = 'c'", true),
        ("REPLACE INTO notes (rowid, body) VALUES (1, 'd')", true),
        ("UPDATE letters SET body = 'c'", true),
        ("REPLACE INTO letters (rowid, body) VALUES (1, 'd')", true),
        ("INSERT INTO seats VALUES (3)", false),
        (
            "INSERT INTO sqlite_stat4 VALUES ('seats', 'sqlite_autoindex_seats_1', '1', '0', '0', x'020103')",
            true,
        ),
    ] {
        assert_eq!(commit_sql(&entity, sql).contains(CommitFlags::NEEDS_PURGE), needs_purge, "{sql}");
    }
    run_purge(&entity, CommitFlags::NEEDS_PURGE);
    assert_eq!(entity.query_integer("SELECT count(*) FROM sqlite_stat4"), 0);
}

/// Statements on ordinary tables. Each row has a secret in its values, and another as its rowid.
struct RowModel {
    random: StdRng,
    values: BTreeMap<i64, String>,
    deleted_values: Vec<Vec<u8>>,
    deleted_row_ids: Vec<Vec<u8>>,
}

const ROW_SCHEMA: &str =
    "CREATE TABLE items (id INTEGER PRIMARY KEY, name, content); CREATE INDEX items_by_name ON items (name);
    CREATE TABLE names (name PRIMARY KEY) WITHOUT ROWID;";

impl RowModel {
    fn new(seed: u64) -> Self {
        let random = StdRng::seed_from_u64(seed);
        Self { random, values: BTreeMap::new(), deleted_values: Vec::new(), deleted_row_ids: Vec::new() }
    }

    fn format_writes(&mut self, count: usize, deletion_probability: f64) -> String {
        let mut sql = String::new();
        for _ in 0..count {
            // Such a rowid is a varint of eight bytes.
            let row_id = self.random.random_range(1_i64 << 50..1 << 56);
            if !self.random.random_bool(deletion_probability) {
                let value = create_word(&mut self.random, SECRET_BYTES);
                let sizes = [[1, 1], [3, 40], [30, 90], [120, 700]].choose(&mut self.random).unwrap();
                let [name, content] =
                    sizes.map(|max_count| value.repeat(self.random.random_range(1..=max_count)));
                sql += &format!(
                    "INSERT INTO items VALUES ({row_id}, '{name}', '{content}'); INSERT INTO names VALUES ('{name}');"
                );
                self.values.insert(row_id, value);
                continue;
            }
            let row_count = *[1, 1, 1, 1, 1, 1, 1, 12].choose(&mut self.random).unwrap();
            let row_ids: Vec<_> =
                self.values.range(row_id..).take(row_count).map(|(row_id, _)| *row_id).collect();
            let Some(last_row_id) = row_ids.last() else { continue };
            let condition = format!("id BETWEEN {row_id} AND {last_row_id}");
            sql += &format!(
                "DELETE FROM names WHERE name IN (SELECT name FROM items WHERE {condition}); DELETE FROM items WHERE {condition};"
            );
            for row_id in row_ids {
                self.deleted_values.push(self.values.remove(&row_id).unwrap().into());
                let varint =
                    (0..8).rev().map(|index| (row_id >> (7 * index)) as u8 & 0x7f | u8::from(index > 0) << 7);
                self.deleted_row_ids.push(varint.collect());
            }
        }
        sql
    }

    /// Returns the numbers of deleted values and of deleted rowids in the pages.
    fn count_remnants(&self, entity: &TestEntity) -> [usize; 2] {
        [&self.deleted_values, &self.deleted_row_ids].map(|secrets| find_secrets(entity, secrets).len())
    }

    fn assert_same_rows(&self, entity: &TestEntity) {
        entity.assert_integrity();
        let expected: Rows =
            self.values.iter().map(|(row_id, value)| vec![(*row_id).into(), value.clone().into()]).collect();
        assert!(
            entity.query(&format!("SELECT id, substr(content, -{SECRET_BYTES}) FROM items ORDER BY id"))
                == expected
        );
    }
}

#[test]
fn random_writes_to_ordinary_tables_leave_nothing_to_purge() {
    for seed in list_seeds(4) {
        let (mut model, entity) =
            (RowModel::new(seed), TestEntity::with_sql(&create_storage(64 << 20), ROW_SCHEMA));
        for deletion_probability in [0.0, 0.1, 0.3, 0.6, 0.1, 0.9] {
            for _ in 0..10 {
                let sql = model.format_writes(200, deletion_probability) + "ANALYZE";
                assert_eq!(commit_sql(&entity, &sql), CommitFlags::empty());
            }
            assert_eq!(model.count_remnants(&entity), [0, 0], "seed {seed}");
            model.assert_same_rows(&entity);
        }
        // Otherwise each write would give a running sweep more to write, and could keep it from ending.
        let image = entity.export();
        run_purge(&entity, CommitFlags::PURGE);
        for (old_page, page) in image.chunks(PAGE_BYTES).zip(entity.export().chunks(PAGE_BYTES)) {
            assert!(old_page == page || page[0] == 0, "seed {seed}: the sweep has changed a b-tree page");
        }
    }
}

#[test]
fn a_deletion_among_negative_rowids_keeps_every_other_row() {
    let entity = TestEntity::with_sql(
        &create_storage(8 << 20),
        "CREATE TABLE items (content);
         WITH RECURSIVE series(n) AS (SELECT -300 UNION ALL SELECT n + 1 FROM series LIMIT 600)
         INSERT INTO items (rowid, content) SELECT n, zeroblob(500) FROM series",
    );
    for distance in 0..100 {
        commit_sql(&entity, &format!("DELETE FROM items WHERE rowid IN ({distance}, -{distance} / 3)"));
        entity.assert_integrity();
    }
    assert_eq!(entity.query_integer("SELECT count(*) FROM items"), 600 - 100 - 33);
}

#[test]
fn a_full_purge_beside_random_writes_erases_what_plain_sqlite_has_left() {
    for seed in list_seeds(4) {
        let mut model = RowModel::new(seed);
        let writes = [0.0, 0.2, 0.3].map(|probability| model.format_writes(2000, probability)).concat();
        let mut entity = install_plain_database(&format!(
            "{ROW_SCHEMA} {writes} ANALYZE; {}",
            model.format_writes(300, 1.0)
        ));
        assert!(model.count_remnants(&entity).iter().all(|&count| count > 0));
        let (mut purge, mut step_count) = (Purge::new(CommitFlags::PURGE), 1);
        while !run_step(&entity, &mut purge) {
            step_count += 1;
            assert!(step_count < 1000, "writes starve the purge");
            if step_count == 20 && seed % 2 == 1 {
                entity.restore(false);
            }
            commit_sql(&entity, &model.format_writes(30, 0.2));
        }
        assert_eq!(model.count_remnants(&entity), [0, 0], "seed {seed}");
        model.assert_same_rows(&entity);
    }
}

#[test]
fn a_full_purge_erases_the_removed_cells_of_an_rtree() {
    let entity = install_plain_database(&format!(
        "CREATE VIRTUAL TABLE boxes USING rtree(id, x0, x1);
         WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 9000)
         INSERT INTO boxes SELECT n, n, n FROM series;
         UPDATE boxes_node SET data = CAST(substr(data, 1, length(data) - 10) || '{MARKER}' AS BLOB)
         WHERE substr(data, 3, 2) < x'0030'"
    ));
    assert!(count_matches(&entity.export(), MARKER) > 100);
    run_purge(&entity, CommitFlags::PURGE);
    assert_eq!(count_matches(&entity.export(), MARKER), 0);
    assert_eq!(entity.query_integer("SELECT count(*) FROM boxes WHERE x0 >= 1"), 9000);
    entity.assert_integrity();
}
