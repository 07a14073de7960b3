//! Turns the bytes of a SQL script into text, for `pindb sql` and `pindb entity import`.

use std::io::{BufRead, BufReader, Read, Seek};

use anyhow::{Context, ensure};
use encoding_rs_io::DecodeReaderBytesBuilder;
use tempfile::SpooledTempFile;

/// A larger script goes to a temporary file.
const MAX_MEMORY_BYTES: usize = 64 << 20;

/// Reads UTF-8, or UTF-16 with a byte order mark. If every line ends with CRLF, it reads each CRLF as LF, because a
/// program that writes such line endings also converts the line breaks inside string literals.
pub struct ScriptReader {
    text: BufReader<SpooledTempFile>,
    has_crlf: bool,
    line_count: u64,
}

fn has_bare_line_feed(input: &mut impl BufRead) -> std::io::Result<bool> {
    let mut line = Vec::new();
    while input.read_until(b'\n', &mut line)? > 0 {
        if line.ends_with(b"\n") && !line.ends_with(b"\r\n") {
            return Ok(true);
        }
        line.clear();
    }
    Ok(false)
}

fn check_first_line(line: &str) -> anyhow::Result<()> {
    ensure!(
        !line.contains('\0'),
        "the script has a NUL byte; save it as UTF-8, or as UTF-16 with a byte order mark"
    );
    // SQLite ends a line comment only at LF, so with CR line endings it would silently include the rest of the script.
    ensure!(
        line.ends_with('\n') || line.trim_end().split_once("--").is_none_or(|(_, tail)| !tail.contains('\r')),
        "the script's lines end with CR, which does not end a -- comment; save it with LF or CRLF line endings"
    );
    Ok(())
}

impl ScriptReader {
    pub fn new(input: impl Read) -> anyhow::Result<Self> {
        let mut decoder = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input);
        // The text is read twice, and `input` can be a pipe.
        let mut text_file = SpooledTempFile::new(MAX_MEMORY_BYTES);
        std::io::copy(&mut decoder, &mut text_file)?;
        let mut text = BufReader::with_capacity(1 << 16, text_file);
        text.rewind()?;
        let has_crlf = !has_bare_line_feed(&mut text)?;
        text.rewind()?;
        Ok(Self { text, has_crlf, line_count: 0 })
    }

    /// Appends the next line to `buffer`, and returns whether there was one.
    pub fn append_line(&mut self, buffer: &mut String) -> anyhow::Result<bool> {
        self.line_count += 1;
        let (start, line_number) = (buffer.len(), self.line_count);
        self.text.read_line(buffer).with_context(|| format!("cannot read line {line_number}"))?;
        if line_number == 1 {
            check_first_line(&buffer[start..])?;
        }
        if self.has_crlf && buffer[start..].ends_with("\r\n") {
            buffer.remove(buffer.len() - 2);
        }
        Ok(buffer.len() > start)
    }
}

pub fn read_script(input: impl Read) -> anyhow::Result<String> {
    let (mut reader, mut script) = (ScriptReader::new(input)?, String::new());
    while reader.append_line(&mut script)? {}
    Ok(script)
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn every_encoding_and_line_ending_gives_the_original_text() {
        for seed in 0..1000 {
            let random = &mut StdRng::seed_from_u64(seed);
            let parts = ["\r", "\n", "\r\n", "é", "😀", "\u{feff}", "a"];
            let value: String = (0..4).map(|_| *parts.choose(random).unwrap()).collect();
            let script = format!("BEGIN;\nINSERT INTO t VALUES ('{value}');\n");
            for text in [script.clone(), script.replace('\n', "\r\n")] {
                let marked_text = format!("\u{feff}{text}");
                let [little_endian, big_endian]: [Vec<u8>; 2] = [u16::to_le_bytes, u16::to_be_bytes]
                    .map(|encode_unit| marked_text.encode_utf16().flat_map(encode_unit).collect());
                for bytes in [text.as_bytes(), marked_text.as_bytes(), &little_endian, &big_endian] {
                    assert_eq!(read_script(bytes).unwrap(), script, "seed {seed}");
                }
            }
        }
    }

    #[test]
    fn text_that_would_be_misread_is_refused() {
        for (bytes, expected) in [
            (&b"DELETE FROM holds -- expired\rWHERE seat = 1;\rSELECT 1;"[..], "lines end with CR"),
            (b"E\0N\0D\0;\0\n\0", "UTF-16 with a byte order mark"),
            (b"SELECT 1;\nSELECT '\xe9';", "line 2: stream did not contain valid UTF-8"),
        ] {
            let message = format!("{:#}", read_script(bytes).unwrap_err());
            assert!(message.contains(expected), "{message}");
        }
        let script = "SELECT 1;\rSELECT 2; -- end\r";
        assert_eq!(read_script(script.as_bytes()).unwrap(), script);
    }
}
