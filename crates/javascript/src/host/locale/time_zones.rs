//! Time zones for `Intl.DateTimeFormat`: their offsets from `jiff`, and their names from ICU4X.

use icu_calendar::Gregorian;
use icu_datetime::fieldsets::enums::ZoneFieldSet;
use icu_datetime::pattern::{DateTimePattern, FixedCalendarDateTimeNames};
use icu_time::TimeZone;
use icu_time::zone::{UtcOffset, ZoneNameTimestamp};
use rquickjs::{Ctx, Exception, Result};
use writeable::TryWriteable;

use super::{check, parse_locale};
use crate::host::HostObject;

/// Each line has one of V8's canonical names, followed by its aliases that the IANA database lacks, such as `PST`.
/// `tests/applications/generate-locale-data.ts` writes it.
const TIME_ZONES: &str = include_str!("../../../intl-data/time-zones.txt");

pub(super) fn install_functions(host: &HostObject<'_>) -> Result<()> {
    host.define("canonicalizeTimeZone", canonicalize_time_zone)?;
    host.define("listTimeZones", || Vec::from_iter(list_canonical_names()))?;
    host.define("getOffsetSeconds", get_offset_seconds)?;
    host.define("formatTimeZone", format_time_zone)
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

/// The English zone names that differ between ICU4X's data (CLDR 49) and V8's (CLDR 48).
const RENAMED_ZONES: [(&str, &str); 5] = [
    ("American Samoa Time", "American Samoa Standard Time"),
    ("French Southern Territories Time", "French Southern & Antarctic Time"),
    ("Hawaii Time", "Hawaii-Aleutian Standard Time"),
    ("West Samoa Daylight Time", "Samoa Daylight Time"),
    ("West Samoa Standard Time", "Samoa Standard Time"),
];

/// Whether V8's data has only an offset for `zone`, at a time for which ICU4X's has a name.
fn is_unnamed_in_v8(zone: TimeZone, time_ms: i64, offset_seconds: i32) -> bool {
    let is_zone = |iana_id| zone == TimeZone::from_iana_id(iana_id);
    is_zone("Asia/Urumqi")
        // CLDR assigns names to zones from 1970 on.
        || (time_ms < 0 && !is_zone("UTC"))
        // These left Chile's time on 2016-12-03 and 2025-03-20.
        || (is_zone("America/Punta_Arenas") && time_ms >= 1_480_806_000_000)
        || (is_zone("America/Coyhaique") && time_ms >= 1_742_439_600_000)
        || (offset_seconds != 0 && ["Europe/Guernsey", "Europe/Isle_of_Man", "Europe/Jersey"].into_iter().any(is_zone))
}

/// Formats a UTS 35 time zone field, such as `z`.
fn format_time_zone(
    ctx: Ctx<'_>,
    tag: String,
    field: String,
    time_zone: String,
    time_ms: i64,
) -> Result<String> {
    let offset_seconds = get_offset_seconds(ctx.clone(), time_zone.clone(), time_ms)?;
    let zone = TimeZone::from_iana_id(if time_zone == "+00:00" { "GMT" } else { &time_zone })
        .with_offset(Some(check(&ctx, UtcOffset::try_from_seconds(offset_seconds))?))
        .with_zone_name_timestamp(ZoneNameTimestamp::from_epoch_seconds(time_ms / 1000));
    let preferences = parse_locale(&ctx, &tag)?.into();
    let mut names = check(&ctx, FixedCalendarDateTimeNames::<Gregorian, ZoneFieldSet>::try_new(preferences))?;
    let mut format_field = |field: &str| -> Result<String> {
        let pattern: DateTimePattern = check(&ctx, field.parse())?;
        let formatted = check(&ctx, names.include_for_pattern(&pattern))?.format(&zone);
        Ok(check(&ctx, formatted.try_write_to_string())?.into_owned())
    };
    if is_unnamed_in_v8(zone.id(), time_ms, offset_seconds) {
        return format_field(if field == "z" { "O" } else { "OOOO" });
    }
    let name = format_field(&field)?;
    // ICU4X finds no abbreviation for the zones of the British Isles, which have their own summer names.
    if name == "GMT+0" && format_field("zzzz")? == "Greenwich Mean Time" {
        return Ok("GMT".to_owned());
    }
    let renamed_zone = RENAMED_ZONES.iter().find(|(icu_name, _)| *icu_name == name);
    Ok(renamed_zone.map_or(name, |(_, v8_name)| (*v8_name).to_owned()))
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
