//! Parses `CREATE VIRTUAL TABLE` statements.

use super::{split_token_list, tokenize_sql, unquote_name};

pub(crate) struct VirtualTableDefinition {
    /// In lower case.
    pub module: String,
    /// The arguments of the form `name=value`, each with its name in lower case and its value as SQL.
    pub options: Vec<(String, String)>,
}

impl VirtualTableDefinition {
    pub fn parse(sql: &str) -> Self {
        let tokens: Vec<_> = tokenize_sql(sql).collect();
        let module = tokens.iter().skip_while(|token| !token.eq_ignore_ascii_case("using")).nth(1);
        let options = split_token_list(&tokens).0.into_iter().filter_map(|argument| match argument {
            [name, "=", value @ ..] => Some((name.to_ascii_lowercase(), value.join(" "))),
            _ => None,
        });
        Self {
            module: module.map(|name| unquote_name(name).to_ascii_lowercase()).unwrap_or_default(),
            options: options.collect(),
        }
    }

    /// Such a table may index only some rows of its content, and may outlast the content's table.
    pub fn is_fts4_with_external_content(&self) -> bool {
        self.module == "fts4" && self.options.iter().any(|(name, _)| name == "content")
    }
}
