//! Splits SQL text into statements.

use pindb_storage::split_first_statement;

/// Returns the statements that end with a semicolon, and the unterminated one after them, if any.
pub fn split_statements(text: &str) -> (Vec<&str>, Option<&str>) {
    // The added token becomes a statement of its own unless a statement or a block comment is still open.
    let padded_text = format!("{text}\n0");
    let (mut statements, mut offset) = (Vec::new(), 0);
    while let Some((statement, tail)) = split_first_statement(&padded_text[offset..]) {
        offset = padded_text.len() - tail.len();
        let start = offset - statement.len();
        if tail.is_empty() {
            return (statements, text.get(start..));
        }
        statements.push(&text[start..offset]);
    }
    (statements, Some(text[offset..].trim_start()))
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
}
