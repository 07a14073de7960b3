//! Limits what a visitor's head and body hold before the Worker has read them.

use axum::http::StatusCode;
use axum::http::request::Parts;
use bytes::Bytes;
use http_body_util::BodyExt;
use pindb_flow_control::MemoryCharge;

use crate::draining_body::ClientBody;
use crate::http_server::MAX_HEADER_BYTES;

/// hyper's own limit is that of its read buffer, which one read can exceed.
pub(super) fn check_head_size(parts: &Parts) -> Result<(), StatusCode> {
    let target_bytes = parts.uri.path_and_query().map_or(0, |target| target.as_str().len());
    let header_bytes: usize =
        parts.headers.iter().map(|(name, value)| name.as_str().len() + value.len()).sum();
    (target_bytes + header_bytes <= MAX_HEADER_BYTES)
        .then_some(())
        .ok_or(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE)
}

/// Copies each frame, which refers to a whole read buffer however small it is. `charge` follows the bytes that have
/// arrived, so that a declared length alone holds nothing.
pub(super) async fn read_small_body(
    mut body: impl ClientBody,
    mut charge: MemoryCharge,
) -> Result<Bytes, StatusCode> {
    let mut bytes = Vec::new();
    while let Some(frame) = body.frame().await {
        let frame = frame.map_err(|_| StatusCode::BAD_REQUEST)?;
        bytes.extend_from_slice(&frame.into_data().unwrap_or_default());
        if !body.is_end_stream() && !charge.try_add_public_bytes(bytes.capacity() - charge.get_byte_count()) {
            return Err(StatusCode::SERVICE_UNAVAILABLE);
        }
    }
    Ok(bytes.into())
}
