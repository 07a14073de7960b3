//! Limits the length of log lines, since an application's exception can have any size.

use std::io::{self, Write};

use serde_json::Value;

use super::LogFormat;

/// A longer text keeps its start and its end, each half this long. `console` has a lower limit of its own.
const MAX_TEXT_BYTES: usize = 32 << 10;

/// Expects each `write` to be one line, as those of `tracing_subscriber::fmt` are.
pub(super) struct LineLimiter<W> {
    pub output: W,
    pub format: LogFormat,
}

fn shorten_text(text: &str) -> String {
    let [head_end, tail_start] =
        [MAX_TEXT_BYTES / 2, text.len() - MAX_TEXT_BYTES / 2].map(|index| text.floor_char_boundary(index));
    format!("{}[{} bytes omitted]{}", &text[..head_end], tail_start - head_end, &text[tail_start..])
}

fn shorten_fields(value: &mut Value) {
    match value {
        Value::String(text) if text.len() > MAX_TEXT_BYTES => *text = shorten_text(text),
        Value::Object(fields) => fields.values_mut().for_each(shorten_fields),
        _ => {}
    }
}

impl<W: Write> Write for LineLimiter<W> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        match self.format {
            _ if line.len() <= MAX_TEXT_BYTES => self.output.write_all(line)?,
            LogFormat::Text => {
                self.output.write_all(shorten_text(&String::from_utf8_lossy(line)).as_bytes())?
            }
            LogFormat::Json => {
                let mut event = serde_json::from_slice(line)?;
                shorten_fields(&mut event);
                self.output.write_all(format!("{event}\n").as_bytes())?;
            }
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_line_keeps_its_format_and_its_other_fields() {
        let line = format!("{{\"fields\":{{\"error\":\"a{}\",\"name\":\"flight\"}}}}\n", "é".repeat(1 << 20));
        for format in [LogFormat::Text, LogFormat::Json] {
            let mut limiter = LineLimiter { output: Vec::new(), format };
            limiter.write_all(line.as_bytes()).unwrap();
            assert!(limiter.output.len() < MAX_TEXT_BYTES + 100 && limiter.output.ends_with(b"\n"));
            assert_eq!(serde_json::from_slice::<Value>(&limiter.output).unwrap()["fields"]["name"], "flight");
        }
    }
}
