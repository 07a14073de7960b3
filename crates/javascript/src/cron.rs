//! Cloudflare's cron expressions, whose weekdays are 1 (Sunday) to 7. A sixth field, for seconds, may precede the others.
//!
//! `croner` lacks ranges that wrap around and days before the last, so those are rewritten for it.

use chrono::{DateTime, Datelike, Days, NaiveTime, TimeDelta, Utc};
use croner::Cron;
use croner::errors::CronError;
use croner::parser::{CronParser, Seconds, Year};
use pindb_runtime::EntityError;

const MONTH_NAMES: &[&str] =
    &["JAN", "FEB", "MAR", "APR", "MAY", "JUN", "JUL", "AUG", "SEP", "OCT", "NOV", "DEC"];
const WEEKDAY_NAMES: &[&str] = &["SUN", "MON", "TUE", "WED", "THU", "FRI", "SAT"];
/// The first value, the last value and the names of each field, the last field first.
const FIELDS: [(usize, usize, &[&str]); 6] =
    [(1, 7, WEEKDAY_NAMES), (1, 12, MONTH_NAMES), (1, 31, &[]), (0, 23, &[]), (0, 59, &[]), (0, 59, &[])];
/// Leap years can be eight years apart.
const MAX_SEARCHED_MONTHS: usize = 9 * 12;

/// Each `Cron` applies to the months with that many days, or to all.
pub(crate) struct Schedule(Vec<(Cron, Option<u8>)>);

/// Turns a range whose end precedes its start, such as `22-2` or `NOV-FEB/2`, into a list.
fn expand_wrapping_range(item: &str, (first, last, names): (usize, usize, &[&str])) -> Option<String> {
    let parse_value = |text: &str| {
        let value = names.iter().position(|name| *name == text).map(|index| first + index);
        value.or_else(|| text.parse().ok()).filter(|value| (first..=last).contains(value))
    };
    let (range, step) = item.split_once('/').unwrap_or((item, "1"));
    let (start, end) = range.split_once('-')?;
    let (start, end, step) =
        (parse_value(start)?, parse_value(end)?, step.parse().ok().filter(|step| *step > 0)?);
    let values = (start..=last).chain(first..=end).step_by(step);
    (end < start).then(|| Vec::from_iter(values.map(|value| value.to_string())).join(","))
}

/// Parses `L-3` or `L-3W` into the number of days before the last, and the suffix.
fn parse_last_day_offset(field: &str) -> Option<(u8, &str)> {
    let text = field.strip_prefix("L-")?;
    let (digits, suffix) = text.strip_suffix('W').map_or((text, ""), |digits| (digits, "W"));
    Some((digits.parse().ok().filter(|offset| *offset <= 30)?, suffix))
}

fn parse_crons(expression: &str) -> Result<Vec<(Cron, Option<u8>)>, CronError> {
    let builder = CronParser::builder().seconds(Seconds::Optional).year(Year::Disallowed);
    let parser = builder.alternative_weekdays(true).sloppy_ranges(true).build();
    let mut fields = Vec::from_iter(expression.split_whitespace().map(str::to_owned));
    for (field, bounds) in fields.iter_mut().rev().zip(FIELDS) {
        let expand_item =
            |item: &str| expand_wrapping_range(&item.to_uppercase(), bounds).unwrap_or(item.into());
        *field = Vec::from_iter(field.split(',').map(expand_item)).join(",");
    }
    let day_index = fields.len().wrapping_sub(3);
    let day_field = fields.get(day_index).map(|field| field.to_uppercase()).unwrap_or_default();
    let Some((offset, suffix)) = parse_last_day_offset(&day_field) else {
        return Ok(vec![(parser.parse(&fields.join(" "))?, None)]);
    };
    let parse_for_month = |day_count: u8| {
        // A month that is too short for `offset` has no day 31 either, so only its weekdays match.
        fields[day_index] =
            if offset < day_count { format!("{}{suffix}", day_count - offset) } else { "31".into() };
        Ok((parser.parse(&fields.join(" "))?, Some(day_count)))
    };
    (28..=31).map(parse_for_month).collect()
}

impl Schedule {
    pub fn parse(expression: &str) -> Result<Self, EntityError> {
        let create_error = |cause: &dyn std::fmt::Display| {
            EntityError::new(format!("triggers.crons has the invalid expression {expression:?}: {cause}"))
        };
        let schedule = Self(parse_crons(expression).map_err(|error| create_error(&error))?);
        schedule.find_next_tick(0).map(|_| schedule).ok_or_else(|| create_error(&"no date matches it"))
    }

    /// Returns the latest tick that is not after `time_ms`.
    pub fn find_previous_tick(&self, time_ms: u64) -> Option<u64> {
        self.list_nearest_ticks(time_ms / 1000, false).max()
    }

    /// Returns the first tick after `time_ms`.
    pub fn find_next_tick(&self, time_ms: u64) -> Option<u64> {
        self.list_nearest_ticks(time_ms / 1000 + 1, true).min()
    }

    /// Yields the nearest tick of each `Cron`, from `time_seconds` on in one direction.
    fn list_nearest_ticks(&self, time_seconds: u64, is_forward: bool) -> impl Iterator<Item = u64> {
        self.0.iter().filter_map(move |(cron, day_count)| {
            let mut time = DateTime::<Utc>::from_timestamp(time_seconds as i64, 0)?;
            for _ in 0..MAX_SEARCHED_MONTHS {
                let tick = match is_forward {
                    true => cron.find_next_occurrence(&time, true).ok()?,
                    false => cron.find_previous_occurrence(&time, true).ok()?,
                };
                if day_count.is_none_or(|count| count == tick.num_days_in_month()) {
                    return tick.timestamp_millis().try_into().ok();
                }
                let month_start = tick.with_day(1)?.with_time(NaiveTime::MIN).single()?;
                time = match is_forward {
                    true => month_start + Days::new(tick.num_days_in_month().into()),
                    false => month_start - TimeDelta::seconds(1),
                };
            }
            None
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cron_expressions_follow_cloudflare() {
        let parse_time = |text: &str| text.parse::<jiff::Timestamp>().unwrap().as_millisecond() as u64;
        // A Wednesday.
        let time_ms = parse_time("2026-04-15T10:07:30.500Z");
        for (expression, expected_time) in [
            ("* * * * *", "2026-04-15T10:07:00Z"),
            ("*/5 * * * *", "2026-04-15T10:05:00Z"),
            ("2/4 * * * *", "2026-04-15T10:06:00Z"),
            ("0 17 * * 1", "2026-04-12T17:00:00Z"),
            ("0 17 * * sun", "2026-04-12T17:00:00Z"),
            ("10 11 * * 2-6", "2026-04-14T11:10:00Z"),
            ("0 18 * * 6L", "2026-03-27T18:00:00Z"),
            ("59 23 LW * *", "2026-03-31T23:59:00Z"),
            ("0 0 29 feb *", "2024-02-29T00:00:00Z"),
            ("* * * * * *", "2026-04-15T10:07:30Z"),
            ("0 22-2 * * *", "2026-04-15T02:00:00Z"),
            ("0 21-9/4,12 * * *", "2026-04-15T09:00:00Z"),
            ("0 0 1 nov-feb *", "2026-02-01T00:00:00Z"),
            ("0 0 * * FRI-mon", "2026-04-13T00:00:00Z"),
            ("0 0 28-3 * *", "2026-04-03T00:00:00Z"),
            ("0 0 L-3 * *", "2026-03-28T00:00:00Z"),
            ("0 0 L-3W * *", "2026-03-27T00:00:00Z"),
            ("0 0 L-28 feb *", "2024-02-01T00:00:00Z"),
            ("0 0 L-30 * mon", "2026-04-13T00:00:00Z"),
        ] {
            let tick_ms = Schedule::parse(expression).unwrap().find_previous_tick(time_ms);
            assert_eq!(tick_ms, Some(parse_time(expected_time)), "{expression}");
        }
        for expression in [
            "",
            "* * * *",
            "60 * * * *",
            "0 0 * * 0",
            "0 0 30 2 *",
            "daily",
            "0 0 L-31 * *",
            "0 0 L-29 feb *",
            "0 24-2 * * *",
            "0 22-2/0 * * *",
        ] {
            assert!(Schedule::parse(expression).is_err(), "{expression}");
        }
    }

    #[test]
    fn ticks_before_the_last_day_agree_with_the_calendar() {
        for offset in 0..=30 {
            let schedule = Schedule::parse(&format!("0 12 L-{offset} * *")).unwrap();
            let mut previous_tick_ms = None;
            for day_index in 19_700..20_500 {
                let time_ms = day_index * 86_400_000 + 12 * 3_600_000;
                let date = DateTime::from_timestamp_millis(time_ms as i64).unwrap();
                if u32::from(date.num_days_in_month()) == date.day() + offset {
                    if let Some(tick_ms) = previous_tick_ms {
                        assert_eq!(schedule.find_next_tick(tick_ms), Some(time_ms), "{date}");
                        assert_eq!(schedule.find_previous_tick(time_ms - 1), Some(tick_ms), "{date}");
                    }
                    previous_tick_ms = Some(time_ms);
                }
            }
        }
    }
}
