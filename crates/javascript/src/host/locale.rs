//! Locale data from ICU4X and time zones from `jiff`, for `builtins/intl-*.ts`.

use std::fmt::Debug;

use fixed_decimal::{Decimal, SignedRoundingMode, UnsignedRoundingMode};
use icu_calendar::Gregorian;
use icu_casemap::CaseMapper;
use icu_collator::Collator;
use icu_collator::options::{AlternateHandling, CaseLevel, CollatorOptions, Strength};
use icu_datetime::fieldsets::enums::ZoneFieldSet;
use icu_datetime::pattern::{DateTimePattern, FixedCalendarDateTimeNames};
use icu_decimal::DecimalFormatter;
use icu_decimal::options::GroupingStrategy;
use icu_locale::{Locale, LocaleCanonicalizer};
use icu_time::TimeZone;
use icu_time::zone::{UtcOffset, ZoneNameTimestamp};
use rquickjs::{Ctx, Exception, Function, Object, Result};
use writeable::TryWriteable;

use super::HostObject;

pub(super) fn install_functions<'js>(host: &HostObject<'js>) -> Result<()> {
    // Most isolates never format for a locale, and need not allocate these functions.
    host.define("createLocaleHost", |ctx: Ctx<'js>| -> Result<Object<'js>> {
        let host = HostObject(Object::new(ctx)?);
        host.define("canonicalizeLocale", canonicalize_locale)?;
        host.define("changeCase", change_case)?;
        host.define("createCollator", create_collator)?;
        host.define("roundDecimal", round_decimal)?;
        host.define("formatDecimal", format_decimal)?;
        host.define("getTimeZoneName", get_time_zone_name)?;
        host.define("getOffsetSeconds", get_offset_seconds)?;
        host.define("formatTimeZone", format_time_zone)?;
        host.define("findLocaleData", find_locale_data)?;
        Ok(host.0)
    })
}

/// Returns the JSON of `LocaleData` in `builtins/intl-locale.ts`.
fn find_locale_data(tag: String) -> Option<&'static str> {
    // Each line has language tags, a tab and their data. `tests/applications/generate-locale-data.ts` writes it.
    let lines = include_str!("../../locale-data.tsv").lines();
    lines
        .filter_map(|line| line.split_once('\t'))
        .find_map(|(tags, json)| tags.split(' ').any(|other| other == tag).then_some(json))
}

fn check<T>(ctx: &Ctx<'_>, result: std::result::Result<T, impl Debug>) -> Result<T> {
    result.map_err(|error| Exception::throw_range(ctx, &format!("cannot format the value: {error:?}")))
}

fn parse_locale(ctx: &Ctx<'_>, tag: &str) -> Result<Locale> {
    tag.parse().map_err(|_| Exception::throw_range(ctx, &format!("{tag:?} is not a valid language tag")))
}

fn canonicalize_locale(ctx: Ctx<'_>, tag: String) -> Result<String> {
    let mut locale = parse_locale(&ctx, &tag)?;
    LocaleCanonicalizer::new_common().canonicalize(&mut locale);
    Ok(locale.to_string())
}

fn change_case(ctx: Ctx<'_>, tag: String, text: String, is_upper: bool) -> Result<String> {
    let (mapper, language) = (CaseMapper::new(), parse_locale(&ctx, &tag)?.id);
    Ok(match is_upper {
        true => mapper.uppercase_to_string(&text, &language).into_owned(),
        false => mapper.lowercase_to_string(&text, &language).into_owned(),
    })
}

/// Returns a function that compares two strings. `tag` carries the options `kn` and `kf`.
fn create_collator<'js>(
    ctx: Ctx<'js>,
    tag: String,
    sensitivity: String,
    ignores_punctuation: Option<bool>,
) -> Result<Function<'js>> {
    let mut options = CollatorOptions::default();
    options.strength = Some(match sensitivity.as_str() {
        "base" | "case" => Strength::Primary,
        "accent" => Strength::Secondary,
        _ => Strength::Tertiary,
    });
    options.case_level = (sensitivity == "case").then_some(CaseLevel::On);
    options.alternate_handling = ignores_punctuation
        .map(|ignores| if ignores { AlternateHandling::Shifted } else { AlternateHandling::NonIgnorable });
    let collator = check(&ctx, Collator::try_new(parse_locale(&ctx, &tag)?.into(), options))?;
    Function::new(ctx, move |left: String, right: String| collator.compare(&left, &right) as i32)
}

/// Multiplies `text` by 10^`scale`, and rounds it to `digit_count` significant or fraction digits. The result has
/// no exponent and no trailing zeros.
fn round_decimal(
    ctx: Ctx<'_>,
    text: String,
    scale: i16,
    digit_count: i16,
    is_significant: bool,
    mode: String,
) -> Result<String> {
    let mode = match mode.as_str() {
        "ceil" => SignedRoundingMode::Ceil,
        "floor" => SignedRoundingMode::Floor,
        "halfCeil" => SignedRoundingMode::HalfCeil,
        "halfFloor" => SignedRoundingMode::HalfFloor,
        "expand" => SignedRoundingMode::Unsigned(UnsignedRoundingMode::Expand),
        "trunc" => SignedRoundingMode::Unsigned(UnsignedRoundingMode::Trunc),
        "halfTrunc" => SignedRoundingMode::Unsigned(UnsignedRoundingMode::HalfTrunc),
        "halfEven" => SignedRoundingMode::Unsigned(UnsignedRoundingMode::HalfEven),
        _ => SignedRoundingMode::Unsigned(UnsignedRoundingMode::HalfExpand),
    };
    let mut decimal: Decimal = check(&ctx, text.parse())?;
    decimal.multiply_pow10(scale);
    let start = if is_significant { decimal.nonzero_magnitude_start().saturating_add(1) } else { 0 };
    decimal.round_with_mode(start.saturating_sub(digit_count), mode);
    decimal.trim_start();
    decimal.trim_end();
    Ok(decimal.to_string())
}

fn format_decimal(ctx: Ctx<'_>, tag: String, text: String, grouping: String) -> Result<String> {
    let grouping = match grouping.as_str() {
        "always" => GroupingStrategy::Always,
        "auto" => GroupingStrategy::Auto,
        "min2" => GroupingStrategy::Min2,
        _ => GroupingStrategy::Never,
    };
    let formatter = DecimalFormatter::try_new(parse_locale(&ctx, &tag)?.into(), grouping.into());
    Ok(check(&ctx, formatter)?.format(&check(&ctx, text.parse())?).to_string())
}

/// Uses the database in the binary, so that all hosts agree.
fn find_time_zone(ctx: &Ctx<'_>, name: &str) -> Result<jiff::tz::TimeZone> {
    (jiff::tz::TimeZoneDatabase::bundled().get(name).ok())
        .filter(|zone| !zone.is_unknown())
        .ok_or_else(|| Exception::throw_range(ctx, &format!("{name:?} is not an IANA time zone")))
}

fn get_time_zone_name(ctx: Ctx<'_>, name: String) -> Result<Option<String>> {
    Ok(find_time_zone(&ctx, &name)?.iana_name().map(str::to_owned))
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
    let zone = TimeZone::from_iana_id(&time_zone)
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
    // jiff ends in the year 9999. The calendar, and so each zone's last rule, repeats every 400 years.
    const CALENDAR_CYCLE_MS: i64 = 146_097 * 86_400_000;
    let time_ms = time_ms.min(CALENDAR_CYCLE_MS + time_ms % CALENDAR_CYCLE_MS);
    let timestamp = check(&ctx, jiff::Timestamp::from_millisecond(time_ms))?;
    Ok(find_time_zone(&ctx, &time_zone)?.to_offset(timestamp).seconds())
}
