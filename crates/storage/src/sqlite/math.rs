//! SQLite's math functions (<https://sqlite.org/lang_mathfunc.html>).
//!
//! The bundled library has them only if the build's environment sets `LIBSQLITE3_FLAGS`, which a crate cannot
//! require of `cargo install --git`.

use std::f64::consts::PI;

use rusqlite::Connection;
use rusqlite::functions::{Context, FunctionFlags};
use rusqlite::types::{Value, ValueRef};

// SQLite calls the C library. Rust computes these three from logarithms, with other rounding and earlier overflow.
unsafe extern "C" {
    safe fn acosh(value: f64) -> f64;
    safe fn asinh(value: f64) -> f64;
    safe fn atanh(value: f64) -> f64;
}

type UnaryFunction = fn(f64) -> f64;
type BinaryFunction = fn(f64, f64) -> f64;

/// These return an integer argument unchanged.
const ROUNDING_FUNCTIONS: &[(&str, UnaryFunction)] =
    &[("ceil", f64::ceil), ("ceiling", f64::ceil), ("floor", f64::floor), ("trunc", f64::trunc)];
const UNARY_FUNCTIONS: &[(&str, UnaryFunction)] = &[
    ("acos", f64::acos),
    ("acosh", |value| acosh(value)),
    ("asin", f64::asin),
    ("asinh", |value| asinh(value)),
    ("atan", f64::atan),
    ("atanh", |value| atanh(value)),
    ("cos", f64::cos),
    ("cosh", f64::cosh),
    ("exp", f64::exp),
    ("sin", f64::sin),
    ("sinh", f64::sinh),
    ("sqrt", f64::sqrt),
    ("tan", f64::tan),
    ("tanh", f64::tanh),
    ("degrees", f64::to_degrees),
    ("radians", f64::to_radians),
    ("ln", |value| require_above(0.0, value).ln()),
    ("log", |value| require_above(0.0, value).log10()),
    ("log10", |value| require_above(0.0, value).log10()),
    ("log2", |value| require_above(0.0, value).log2()),
];
const BINARY_FUNCTIONS: &[(&str, BinaryFunction)] = &[
    ("atan2", f64::atan2),
    (
        "log",
        |base, value| {
            if base == 1.0 { f64::NAN } else { require_above(0.0, value).log(require_above(0.0, base)) }
        },
    ),
    ("mod", |dividend, divisor| dividend % divisor),
    ("pow", f64::powf),
    ("power", f64::powf),
];

/// Returns NaN, which SQLite converts to NULL, for a `value` outside the domain.
fn require_above(bound: f64, value: f64) -> f64 {
    if value > bound { value } else { f64::NAN }
}

/// Returns an integer, a real, or NULL for an argument that is not a number or the text of one.
fn read_number(context: &Context<'_>, index: usize) -> Value {
    match context.get_raw(index) {
        ValueRef::Integer(value) => Value::Integer(value),
        ValueRef::Real(value) => Value::Real(value),
        // The condition excludes "inf" and "nan", which only Rust parses.
        ValueRef::Text(text) if text.iter().any(u8::is_ascii_digit) => {
            let text = String::from_utf8_lossy(text.trim_ascii());
            text.parse().map_or_else(|_| text.parse().map_or(Value::Null, Value::Real), Value::Integer)
        }
        _ => Value::Null,
    }
}

fn read_real(context: &Context<'_>, index: usize) -> Option<f64> {
    match read_number(context, index) {
        Value::Integer(value) => Some(value as f64),
        Value::Real(value) => Some(value),
        _ => None,
    }
}

pub fn install_math_functions(connection: &Connection) -> rusqlite::Result<()> {
    let flags =
        FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_DETERMINISTIC | FunctionFlags::SQLITE_INNOCUOUS;
    for &(name, function) in ROUNDING_FUNCTIONS {
        connection.create_scalar_function(name, 1, flags, move |context| match read_number(context, 0) {
            Value::Real(value) => Ok(Value::Real(function(value))),
            value => Ok(value),
        })?;
    }
    for &(name, function) in UNARY_FUNCTIONS {
        connection
            .create_scalar_function(name, 1, flags, move |context| Ok(read_real(context, 0).map(function)))?;
    }
    for &(name, function) in BINARY_FUNCTIONS {
        connection.create_scalar_function(name, 2, flags, move |context| {
            Ok(read_real(context, 0).zip(read_real(context, 1)).map(|(left, right)| function(left, right)))
        })?;
    }
    connection.create_scalar_function("pi", 0, flags, |_| Ok(PI))
}
