//! The identity of a migration, which entities and the deployment manifest store.

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Stands for a migration that was applied by version 0.2.0, which stored no hashes.
pub const UNKNOWN_HASH: u64 = 0;

/// Removes comments, and all white space that does not separate two words or quoted strings.
fn normalize_sql(mut sql: &str) -> String {
    let needs_separator = |character: char| !character.is_ascii_punctuation() || "_$'\"`".contains(character);
    let (mut normalized, mut follows_space) = (String::new(), false);
    while let Some(first) = sql.chars().next() {
        let find_end = |start: usize, terminator: &str| {
            sql[start..].find(terminator).map_or(sql.len(), |length| start + length + terminator.len())
        };
        let (end, is_space) = match first {
            '-' if sql.starts_with("--") => (find_end(2, "\n"), true),
            '/' if sql.starts_with("/*") => (find_end(2, "*/"), true),
            '\'' | '"' | '`' => (find_end(1, &sql[..1]), false),
            '[' => (find_end(1, "]"), false),
            _ => (first.len_utf8(), first.is_ascii_whitespace() || first == '\u{feff}'),
        };
        if !is_space {
            if follows_space && needs_separator(first) && normalized.ends_with(needs_separator) {
                normalized.push(' ');
            }
            normalized.push_str(&sql[..end]);
        }
        (sql, follows_space) = (&sql[end..], is_space);
    }
    normalized
}

/// Hashes each migration's index and SQL, apart from comments and layout. Hashes are stored, so they must not change.
pub fn hash_migrations(migrations: &[String]) -> Vec<u64> {
    let hash_migration = |(index, sql): (u64, &String)| {
        xxh3_64_with_seed(normalize_sql(sql).trim_matches(';').as_bytes(), index).max(UNKNOWN_HASH + 1)
    };
    (0..).zip(migrations).map(hash_migration).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_comments_and_layout_are_ignored() {
        let hash_sql = |sql: &str| hash_migrations(&[sql.into()])[0];
        let original = hash_sql("UPDATE t SET a = x 'b  --c', d = 1 - -1");
        assert_eq!(original, xxh3_64_with_seed(b"UPDATE t SET a=x 'b  --c',d=1--1", 0));
        assert_eq!(
            hash_sql("\u{feff}-- it's é\r\nUPDATE/* ' */t\r\n\tSET a=x  'b  --c' ,d=1- -1;\n"),
            original
        );
        for edited in [
            "UPDATE t SET a = x 'b --c', d = 1 - -1",
            "UPDATE t SET a = x 'b  --C', d = 1 - -1",
            "UPDATE t SET a = x'b  --c', d = 1 - -1",
            "UPDATE t SET a = x 'b  --c', d = 1 --1",
        ] {
            assert_ne!(hash_sql(edited), original, "{edited}");
        }
    }
}
