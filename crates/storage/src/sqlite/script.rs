//! Splits SQL text into statements in linear time, so that each can be cached by its own text.

use std::ffi::CString;
use std::ops::Range;

use rusqlite::ffi;

/// Returns the first statement and the text after it, or `None` if there is no statement.
/// SQLite parses the result again, so a wrong split causes a syntax error and nothing worse.
pub fn split_first_statement(sql: &str) -> Option<(&str, &str)> {
    let (mut position, mut start) = (0, None);
    // The tokens since the latest semicolon in a trigger's body.
    let mut step: Option<Range<usize>> = None;
    while position < sql.len() {
        let skip_past = |opening_bytes: usize, terminator: &str| {
            let content_start = position + opening_bytes;
            sql[content_start..]
                .find(terminator)
                .map_or(sql.len(), |length| content_start + length + terminator.len())
        };
        let (end, is_token) = match sql.as_bytes()[position..] {
            [b'-', b'-', ..] => (skip_past(2, "\n"), false),
            [b'/', b'*', ..] => (skip_past(2, "*/"), false),
            // SQLite treats a byte order mark as white space.
            [0xef, 0xbb, 0xbf, ..] => (position + 3, false),
            [b'\'' | b'"' | b'`', ..] => (skip_past(1, &sql[position..=position]), true),
            [b'[', ..] => (skip_past(1, "]"), true),
            [b';', ..] => match (start, step.take()) {
                // `is_complete` reads the whole statement, so it is not called for every step of a trigger.
                (Some(start), Some(step))
                    if (step.start == start || sql.as_bytes()[step.clone()].eq_ignore_ascii_case(b"end"))
                        && is_complete(&sql[start..=position]) =>
                {
                    return Some((&sql[start..=position], &sql[position + 1..]));
                }
                _ => (position + 1, false),
            },
            _ => (position + 1, !sql.as_bytes()[position].is_ascii_whitespace()),
        };
        if is_token {
            start.get_or_insert(position);
            step.get_or_insert(position..end).end = end;
        }
        position = end;
    }
    start.map(|start| (&sql[start..], ""))
}

/// Whether the final semicolon ends the statement, as opposed to a step in the body of a trigger.
fn is_complete(sql: &str) -> bool {
    // SAFETY: The argument is a NUL-terminated string.
    CString::new(sql).map_or(true, |sql| unsafe { ffi::sqlite3_complete(sql.as_ptr()) } != 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unterminated_trigger_with_a_million_steps_is_one_statement() {
        let script = format!("CREATE TRIGGER t AFTER INSERT ON a BEGIN {}", "SELECT 1;".repeat(1 << 20));
        assert!(split_first_statement(&script) == Some((&script, "")));
    }

    #[test]
    fn splits_only_at_the_end_of_a_statement() {
        let trigger =
            "CREATE TRIGGER t AFTER INSERT ON a BEGIN SELECT CASE 1 WHEN 1 THEN 2 END; SELECT 2; END;";
        for statement in ["SELECT 'é;''', \"a;\", [b;], `c;` /* ; */ -- ;\r\n;", trigger] {
            let script = format!("\u{feff} ; -- comment\n{statement} SELECT 3");
            assert_eq!(split_first_statement(&script), Some((statement, " SELECT 3")));
        }
        assert_eq!(split_first_statement("SELECT 'open;"), Some(("SELECT 'open;", "")));
        assert_eq!(split_first_statement(" ;\r\n/* a */ -- b"), None);
    }
}
