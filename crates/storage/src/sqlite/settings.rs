//! The boolean pragmas that belong to a connection and that application SQL may set.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Setting {
    ForeignKeys,
    DeferForeignKeys,
    CaseSensitiveLike,
    IgnoreCheckConstraints,
    LegacyAlterTable,
    RecursiveTriggers,
    ReverseUnorderedSelects,
}

pub(super) const SETTING_NAMES: [(Setting, &str); 7] = [
    (Setting::ForeignKeys, "foreign_keys"),
    (Setting::DeferForeignKeys, "defer_foreign_keys"),
    (Setting::CaseSensitiveLike, "case_sensitive_like"),
    (Setting::IgnoreCheckConstraints, "ignore_check_constraints"),
    (Setting::LegacyAlterTable, "legacy_alter_table"),
    (Setting::RecursiveTriggers, "recursive_triggers"),
    (Setting::ReverseUnorderedSelects, "reverse_unordered_selects"),
];

impl Setting {
    pub fn from_pragma_name(pragma_name: &str) -> Option<Self> {
        SETTING_NAMES.iter().find(|(_, name)| name.eq_ignore_ascii_case(pragma_name)).map(|entry| entry.0)
    }
}

/// Whether `statement` is the pragma of a setting that outlasts a transaction.
pub fn is_setting_pragma(statement: &str) -> bool {
    let tokens: Vec<_> = super::tokenize_sql(statement).take(4).collect();
    let ([keyword, _, ".", name] | [keyword, name, ..]) = tokens[..] else { return false };
    let setting = Setting::from_pragma_name(&super::unquote_name(name));
    keyword.eq_ignore_ascii_case("pragma")
        && setting.is_some_and(|setting| setting != Setting::DeferForeignKeys)
}

/// Returns the value of the last assignment to `PRAGMA foreign_keys` in `script`.
pub fn find_last_foreign_keys_value(mut script: &str) -> Option<bool> {
    let mut last_value = None;
    while let Some((statement, tail)) = super::split_first_statement(script) {
        let tokens: Vec<_> = super::tokenize_sql(statement).filter(|token| *token != ";").take(6).collect();
        if let [keyword, _, ".", name, "=" | "(", value] | [keyword, name, "=" | "(", value, ..] = tokens[..]
            && keyword.eq_ignore_ascii_case("pragma")
            && Setting::from_pragma_name(&super::unquote_name(name)) == Some(Setting::ForeignKeys)
        {
            last_value = Some(parse_boolean(&super::unquote_name(value)));
        }
        script = tail;
    }
    last_value
}

/// One bit per `Setting`. Clients hold it in batons, so new settings go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) struct Settings(u32);

impl Default for Settings {
    fn default() -> Self {
        Self(0).with(Setting::ForeignKeys, true)
    }
}

impl Settings {
    pub fn is_enabled(self, setting: Setting) -> bool {
        self.0 & 1 << setting as u32 != 0
    }

    #[must_use]
    pub fn with(self, setting: Setting, is_enabled: bool) -> Self {
        Self(self.0 & !(1 << setting as u32) | u32::from(is_enabled) << setting as u32)
    }
}

/// Reads a pragma's value as `sqlite3GetBoolean` does: a negative number, a number that does not fit 32 bits and
/// an unknown word are all false.
pub(super) fn parse_boolean(value: &str) -> bool {
    let value = value.to_ascii_lowercase();
    let (digits, radix) = value.strip_prefix("0x").map_or((value.as_str(), 10), |digits| (digits, 16));
    let digit_count = digits.chars().take_while(|character| character.is_digit(radix)).count();
    matches!(value.as_str(), "on" | "true" | "yes")
        || i32::from_str_radix(&digits[..digit_count], radix).is_ok_and(|number| number != 0)
}
