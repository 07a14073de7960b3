//! Reading and merging history files.

use pindb_history_checker::{History, check_histories};

use crate::support::*;

const HEADER: &str = r#"{"format_version":1,"run_id":"run","recorder_index":0}"#;
const CALL: &str = r#"{"call":{"entity":"ledger","operation":{"append":7},"interval":{"start_us":0,"end_us":1},"route":"","has_short_deadline":false,"outcome":{"success":{"state":{"length":1,"digest":7},"sequence":1}}}}"#;

#[test]
fn reads_format_1_with_a_byte_order_mark_and_crlf() {
    let text = format!("\u{feff}{HEADER}\r\n\r\n{CALL}\r\n\"end\"\r\n\r\n");
    assert_eq!(
        History::from_reader(text.as_bytes()).unwrap(),
        create_history(&[create_append(0..1, &[7])], &[])
    );
}

#[test]
fn rejects_invalid_files() {
    for (text, expected_message) in [
        (String::new(), "incomplete"),
        (format!("{HEADER}\n{CALL}\n"), "incomplete"),
        (format!("{HEADER}\n{}", &CALL[..40]), "line 2 is invalid"),
        (r#"{"format_version":2}"#.to_owned(), "format_version 2 is not supported"),
    ] {
        let message = History::from_reader(text.as_bytes()).unwrap_err().to_string();
        assert!(message.contains(expected_message), "{message}");
    }
}

#[test]
fn rejects_histories_that_do_not_belong_together() {
    let mut histories = [create_history(&[], &[]), create_history(&[], &[])];
    assert!(check_histories(&histories, 0).unwrap_err().to_string().contains("recorder_index 0"));
    histories[1].header.run_id = "other".into();
    assert!(check_histories(&histories, 0).unwrap_err().to_string().contains("different runs"));
}
