//! Splits SQL text into tokens and statements in linear time.

use std::borrow::Cow;
use std::ffi::CString;

use rusqlite::ffi;

#[derive(Clone)]
pub struct Tokens<'sql> {
    sql: &'sql str,
    offset: usize,
}

/// Iterates over the words, quoted texts and single punctuation characters of `sql`, and skips comments.
pub fn tokenize_sql(sql: &str) -> Tokens<'_> {
    Tokens { sql, offset: 0 }
}

impl Tokens<'_> {
    /// The offset of the end of the latest token.
    pub fn get_offset(&self) -> usize {
        self.offset
    }
}

impl<'sql> Iterator for Tokens<'sql> {
    type Item = &'sql str;

    fn next(&mut self) -> Option<&'sql str> {
        let is_word_byte = |byte: &u8| byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'$' | 0x80..);
        loop {
            let text = &self.sql[self.offset..];
            let skip_past = |start: usize, terminator: u8| {
                text[start..].find(char::from(terminator)).map_or(text.len(), |length| start + length + 1)
            };
            let (length, is_token) = match *text.as_bytes() {
                [] => return None,
                [b'-', b'-', ..] => (skip_past(2, b'\n'), false),
                [b'/', b'*', ..] => (text[2..].find("*/").map_or(text.len(), |length| length + 4), false),
                // SQLite treats a byte order mark as white space.
                [0xef, 0xbb, 0xbf, ..] => (3, false),
                [quote @ (b'\'' | b'"' | b'`'), ..] => {
                    let mut length = 0;
                    while text.as_bytes().get(length) == Some(&quote) {
                        length = skip_past(length + 1, quote);
                    }
                    (length, true)
                }
                [b'[', ..] => (skip_past(1, b']'), true),
                [byte, ..] => {
                    (text.bytes().take_while(is_word_byte).count().max(1), !byte.is_ascii_whitespace())
                }
            };
            self.offset += length;
            if is_token {
                return Some(&text[..length]);
            }
        }
    }
}

/// Returns the name that `token` denotes, in any of SQLite's four ways of quoting.
pub fn unquote_name(token: &str) -> Cow<'_, str> {
    match token.as_bytes() {
        [b'[', .., b']'] => token[1..token.len() - 1].into(),
        [first @ (b'\'' | b'"' | b'`'), .., last] if first == last => {
            token[1..token.len() - 1].replace(&token[..1].repeat(2), &token[..1]).into()
        }
        _ => token.into(),
    }
}

/// Splits the first parenthesized list in `tokens` at its commas. Also returns the tokens that follow the list.
pub fn split_token_list<'list, 'sql>(
    tokens: &'list [&'sql str],
) -> (Vec<&'list [&'sql str]>, &'list [&'sql str]) {
    let (mut items, mut item_start, mut depth) = (Vec::new(), 0, 0);
    for (index, &token) in tokens.iter().enumerate() {
        if depth == 1 && matches!(token, "," | ")") {
            items.push(&tokens[item_start..index]);
            if token == ")" {
                return (items, &tokens[index + 1..]);
            }
        }
        depth += i32::from(token == "(") - i32::from(token == ")");
        if depth == 1 && matches!(token, "(" | ",") {
            item_start = index + 1;
        }
    }
    (items, &[])
}

pub fn quote_identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Returns the first statement and the text after it, or `None` if there is no statement.
/// SQLite parses the result again, so a wrong split causes a syntax error and nothing worse.
pub fn split_first_statement(sql: &str) -> Option<(&str, &str)> {
    let mut tokens = tokenize_sql(sql);
    let mut previous_token = tokens.find(|token| *token != ";")?;
    let start = tokens.offset - previous_token.len();
    // `is_complete` reads the whole statement, so it is called only at the first semicolon and after `; END`.
    let (mut is_trigger, mut follows_trigger_end) = (false, false);
    while let Some(token) = tokens.next() {
        if token == ";" && (!is_trigger || follows_trigger_end) {
            if is_complete(&sql[start..tokens.offset]) {
                return Some((&sql[start..tokens.offset], &sql[tokens.offset..]));
            }
            is_trigger = true;
        }
        follows_trigger_end = previous_token == ";" && token.eq_ignore_ascii_case("end");
        previous_token = token;
    }
    Some((&sql[start..], ""))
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
