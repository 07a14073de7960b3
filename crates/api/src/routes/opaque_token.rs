//! State that a client holds between requests and cannot gain anything by forging.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use pindb_protocol::{decode_versioned, encode_versioned};
use pindb_runtime::ErrorCode;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::error::{ApiError, ApiResult};

const FORMAT_VERSION: u8 = 1;

pub(super) fn encode_token(value: &impl Serialize) -> String {
    BASE64_URL_SAFE_NO_PAD.encode(encode_versioned(FORMAT_VERSION, value))
}

pub(super) fn decode_token<T: DeserializeOwned>(parameter_name: &str, token: &str) -> ApiResult<T> {
    let value = BASE64_URL_SAFE_NO_PAD
        .decode(token)
        .ok()
        .and_then(|bytes| decode_versioned(FORMAT_VERSION, &bytes).ok());
    value.ok_or_else(|| {
        ApiError::new(ErrorCode::BadRequest, format!("the {parameter_name} is not from an earlier response"))
    })
}
