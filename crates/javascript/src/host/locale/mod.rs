//! Locale data from ICU4X, for `builtins/intl-*.ts`.

use std::fmt::Debug;

use fixed_decimal::{Decimal, SignedRoundingMode, UnsignedRoundingMode};
use icu_calendar::Date;
use icu_calendar::cal::Indian;
use icu_calendar::week::WeekInformation;
use icu_casemap::CaseMapper;
use icu_collator::Collator;
use icu_collator::options::{AlternateHandling, CaseLevel, CollatorOptions, Strength};
use icu_decimal::DecimalFormatter;
use icu_decimal::options::GroupingStrategy;
use icu_locale::{Locale, LocaleCanonicalizer};
use icu_plurals::{PluralCategory, PluralRules};
use rquickjs::{Ctx, Exception, Function, Object, Result};

use self::comparison::{MAX_SHORT_TEXT_BYTES, compare_texts, split_mark_runs};
use super::{HostObject, should_stop};

mod comparison;
mod time_zones;

// Each line has language tags, a tab and their JSON, as `builtins/intl-data.ts` describes it.
// `tests/applications/generate-locale-data.ts` writes these files.
const LOCALES: &str = include_str!("../../../intl-data/locales.tsv");
const RELATIVE_TIMES: &str = include_str!("../../../intl-data/relative-times.tsv");

pub(super) fn install_functions<'js>(host: &HostObject<'js>) -> Result<()> {
    // Most isolates never format for a locale, and need not allocate these functions.
    host.define("createLocaleHost", |ctx: Ctx<'js>| -> Result<Object<'js>> {
        let host = HostObject(Object::new(ctx)?);
        host.define("canonicalizeLocale", canonicalize_locale)?;
        host.define("changeCase", change_case)?;
        host.define("createCollator", create_collator)?;
        host.define("roundDecimal", round_decimal)?;
        host.define("formatDecimal", format_decimal)?;
        host.define("findLocaleData", |tag: String| find_line(LOCALES, &tag))?;
        host.define("findRelativeTimeData", |tag: String| find_line(RELATIVE_TIMES, &tag))?;
        host.define("selectPluralCategory", select_plural_category)?;
        host.define("getWeekDays", get_week_days)?;
        host.define("convertToIndianDate", convert_to_indian_date)?;
        host.define("listSubtags", list_subtags)?;
        host.define("findKeyword", find_keyword)?;
        time_zones::install_functions(&host)?;
        Ok(host.0)
    })
}

fn find_line(file: &'static str, tag: &str) -> Option<&'static str> {
    file.lines()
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

fn list_subtags(ctx: Ctx<'_>, tag: String) -> Result<Vec<String>> {
    let id = parse_locale(&ctx, &tag)?.id;
    let script = id.script.map(|script| script.to_string()).unwrap_or_default();
    let region = id.region.map(|region| region.to_string()).unwrap_or_default();
    Ok(vec![id.language.to_string(), script, region])
}

/// Returns the value of `key` in the `-u-` extension.
fn find_keyword(ctx: Ctx<'_>, tag: String, key: String) -> Result<Option<String>> {
    let keywords = parse_locale(&ctx, &tag)?.extensions.unicode.keywords;
    Ok(keywords.get(&check(&ctx, key.parse())?).map(ToString::to_string))
}

fn get_week_days(ctx: Ctx<'_>, tag: String) -> Result<Vec<u8>> {
    let week = check(&ctx, WeekInformation::try_new(parse_locale(&ctx, &tag)?.into()))?;
    let mut weekend = Vec::from_iter(week.weekend().map(|day| day as u8));
    weekend.sort_unstable();
    Ok([vec![week.first_weekday as u8], weekend].concat())
}

/// Months count from 0. @js-temporal/polyfill formats a date in this calendar while it loads.
fn convert_to_indian_date(ctx: Ctx<'_>, year: i32, month: u8, day: u8) -> Result<Vec<i32>> {
    let date = check(&ctx, Date::try_new_iso(year, month + 1, day))?.to_calendar(Indian);
    Ok(vec![date.era_year().year, i32::from(date.month().ordinal) - 1, date.day_of_month().0.into()])
}

fn select_plural_category(ctx: Ctx<'_>, tag: String, decimal_text: String) -> Result<&'static str> {
    let rules = check(&ctx, PluralRules::try_new_cardinal(parse_locale(&ctx, &tag)?.into()))?;
    Ok(match rules.category_for(&check(&ctx, decimal_text.parse::<Decimal>())?) {
        PluralCategory::Zero => "zero",
        PluralCategory::One => "one",
        PluralCategory::Two => "two",
        PluralCategory::Few => "few",
        PluralCategory::Many => "many",
        PluralCategory::Other => "other",
    })
}

fn change_case(ctx: Ctx<'_>, tag: String, text: String, is_upper: bool) -> Result<String> {
    let (mapper, language) = (CaseMapper::new(), parse_locale(&ctx, &tag)?.id);
    Ok(match is_upper {
        // The rule for Greek accents steps back over all earlier marks for each mark.
        true if language.language.as_str() == "el" => {
            split_mark_runs(&text).map(|part| mapper.uppercase_to_string(part, &language)).collect()
        }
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
    Function::new(ctx, move |ctx: Ctx<'js>, left: String, right: String| {
        // The engine polls the limits only after thousands of calls.
        if left.len() + right.len() > MAX_SHORT_TEXT_BYTES && should_stop() {
            return Err(Exception::throw_internal(&ctx, "the instance has ended"));
        }
        Ok(compare_texts(&collator, &left, &right) as i32)
    })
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
