//! `sql.exec`: values go directly between QuickJS and SQLite, and none is changed silently.

use pindb_runtime::{EntityError, Session};
use pindb_storage::split_first_statement;
use rquickjs::{Array, ArrayBuffer, BigInt, Coerced, Ctx, Object, Type, Value};
use rusqlite::Statement;
use rusqlite::types::{Null, ValueRef};

use super::HostObject;
use super::scope::with_turn;

const MAX_SAFE_INTEGER: u64 = (1 << 53) - 1;

pub(super) fn install_functions<'js>(host: &HostObject<'js>) -> rquickjs::Result<()> {
    host.define("getDatabaseSize", |ctx: Ctx<'js>| {
        with_turn(&ctx, |turn| Ok(turn.get_session()?.get_size_bytes()))
    })?;
    host.define(
        "executeSql",
        |ctx: Ctx<'js>, sql: rquickjs::String<'js>, values: Array<'js>, binds_integers: bool| {
            let sql = sql.to_cstring()?.validate()?;
            let query = Query { ctx: &ctx, values, binds_integers };
            with_turn(&ctx, |turn| query.execute(turn.get_session()?, sql.as_str()))
        },
    )
}

struct Query<'a, 'js> {
    ctx: &'a Ctx<'js>,
    values: Array<'js>,
    /// Whether whole numbers and booleans are bound as INTEGER. Durable Objects bind them as REAL and TEXT.
    binds_integers: bool,
}

impl<'js> Query<'_, 'js> {
    /// Runs each statement of `sql`. The values and the result belong to the last one.
    fn execute(&self, session: &Session, mut sql: &str) -> Result<Value<'js>, EntityError> {
        if sql.contains('\0') {
            return Err(EntityError::new("the SQL contains a NUL character; pass such text as a binding"));
        }
        let mut result = Value::new_int(self.ctx.clone(), 0);
        while let Some((mut statement, remainder)) = session.prepare_first(sql)? {
            if split_first_statement(remainder).is_none() {
                return self.run_statement(session, &mut statement, self.values.len());
            }
            if statement.parameter_count() > 0 {
                return Err(EntityError::new("only the last of several SQL statements can have parameters"));
            }
            result = self.run_statement(session, &mut statement, 0)?;
            sql = remainder;
        }
        check_parameter_count(0, self.values.len())?;
        Ok(result)
    }

    /// Returns the number of rows written or, for a statement with columns, the `SqlRows` of `builtins/host.ts`.
    fn run_statement(
        &self,
        session: &Session,
        statement: &mut Statement<'_>,
        value_count: usize,
    ) -> Result<Value<'js>, EntityError> {
        check_parameter_count(statement.parameter_count(), value_count)?;
        for number in 1..=value_count {
            self.bind_value(statement, number, self.values.get(number - 1)?)
                .map_err(|error| EntityError::new(format!("cannot bind SQL parameter {number}: {error}")))?;
        }
        let initial_change_count = session.get_total_changes();
        let count_changes = || {
            Value::new_number(self.ctx.clone(), (session.get_total_changes() - initial_change_count) as f64)
        };
        if statement.column_count() == 0 {
            statement.raw_execute()?;
            return Ok(count_changes());
        }

        let result = Array::new(self.ctx.clone())?;
        let column_names = Array::new(self.ctx.clone())?;
        result.set(0, column_names.clone())?;
        result.set(1, 0)?;
        let mut length = 2;
        let mut rows = statement.raw_query();
        while let Some(row) = rows.next()? {
            for index in 0..row.as_ref().column_count() {
                result.set(length, self.convert_column(row.get_ref(index)?)?)?;
                length += 1;
            }
        }
        drop(rows);
        // After a schema change, a cached statement has its new columns only once it has run.
        for index in 0..statement.column_count() {
            column_names.set(index, statement.column_name(index)?)?;
        }
        result.set(1, count_changes())?;
        Ok(result.into_value())
    }

    fn bind_value(
        &self,
        statement: &mut Statement<'_>,
        number: usize,
        value: Value<'js>,
    ) -> Result<(), EntityError> {
        if let Some(real) = value.as_number() {
            let integer = real as i64;
            if real.is_nan() && self.binds_integers {
                return Err(EntityError::new("SQLite would store NaN as NULL"));
            } else if self.binds_integers
                && integer as f64 == real
                && integer.unsigned_abs() <= MAX_SAFE_INTEGER
            {
                statement.raw_bind_parameter(number, integer)?;
            } else {
                statement.raw_bind_parameter(number, real)?;
            }
        } else if let Some(text) = value.as_string() {
            let text = text.clone().to_cstring()?.validate();
            let text = text.map_err(|_| {
                EntityError::new("the string has an unpaired surrogate, which UTF-8 cannot encode")
            })?;
            statement.raw_bind_parameter(number, text.as_str())?;
        } else if value.type_of().is_void() {
            statement.raw_bind_parameter(number, Null)?;
        } else if let Some(boolean) = value.as_bool() {
            if self.binds_integers {
                statement.raw_bind_parameter(number, boolean)?;
            } else {
                statement.raw_bind_parameter(number, boolean.to_string())?;
            }
        } else if value.type_of() == Type::BigInt {
            // The direct conversion wraps around.
            let digits = value.get::<Coerced<String>>()?.0;
            let integer: i64 =
                digits.parse().map_err(|_| EntityError::new(format!("{digits} does not fit in 64 bits")))?;
            statement.raw_bind_parameter(number, integer)?;
        } else if let Some(bytes) = value.as_object().and_then(copy_blob) {
            statement.raw_bind_parameter(number, bytes)?;
        } else {
            return Err(EntityError::new(format!(
                "expected a string, number, bigint, boolean, ArrayBuffer, typed array or null, found {}",
                value.type_name()
            )));
        }
        Ok(())
    }

    fn convert_column(&self, column: ValueRef<'_>) -> Result<Value<'js>, EntityError> {
        let ctx = self.ctx.clone();
        Ok(match column {
            ValueRef::Null => Value::new_null(ctx),
            ValueRef::Integer(integer) if integer.unsigned_abs() <= MAX_SAFE_INTEGER => {
                Value::new_number(ctx, integer as f64)
            }
            ValueRef::Integer(integer) => BigInt::from_i64(ctx, integer)?.into_value(),
            ValueRef::Real(real) => Value::new_float(ctx, real),
            ValueRef::Text(bytes) => {
                let text = std::str::from_utf8(bytes);
                let text = text.map_err(|_| {
                    EntityError::new("a TEXT value is not valid UTF-8; select it with CAST(… AS BLOB)")
                })?;
                rquickjs::String::from_str(ctx, text)?.into_value()
            }
            ValueRef::Blob(bytes) => ArrayBuffer::new_copy(ctx, bytes)?.into_value(),
        })
    }
}

fn check_parameter_count(parameter_count: usize, value_count: usize) -> Result<(), EntityError> {
    if parameter_count == value_count {
        return Ok(());
    }
    Err(EntityError::new(format!(
        "the SQL statement has {parameter_count} parameters, but {value_count} values were passed"
    )))
}

/// Returns the bytes of an `ArrayBuffer`, a typed array or a `DataView`.
fn copy_blob(object: &Object<'_>) -> Option<Vec<u8>> {
    // SAFETY: this only reads the class of a live value. The safe wrappers throw if it is another class.
    let is_buffer = |value: &Value<'_>| unsafe { rquickjs::qjs::JS_IsArrayBuffer(value.as_raw()) };
    let (buffer, offset) = match is_buffer(object) {
        true => (object.clone().into_value(), 0),
        false => (object.get("buffer").ok().filter(is_buffer)?, object.get::<_, usize>("byteOffset").ok()?),
    };
    let length: usize = object.get("byteLength").ok()?;
    let buffer = ArrayBuffer::from_value(buffer)?;
    // SAFETY: no JavaScript runs before the copy is complete, so nothing resizes or detaches the buffer.
    Some(unsafe { buffer.as_bytes() }?.get(offset..)?.get(..length)?.to_vec())
}
