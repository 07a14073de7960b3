//! Splits SQL text into statements.

use std::ffi::CString;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionControl {
    Begin,
    Commit,
    Rollback,
}

pub fn parse_transaction_control(statement: &str) -> Option<TransactionControl> {
    let statement = statement.trim_end_matches(';').to_ascii_uppercase();
    let words: Vec<&str> =
        statement.split_whitespace().filter(|word| *word != "TRANSACTION").take(3).collect();
    match words[..] {
        ["BEGIN"] | ["BEGIN", "DEFERRED" | "IMMEDIATE" | "EXCLUSIVE"] => Some(TransactionControl::Begin),
        ["COMMIT" | "END"] => Some(TransactionControl::Commit),
        ["ROLLBACK"] => Some(TransactionControl::Rollback),
        _ => None,
    }
}

/// Whether the semicolon that ends `text` ends a statement, and is not in the body of a trigger.
fn is_complete(text: &str) -> bool {
    // SAFETY: `sqlite3_complete` only reads the NUL-terminated string, which outlives the call.
    CString::new(text).is_ok_and(|text| unsafe { rusqlite::ffi::sqlite3_complete(text.as_ptr()) } != 0)
}

/// Returns the statements that end with a semicolon, and the unterminated one after them, if any.
pub fn split_statements(text: &str) -> (Vec<&str>, Option<&str>) {
    const DELIMITERS: [(&str, &str); 6] =
        [("'", "'"), ("\"", "\""), ("`", "`"), ("[", "]"), ("--", "\n"), ("/*", "*/")];
    let (mut statements, mut start, mut offset) = (Vec::new(), None, 0);
    while let Some(character) = text[offset..].chars().next() {
        let rest = &text[offset..];
        let (length, is_ignorable) =
            match DELIMITERS.into_iter().find(|(opening, _)| rest.starts_with(opening)) {
                Some((opening, closing)) => match rest[opening.len()..].find(closing) {
                    Some(index) => (opening.len() + index + closing.len(), matches!(opening, "--" | "/*")),
                    None => (rest.len(), opening == "--"),
                },
                None => (character.len_utf8(), character.is_whitespace() || character == ';'),
            };
        if !is_ignorable {
            start.get_or_insert(offset);
        }
        offset += length;
        if let Some(start) = start.take_if(|start| character == ';' && is_complete(&text[*start..offset])) {
            statements.push(&text[start..offset]);
        }
    }
    (statements, start.map(|start| &text[start..]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn semicolons_in_literals_comments_and_triggers_do_not_split() {
        let trigger = "CREATE TRIGGER t AFTER INSERT ON a BEGIN SELECT 1; SELECT 2; END;";
        let script = format!("SELECT 'ü;''', [a;b];;\r\n-- a;\r\n{trigger} /* ; */ SELECT 3");
        assert_eq!(split_statements(&script), (vec!["SELECT 'ü;''', [a;b];", trigger], Some("SELECT 3")));
        assert_eq!(split_statements("SELECT 1; -- end"), (vec!["SELECT 1;"], None));
        assert_eq!(split_statements("/* DROP TABLE a;"), (vec![], Some("/* DROP TABLE a;")));
    }

    #[test]
    fn a_rollback_to_a_savepoint_is_not_transaction_control() {
        assert_eq!(
            parse_transaction_control("begin immediate transaction ;"),
            Some(TransactionControl::Begin)
        );
        assert_eq!(parse_transaction_control("ROLLBACK TO a;"), None);
    }
}
