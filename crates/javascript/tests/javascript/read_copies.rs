//! A client can cancel the copy of a slow read before it starts.

use crate::support::*;

#[tokio::test]
async fn a_read_that_is_queued_behind_a_slow_read_starts_after_a_delay() {
    let host = start_class(
        "measureTurn() { const startMs = Date.now(); while (Date.now() < startMs + 2000); return [startMs, Date.now()]; }",
    );
    let read_times = async || -> (u64, u64) {
        serde_json::from_value(call_read_only(&host, "a", "measureTurn").await.unwrap()).unwrap()
    };
    let ((_, first_end_ms), (second_start_ms, _)) = tokio::join!(biased; read_times(), read_times());
    assert!(second_start_ms >= first_end_ms + 120, "the delay was {} ms", second_start_ms - first_end_ms);
}
