//! Checks that each committed message runs exactly once, and that undelayed ones keep their order.
//!
//! A message's sender and its receiver each append it to a log, in the transaction that sends or runs it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LoggedMessage {
    pub sender: usize,
    pub receiver: usize,
    /// It tells the message from all others.
    pub token: u32,
    /// 0 for an undelayed message.
    pub delay_ms: u64,
    /// Whether this undelayed message has the one replacement key.
    pub is_replaceable: bool,
}

fn group_by_stream(messages: &[LoggedMessage]) -> BTreeMap<(usize, usize), Vec<&LoggedMessage>> {
    let mut streams = BTreeMap::<_, Vec<_>>::new();
    for message in messages.iter().filter(|message| message.delay_ms == 0) {
        streams.entry((message.sender, message.receiver)).or_default().push(message);
    }
    streams
}

/// Returns a message that has yet to run, or describes why `received` is no possible result of `sent`. Each is the
/// concatenation of whole logs, and `received` was read first.
pub fn find_missing_message(
    sent: &[LoggedMessage],
    received: &[LoggedMessage],
) -> Result<Option<LoggedMessage>, String> {
    let (sent_set, mut received_set) = (BTreeSet::from_iter(sent), BTreeSet::new());
    for message in received {
        if !sent_set.contains(message) {
            return Err(format!("{message:?} has run, but was never committed"));
        }
        if !received_set.insert(message) {
            return Err(format!("{message:?} has run twice"));
        }
    }
    let mut missing = sent.iter().find(|message| message.delay_ms > 0 && !received_set.contains(message));
    let received_streams = group_by_stream(received);
    for (pair, stream) in group_by_stream(sent) {
        let last_replaceable = stream.iter().copied().rfind(|message| message.is_replaceable);
        let mut expected = stream.into_iter().filter(|message| {
            !message.is_replaceable || Some(*message) == last_replaceable || received_set.contains(message)
        });
        for message in received_streams.get(&pair).into_iter().flatten() {
            if let Some(earlier) = expected.next().filter(|expected| expected != message) {
                return Err(format!("{message:?} has run before {earlier:?}"));
            }
        }
        missing = missing.or(expected.next());
    }
    Ok(missing.copied())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Tokens 1 and 2 are plain, 3 and 4 are replaceable, and 5 is a timer.
    fn check_tokens(tokens: &[u32]) -> Result<Option<u32>, String> {
        let create_message = |token| LoggedMessage {
            sender: 0,
            receiver: 1,
            token,
            delay_ms: u64::from(token == 5),
            is_replaceable: [3, 4].contains(&token),
        };
        let received = Vec::from_iter(tokens.iter().copied().map(create_message));
        Ok(find_missing_message(&[1, 3, 2, 5, 4].map(create_message), &received)?
            .map(|message| message.token))
    }

    #[test]
    fn each_lost_repeated_reordered_or_invented_message_is_found() {
        assert_eq!(check_tokens(&[1, 3, 2, 4, 5]), Ok(None));
        assert_eq!(check_tokens(&[5, 1, 2, 4]), Ok(None));
        assert_eq!(check_tokens(&[1, 2, 4]), Ok(Some(5)));
        assert_eq!(check_tokens(&[1, 3, 2, 5]), Ok(Some(4)));
        for (tokens, expected) in
            [(&[1, 1][..], "twice"), (&[2], "before"), (&[1, 2, 3], "before"), (&[6], "never")]
        {
            assert!(check_tokens(tokens).unwrap_err().contains(expected), "{tokens:?}");
        }
    }
}
