//! Time zones for `Intl.DateTimeFormat`: their offsets from `jiff`, and their names from V8.

use icu_time::TimeZone;
use rquickjs::{Ctx, Exception, Result};

use super::check;
use crate::host::HostObject;

/// Each line has one of V8's canonical names, followed by its aliases that the IANA database lacks, such as `PST`.
/// `tests/applications/generate-locale-data.ts` writes it.
const TIME_ZONES: &str = include_str!("../../../intl-data/time-zones.txt");
/// `tests/applications/generate-time-zone-names.ts` writes it, and describes its fields.
const TIME_ZONE_NAMES: &str = include_str!("../../../intl-data/time-zone-names.tsv");

pub(super) fn install_functions(host: &HostObject<'_>) -> Result<()> {
    host.define("canonicalizeTimeZone", canonicalize_time_zone)?;
    host.define("listTimeZones", || Vec::from_iter(list_canonical_names()))?;
    host.define("getOffsetSeconds", get_offset_seconds)?;
    host.define("listTimeZoneNames", list_time_zone_names)
}

fn list_canonical_names() -> impl Iterator<Item = &'static str> {
    TIME_ZONES.lines().filter_map(|line| line.split(' ').next())
}

/// Parses `±HH`, `±HHMM` or `±HH:MM` into the sign, the hours and the minutes.
fn parse_offset(name: &str) -> Option<(i32, i32, i32)> {
    let (sign, digits) = match name.as_bytes() {
        [sign, tens, ones] => (sign, [tens, ones, &b'0', &b'0']),
        [sign, a, b, c, d] | [sign, a, b, b':', c, d] => (sign, [a, b, c, d]),
        _ => return None,
    };
    let sign = [(b'+', 1), (b'-', -1)].into_iter().find(|(symbol, _)| symbol == sign)?.1;
    let [a, b, c, d] = digits.map(|&digit| char::from(digit).to_digit(10).map(|value| value as i32));
    Some((sign, a? * 10 + b?, c? * 10 + d?)).filter(|&(_, hours, minutes)| hours < 24 && minutes < 60)
}

/// Uses the database in the binary, so that all hosts agree.
fn find_time_zone(ctx: &Ctx<'_>, name: &str) -> Result<jiff::tz::TimeZone> {
    (jiff::tz::TimeZoneDatabase::bundled().get(name).ok()).filter(|zone| !zone.is_unknown()).ok_or_else(
        || Exception::throw_range(ctx, &format!("{name:?} is neither an IANA time zone nor an offset")),
    )
}

/// Gives all aliases of a zone one name, by which libraries compare zones.
fn canonicalize_time_zone(ctx: Ctx<'_>, name: String) -> Result<String> {
    if let Some((sign, hours, minutes)) = parse_offset(&name) {
        let sign = if sign * (hours + minutes) < 0 { '-' } else { '+' };
        return Ok(format!("{sign}{hours:02}:{minutes:02}"));
    }
    if name == "UTC" {
        return Ok(name);
    }
    let mut lines = TIME_ZONES.lines().map(|line| line.split(' '));
    if let Some(mut names) = lines.find(|names| names.clone().any(|other| other.eq_ignore_ascii_case(&name)))
    {
        return Ok(names.next().unwrap_or_default().to_owned());
    }
    let zone = find_time_zone(&ctx, &name)?;
    let id = TimeZone::from_iana_id(&name);
    let mut candidates =
        list_canonical_names().map(|name| (name, name)).chain([("UTC", "UTC"), ("GMT", "UTC")]);
    let candidate = candidates.find(|(alias, _)| !id.is_unknown() && TimeZone::from_iana_id(alias) == id);
    Ok(candidate.map(|(_, name)| name).or(zone.iana_name()).unwrap_or(&name).to_owned())
}

/// Returns the lines of `TIME_ZONE_NAMES` for the canonical name `time_zone`, without their first field.
fn list_time_zone_names(time_zone: String) -> Vec<&'static str> {
    TIME_ZONE_NAMES.lines().filter_map(|line| line.strip_prefix(&time_zone)?.strip_prefix('\t')).collect()
}

fn get_offset_seconds(ctx: Ctx<'_>, time_zone: String, time_ms: i64) -> Result<i32> {
    if let Some((sign, hours, minutes)) = parse_offset(&time_zone) {
        return Ok(sign * (hours * 3600 + minutes * 60));
    }
    // jiff covers the years -9999 to 9999. The calendar, and so each zone's last rule, repeats every 400 years, and
    // no zone has a transition before the year 1570.
    const CALENDAR_CYCLE_MS: i64 = 146_097 * 86_400_000;
    let time_ms = time_ms.min(CALENDAR_CYCLE_MS + time_ms % CALENDAR_CYCLE_MS).max(-CALENDAR_CYCLE_MS);
    // jiff would round a negative time up, past a transition.
    let timestamp = check(&ctx, jiff::Timestamp::from_second(time_ms.div_euclid(1000)))?;
    Ok(find_time_zone(&ctx, &time_zone)?.to_offset(timestamp).seconds())
}
