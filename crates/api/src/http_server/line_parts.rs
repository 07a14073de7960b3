//! Sends a response's long lines in parts, so that lines which are produced later need not wait for them.

use std::collections::VecDeque;
use std::pin::Pin;
use std::task::{Context, Poll};

use axum::body::{Body, BodyDataStream};
use bytes::Bytes;
use futures::{Stream, StreamExt};

/// A longer line is divided. A part takes 16 ms on a link of 32 Mbit/s.
pub(super) const MAX_PART_BYTES: usize = 64 << 10;

/// Each chunk of `body` has whole lines of UTF-8. It is read ahead without a limit, so it must be buffered already.
/// The result must be polled only as fast as the client reads.
pub(super) fn divide_long_lines(body: Body) -> Body {
    Body::from_stream(LineParts { chunks: Some(body.into_data_stream()), queues: Queues::default() })
}

#[derive(Default)]
struct Queues {
    /// Runs of whole lines, of at most `MAX_PART_BYTES` each.
    short_lines: VecDeque<Bytes>,
    /// The number and the unsent text of each long line, without its line break.
    long_lines: VecDeque<(usize, Bytes)>,
    next_number: usize,
}

impl Queues {
    fn add_chunk(&mut self, mut chunk: Bytes) {
        while chunk.len() > MAX_PART_BYTES {
            match memchr::memrchr(b'\n', &chunk[..MAX_PART_BYTES]) {
                Some(index) => self.short_lines.push_back(chunk.split_to(index + 1)),
                None => {
                    let length = memchr::memchr(b'\n', &chunk).expect("a chunk ends with a line break");
                    self.long_lines.push_back((self.next_number, chunk.split_to(length + 1).slice(..length)));
                    self.next_number += 1;
                }
            }
        }
        self.short_lines.extend((!chunk.is_empty()).then_some(chunk));
    }

    /// The line with the least unsent text goes first. If they took turns, all would end late on a slow link.
    fn take_part(&mut self) -> Option<Bytes> {
        let index = (0..self.long_lines.len()).min_by_key(|index| self.long_lines[*index].1.len())?;
        let (number, mut line) = self.long_lines.remove(index)?;
        let is_character_start = |index: &usize| line.get(*index).is_none_or(|byte| byte & 0xc0 != 0x80);
        let length = (MAX_PART_BYTES.min(line.len())..).find(is_character_start)?;
        let text = line.split_to(length);
        let prefix = format!("{}{number} ", if line.is_empty() { '=' } else { '+' });
        if !line.is_empty() {
            self.long_lines.push_front((number, line));
        }
        Some([prefix.as_bytes(), &text[..], b"\n"].concat().into())
    }
}

struct LineParts {
    /// Absent once it has ended.
    chunks: Option<BodyDataStream>,
    queues: Queues,
}

impl Stream for LineParts {
    type Item = Result<Bytes, axum::Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        while let Some(chunks) = &mut self.chunks
            && let Poll::Ready(chunk) = chunks.poll_next_unpin(context)
        {
            match chunk {
                Some(chunk) => self.queues.add_chunk(chunk?),
                None => self.chunks = None,
            }
        }
        match self.queues.short_lines.pop_front().or_else(|| self.queues.take_part()) {
            None if self.chunks.is_some() => Poll::Pending,
            bytes => Poll::Ready(bytes.map(Ok)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use futures::FutureExt;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Chunks with random lines are added, and the output is read, in a random order.
    #[test]
    fn every_line_arrives_once_and_a_short_one_waits_for_no_part() {
        for seed in 0..30 {
            let mut random = StdRng::seed_from_u64(seed);
            let (sender, receiver) = futures::channel::mpsc::unbounded::<Result<String, axum::Error>>();
            let mut output = divide_long_lines(Body::from_stream(receiver)).into_data_stream();
            let (mut expected, mut parts) = (Vec::new(), HashMap::<String, String>::new());
            let mut sender = Some(sender);
            for step in 0.. {
                sender = sender.filter(|_| step < 40);
                if let Some(sender) = sender.as_ref().filter(|_| random.random_ratio(1, 2)) {
                    let lines = Vec::from_iter((0..random.random_range(1..4)).map(|index| {
                        format!("{step}.{index} {}", "席".repeat(1 << random.random_range(0..17)))
                    }));
                    sender.unbounded_send(Ok(lines.join("\n") + "\n")).unwrap();
                    expected.extend(lines);
                }
                let Some(chunk) = output.next().now_or_never() else { continue };
                let Some(chunk) = chunk.map(Result::unwrap) else { break };
                assert!(chunk.len() <= MAX_PART_BYTES + 16, "seed {seed}");
                for line in str::from_utf8(&chunk).unwrap().lines() {
                    let mut whole_line = line.to_owned();
                    if let Some(part) = line.strip_prefix(['+', '=']) {
                        assert!(expected.iter().all(|line| line.len() >= MAX_PART_BYTES), "seed {seed}");
                        let (number, text) = part.split_once(' ').unwrap();
                        parts.entry(number.into()).or_default().push_str(text);
                        if line.starts_with('+') {
                            continue;
                        }
                        whole_line = parts.remove(number).unwrap();
                    }
                    expected.swap_remove(expected.iter().position(|line| *line == whole_line).unwrap());
                }
            }
            assert!(expected.is_empty() && parts.is_empty(), "seed {seed}");
        }
    }

    #[test]
    fn long_lines_end_one_after_another_and_the_shortest_first() {
        let mut queues = Queues::default();
        for part_count in [3, 3, 2] {
            queues.add_chunk(("x".repeat(part_count * MAX_PART_BYTES) + "\n").into());
        }
        let prefixes = Vec::from_iter(std::iter::from_fn(|| queues.take_part()).map(|part| part.slice(..2)));
        assert_eq!(prefixes, ["+2", "=2", "+0", "+0", "=0", "+1", "+1", "=1"]);
    }
}
