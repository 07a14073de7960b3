//! Recognizes the statements that begin and end a transaction, which the runtime performs in place of SQLite.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionControl {
    Begin { read_only: bool },
    Commit,
    RollBack,
}

/// Skips white space and comments.
fn skip_blanks(mut sql: &str) -> &str {
    loop {
        sql = sql
            .trim_start_matches(|character: char| character.is_ascii_whitespace() || character == '\u{feff}');
        let (comment, terminator) = match (sql.strip_prefix("--"), sql.strip_prefix("/*")) {
            (Some(comment), _) => (comment, "\n"),
            (_, Some(comment)) => (comment, "*/"),
            _ => return sql,
        };
        sql = comment.split_once(terminator).map_or("", |(_, tail)| tail);
    }
}

fn skip_empty_statements(mut sql: &str) -> &str {
    while let Some(tail) = skip_blanks(sql).strip_prefix(';') {
        sql = tail;
    }
    skip_blanks(sql)
}

/// If the first statement of `sql` controls the transaction, returns it and the statements after it.
pub fn parse_transaction_control(sql: &str) -> Option<(TransactionControl, &str)> {
    const MAX_WORD_COUNT: usize = 4;
    let (mut sql, mut words) = (skip_empty_statements(sql), Vec::new());
    while !sql.is_empty() && !sql.starts_with(';') {
        let length = sql.find(|character: char| !character.is_ascii_alphabetic()).unwrap_or(sql.len());
        if length == 0 || words.len() == MAX_WORD_COUNT {
            return None;
        }
        words.push(sql[..length].to_ascii_uppercase());
        sql = skip_blanks(&sql[length..]);
    }
    let words: Vec<&str> = words.iter().map(String::as_str).filter(|word| *word != "TRANSACTION").collect();
    let control = match words[..] {
        ["BEGIN"] | ["BEGIN", "DEFERRED" | "IMMEDIATE" | "EXCLUSIVE"] => {
            TransactionControl::Begin { read_only: false }
        }
        // An extension of libSQL, which its clients send for read transactions.
        ["BEGIN", "READONLY"] => TransactionControl::Begin { read_only: true },
        ["COMMIT" | "END"] => TransactionControl::Commit,
        ["ROLLBACK"] => TransactionControl::RollBack,
        _ => return None,
    };
    Some((control, skip_empty_statements(sql)))
}

#[cfg(test)]
mod tests {
    use super::TransactionControl::*;
    use super::*;

    #[test]
    fn recognizes_only_whole_transaction_statements() {
        assert_eq!(
            parse_transaction_control("/* a */ begin -- b\r\n Immediate ;"),
            Some((Begin { read_only: false }, ""))
        );
        assert_eq!(
            parse_transaction_control("BEGIN TRANSACTION READONLY"),
            Some((Begin { read_only: true }, ""))
        );
        assert_eq!(parse_transaction_control(";END TRANSACTION; SELECT 1"), Some((Commit, "SELECT 1")));
        assert_eq!(parse_transaction_control("rollback"), Some((RollBack, "")));
        for sql in [
            "",
            "ROLLBACK TO a",
            "ROLLBACK TRANSACTION TO SAVEPOINT a",
            "SELECT 'BEGIN'",
            "BEGIN1",
            "-- COMMIT",
        ] {
            assert_eq!(parse_transaction_control(sql), None, "{sql}");
        }
    }
}
