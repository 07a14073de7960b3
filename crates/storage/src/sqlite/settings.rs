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

/// Returns a value for each assignment to `PRAGMA foreign_keys` in `script`, also after `EXPLAIN`, where it takes effect
/// too. The value is true only for `PRAGMA foreign_keys = VALUE` or `(VALUE)` with one token that means `ON`.
pub fn find_foreign_keys_values(script: &str) -> impl Iterator<Item = bool> {
    // SQLite skips a vertical tab that follows other white space.
    let mut tokens = super::tokenize_sql(script).filter(|token| *token != "\x0b");
    let statements = std::iter::from_fn(move || {
        let mut head = vec![tokens.find(|token| *token != ";")?];
        // The longest head is `EXPLAIN QUERY PLAN PRAGMA main . foreign_keys =`.
        for token in tokens.by_ref().take_while(|token| *token != ";") {
            head.extend((head.len() < 8).then_some(token));
        }
        Some(head)
    });
    statements.filter_map(|head| {
        let is_prefix = |token: &&&str| {
            ["explain", "query", "plan"].iter().any(|keyword| keyword.eq_ignore_ascii_case(token))
        };
        let prefix_count = head.iter().take_while(is_prefix).count();
        let ([keyword, _, ".", name, tail @ ..] | [keyword, name, tail @ ..]) = &head[prefix_count..] else {
            return None;
        };
        let is_assignment = keyword.eq_ignore_ascii_case("pragma")
            && Setting::from_pragma_name(&super::unquote_name(name)) == Some(Setting::ForeignKeys)
            && !tail.is_empty();
        is_assignment.then(|| {
            matches!(tail, ["=", value] | ["(", value, ")"] if parse_boolean(&super::unquote_name(value)))
                && prefix_count == 0
        })
    })
}

/// One bit per `Setting`. Clients hold it in batons, so new settings go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) struct Settings(pub u32);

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
