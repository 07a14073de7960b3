//! The JSON of a batch. A parsed value is many times as large as its text, so only one statement is parsed at a time.

use std::collections::BTreeMap;
use std::fmt;

use pindb_client::RawJson;
use serde::de::{Error, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::SqlStatement;
use super::json::parse_value;
use crate::CallError;
use crate::idempotency::{combine_hashes, hash_json_value};

/// `SQLITE_MAX_VARIABLE_NUMBER`.
const MAX_PARAMETER_COUNT: usize = 32_766;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct JsonBody<'a> {
    #[serde(borrow)]
    statements: RawJson<&'a str>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct JsonStatement<'a> {
    sql: String,
    /// An array of positional parameters or an object of named ones.
    #[serde(borrow)]
    params: Option<RawJson<&'a str>>,
}

/// Passes each element of an array to a function, until that returns false.
struct StatementVisitor<F>(F);

impl<'de, F: FnMut(JsonStatement<'de>) -> bool> Visitor<'de> for StatementVisitor<F> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut elements: A) -> Result<(), A::Error> {
        while elements.next_element()?.is_some_and(&mut self.0) {}
        Ok(())
    }
}

enum JsonParameters<'a> {
    Positional(Vec<RawJson<&'a str>>),
    Named(BTreeMap<String, RawJson<&'a str>>),
}

struct ParameterVisitor;

fn check_parameter_count<E: Error>(count: usize) -> Result<(), E> {
    if count > MAX_PARAMETER_COUNT {
        return Err(E::custom(format_args!("a statement can have at most {MAX_PARAMETER_COUNT} parameters")));
    }
    Ok(())
}

impl<'de> Visitor<'de> for ParameterVisitor {
    type Value = JsonParameters<'de>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array or an object")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Self::Value, A::Error> {
        let mut values = Vec::new();
        while let Some(value) = elements.next_element()? {
            values.push(value);
            check_parameter_count(values.len())?;
        }
        Ok(JsonParameters::Positional(values))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Self::Value, A::Error> {
        let mut values = BTreeMap::new();
        while let Some((name, value)) = entries.next_entry()? {
            values.insert(name, value);
            check_parameter_count(values.len())?;
        }
        Ok(JsonParameters::Named(values))
    }
}

impl SqlStatement {
    /// `parameters` is the JSON of an array of positional parameters, or of an object of named ones.
    pub fn from_json(sql: String, parameters: Option<&str>) -> Result<Self, CallError> {
        convert_statement(sql, parameters).map_err(CallError::bad_request)
    }
}

fn convert_statement(sql: String, parameters: Option<&str>) -> Result<SqlStatement, String> {
    let mut statement = SqlStatement { sql, ..Default::default() };
    let Some(parameters) = parameters else { return Ok(statement) };
    let mut parameters = serde_json::Deserializer::from_str(parameters);
    match parameters.deserialize_any(ParameterVisitor).map_err(|error| format!("{error} of params"))? {
        JsonParameters::Positional(values) => {
            statement.positional_parameters =
                values.into_iter().map(|value| parse_value(value.into_text())).collect::<Result<_, _>>()?;
        }
        JsonParameters::Named(values) => {
            for (name, value) in values {
                statement.named_parameters.push((name, parse_value(value.into_text())?));
            }
        }
    }
    Ok(statement)
}

fn create_body_error(cause: impl fmt::Display) -> CallError {
    CallError::bad_request(format!(
        r#"the body must be {{"statements": [{{"sql": …, "params": […]}}]}}: {cause}"#
    ))
}

fn visit_json_statements<'a>(
    statements: &'a str,
    visitor: impl FnMut(JsonStatement<'a>) -> bool,
) -> Result<(), CallError> {
    let result = serde_json::Deserializer::from_str(statements).deserialize_seq(StatementVisitor(visitor));
    result.map_err(|error| create_body_error(format_args!("{error} of statements")))
}

pub(super) struct JsonBatch<'a> {
    statements: &'a str,
    statement_count: usize,
    /// The same for every encoding of the batch, and 0 without `needs_hash`. It is stored, so it must not change.
    pub hash: u64,
}

impl<'a> JsonBatch<'a> {
    /// Checks everything but the parameters.
    pub fn parse(body: &'a [u8], needs_hash: bool) -> Result<Self, CallError> {
        let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
        let JsonBody { statements } = serde_json::from_slice(body).map_err(create_body_error)?;
        let statements = statements.into_text();
        let (mut statement_count, mut hash) = (0, 0);
        visit_json_statements(statements, |JsonStatement { sql, params }| {
            statement_count += 1;
            if needs_hash {
                hash = combine_hashes(
                    xxh3_64_with_seed(sql.as_bytes(), hash),
                    hash_json_value(params.map_or("[]", RawJson::into_text)),
                );
            }
            true
        })?;
        Ok(Self { statements, statement_count, hash })
    }

    /// Passes each statement to `visitor`, until the first error.
    pub fn visit_statements(
        &self,
        mut visitor: impl FnMut(&SqlStatement) -> Result<(), CallError>,
    ) -> Result<(), CallError> {
        let (mut index, mut result) = (0, Ok(()));
        let parse_result = visit_json_statements(self.statements, |json| {
            let add_index = |error| CallError { message: format!("statements[{index}]: {error}"), ..error };
            result = match convert_statement(json.sql, json.params.map(RawJson::into_text)) {
                Ok(statement) if self.statement_count == 1 => visitor(&statement),
                Ok(statement) => visitor(&statement).map_err(add_index),
                Err(message) => Err(add_index(CallError::bad_request(message))),
            };
            index += 1;
            result.is_ok()
        });
        result.and(parse_result)
    }
}
