//! `Date.parse` for text that is not in the ISO 8601 format. The language leaves that to the engine, and this follows V8.

use std::ffi::{CStr, c_char, c_int};
use std::iter::Peekable;
use std::vec::IntoIter;

const MONTH_PREFIXES: [&[u8]; 12] =
    [b"jan", b"feb", b"mar", b"apr", b"may", b"jun", b"jul", b"aug", b"sep", b"oct", b"nov", b"dec"];
/// The largest hour, minute, second and millisecond.
const MAX_TIME_PARTS: [i32; 4] = [24, 59, 59, 999];

#[derive(Clone, Copy, PartialEq)]
enum Token<'a> {
    Digits(&'a [u8]),
    Word(&'a [u8]),
    /// A comment in parentheses is `(`.
    Symbol(u8),
}

/// `text` is in lower case, and has no other white space than U+0020.
fn split_tokens(mut text: &[u8]) -> Vec<Token<'_>> {
    let mut tokens = Vec::new();
    while let Some(&first) = text.first() {
        let count_bytes = |is_part: fn(&u8) -> bool| text.iter().take_while(|byte| is_part(byte)).count();
        let length = match first {
            b'0'..=b'9' => count_bytes(u8::is_ascii_digit),
            b'A'.. => count_bytes(|byte| *byte >= b'A'),
            b'(' => {
                let mut depth = 0;
                let is_end = |byte: &u8| {
                    depth += i32::from(*byte == b'(') - i32::from(*byte == b')');
                    depth == 0
                };
                text.iter().position(is_end).map_or(text.len(), |index| index + 1)
            }
            _ => 1,
        };
        let part;
        (part, text) = text.split_at(length);
        tokens.push(match first {
            b'0'..=b'9' => Token::Digits(part),
            b'A'.. => Token::Word(part),
            _ => Token::Symbol(first),
        });
    }
    tokens
}

/// Only the first nine significant digits count.
fn parse_number(digits: &[u8]) -> i32 {
    let significant_digits = digits.iter().skip_while(|digit| **digit == b'0').take(9);
    significant_digits.fold(0, |number, digit| number * 10 + i32::from(digit - b'0'))
}

/// V8 lacks the European abbreviations.
fn find_offset_hours(word: &[u8]) -> Option<i32> {
    Some(match word {
        b"z" | b"ut" | b"utc" | b"gmt" | b"wet" => 0,
        b"edt" => -4,
        b"est" | b"cdt" => -5,
        b"cst" | b"mdt" => -6,
        b"mst" | b"pdt" => -7,
        b"pst" => -8,
        b"west" | b"cet" => 1,
        b"cest" | b"eet" => 2,
        b"eest" => 3,
        _ => return None,
    })
}

#[derive(Clone, Copy)]
struct Offset {
    sign: i32,
    hours: i32,
    /// `None` after `+05:`, until a number follows.
    minutes: Option<i32>,
}

struct Parser<'a> {
    tokens: Peekable<IntoIter<Token<'a>>>,
    /// The numbers of the date, in their order in the text.
    date_parts: Vec<i32>,
    named_month: Option<i32>,
    time_parts: Vec<i32>,
    /// 0 after AM, and 12 after PM.
    period_start_hour: Option<i32>,
    offset: Option<Offset>,
    /// Unknown words and signs may only precede the first number.
    has_number: bool,
}

impl<'a> Parser<'a> {
    fn skip_symbol(&mut self, symbol: u8) -> bool {
        self.tokens.next_if_eq(&Token::Symbol(symbol)).is_some()
    }

    fn take_digits(&mut self) -> Option<&'a [u8]> {
        let Token::Digits(digits) = *self.tokens.peek()? else { return None };
        self.tokens.next().map(|_| digits)
    }

    fn continues_time(&self, number: i32) -> bool {
        !self.time_parts.is_empty()
            && MAX_TIME_PARTS.get(self.time_parts.len()).is_some_and(|max| number <= *max)
    }

    fn finish_time(&mut self, parts: &[i32]) {
        self.time_parts.extend(parts);
        self.time_parts.resize(MAX_TIME_PARTS.len(), 0);
    }

    fn read_number(&mut self, number: i32) -> Option<()> {
        self.has_number = true;
        if self.skip_symbol(b':') {
            let omits_minute = self.skip_symbol(b':');
            if !omits_minute {
                self.skip_symbol(b'.');
            }
            let max_part_count = if omits_minute { 1 } else { MAX_TIME_PARTS.len() };
            (self.time_parts.len() < max_part_count).then(|| self.time_parts.push(number))?;
            self.time_parts.extend(omits_minute.then_some(0));
        } else if self.skip_symbol(b'.') && self.continues_time(number) {
            let fraction = [self.take_digits()?, b"00"].concat();
            self.finish_time(&[number, parse_number(&fraction[..3])]);
        } else if let Some(Offset { minutes: minutes @ None, .. }) =
            self.offset.as_mut().filter(|_| number < 60)
        {
            *minutes = Some(number);
        } else if self.continues_time(number) {
            self.finish_time(&[number]);
            let next_token = self.tokens.peek();
            matches!(next_token, None | Some(Token::Symbol(b' ' | b'+' | b'-') | Token::Word(b"z")))
                .then_some(())?;
        } else {
            (self.date_parts.len() < 3).then(|| self.date_parts.push(number))?;
            self.skip_symbol(b'-');
        }
        Some(())
    }

    fn read_word(&mut self, word: &[u8]) -> Option<()> {
        if matches!(word, b"am" | b"pm") && !self.time_parts.is_empty() {
            self.period_start_hour = Some(if word == b"pm" { 12 } else { 0 });
        } else if let Some(index) = MONTH_PREFIXES.iter().position(|prefix| word.starts_with(prefix)) {
            self.named_month = Some(index as i32 + 1);
            self.skip_symbol(b'-');
        } else if let Some(hours) = find_offset_hours(word).filter(|_| self.has_number) {
            self.offset = Some(Offset { sign: 1, hours, minutes: Some(0) });
        } else if self.has_number || self.take_digits().is_some() {
            return None;
        }
        Some(())
    }

    fn read_offset(&mut self, sign: i32) -> Option<()> {
        let digits = self.take_digits().unwrap_or_default();
        let number = parse_number(digits);
        let (hours, minutes) = match digits.len() {
            _ if self.tokens.peek() == Some(&Token::Symbol(b':')) => (number, None),
            1 | 2 => (number, Some(0)),
            3 | 4 => (number / 100, Some(number % 100)),
            _ => return None,
        };
        self.offset = Some(Offset { sign, hours, minutes });
        Some(())
    }

    fn read_token(&mut self, token: Token<'_>) -> Option<()> {
        let is_utc = matches!(self.offset, Some(Offset { hours: 0, minutes: Some(0), .. }));
        match token {
            Token::Digits(digits) => self.read_number(parse_number(digits)),
            Token::Word(word) => self.read_word(word),
            Token::Symbol(sign @ (b'+' | b'-')) if is_utc || !self.time_parts.is_empty() => {
                self.read_offset(if sign == b'-' { -1 } else { 1 })
            }
            Token::Symbol(b'+' | b'-' | b')') if self.has_number => None,
            Token::Symbol(_) => Some(()),
        }
    }

    /// Returns the year, the month from 0 and the day. A missing number is 1.
    fn compose_date(&self) -> Option<[i32; 3]> {
        let first = *self.date_parts.first()?;
        let [second, third] = [1, 2].map(|index| self.date_parts.get(index).copied().unwrap_or(1));
        let (year, month, day) = match (self.named_month, (1..=31).contains(&first)) {
            (None, true) => (third, first, second),
            (None, false) => (first, second, third),
            (Some(month), true) => (second, month, first),
            (Some(month), false) => (first, month, second),
        };
        let century = match year {
            0..50 => 2000,
            50..100 => 1900,
            _ => 0,
        };
        ((1..=12).contains(&month) && (1..=31).contains(&day)).then_some([century + year, month - 1, day])
    }
}

/// Returns QuickJS's fields: the date, the time, an unused one, and the offset in minutes. It checks the time's ranges.
fn parse_fields(text: &[u8]) -> Option<[i32; 9]> {
    let text = text.to_ascii_lowercase();
    let mut parser = Parser {
        tokens: split_tokens(&text).into_iter().peekable(),
        date_parts: Vec::new(),
        named_month: None,
        time_parts: Vec::new(),
        period_start_hour: None,
        offset: None,
        has_number: false,
    };
    while let Some(token) = parser.tokens.next() {
        parser.read_token(token)?;
    }
    // A year of six digits has a sign, as in ISO 8601.
    if let [Token::Symbol(b'-'), Token::Digits([_, _, _, _, _, _]), ..] = split_tokens(&text)[..] {
        *parser.date_parts.first_mut()? *= -1;
    }
    let [year, month, day] = parser.compose_date()?;
    parser.finish_time(&[]);
    let [mut hour, minute, second, millisecond] = parser.time_parts[..].try_into().ok()?;
    if let Some(start_hour) = parser.period_start_hour {
        hour = (hour <= 12).then_some(start_hour + hour % 12)?;
    }
    let Offset { sign, hours, minutes } =
        parser.offset.unwrap_or(Offset { sign: 1, hours: 0, minutes: None });
    // QuickJS multiplies the minutes by 60,000 in 32 bits.
    let offset_minutes = sign * (hours < 500).then(|| hours * 60 + minutes.unwrap_or(0))?;
    (millisecond < 1000).then_some([year, month, day, hour, minute, second, millisecond, 0, offset_minutes])
}

/// The argument of [`pindb_quickjs::JS_SetDateParser`].
///
/// # Safety
/// `text` must end with a NUL.
pub(crate) unsafe extern "C" fn parse_date(text: *const c_char, fields: &mut [c_int; 9]) -> bool {
    // SAFETY: the caller guarantees it.
    let text = unsafe { CStr::from_ptr(text) };
    parse_fields(text.to_bytes()).map(|parsed_fields| *fields = parsed_fields).is_some()
}
