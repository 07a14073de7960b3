use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use pindb_protocol::PartitionSource;

use crate::fixtures::*;

mod horizon;

async fn wait_for_cleared_alarm(host: &TestHost) {
    wait_until(async || {
        host.archive_log();
        host.source.get_metadata(&create_key("a")).unwrap().alarm_time_ms.is_none()
    })
    .await;
}

#[tokio::test]
async fn an_alarm_fires_after_a_failover_without_a_request() {
    let mut host = start_host();
    call_counter(&host, "setAlarm", json!([3_600_000])).await.unwrap();
    for delay_ms in [Some(3_600_000), None] {
        host.call_method("Counter", "cancelled", "setAlarm", json!([delay_ms])).await.unwrap();
    }
    assert_eq!(get_value(&host, "Counter", "a").await, 0);
    host.environment.set_wall_clock_offset_ms(3_600_000);
    host.fail_over();
    wait_for_cleared_alarm(&host).await;
    assert_eq!(get_value(&host, "Counter", "a").await, 100);
    assert_eq!(get_value(&host, "Counter", "cancelled").await, 0);
}

#[tokio::test]
async fn a_failed_alarm_is_retried_and_a_handler_can_set_the_next() {
    let attempt_count = Arc::new(AtomicU32::new(0));
    let counted_attempts = attempt_count.clone();
    let class = create_counter_class().with_alarm_handler(move |_, turn| {
        assert_eq!(turn.get_alarm_time_ms(), None);
        add_amount(turn, 1)?;
        match counted_attempts.fetch_add(1, Ordering::Relaxed) {
            0 => return Err(EntityError::new("failed")),
            1 => panic!("failed"),
            2 | 3 => turn.set_alarm_time_ms(Some(1)),
            _ => {}
        }
        Ok(())
    });
    let config = HostConfig { alarm_retry_delay_ms: 5, ..Default::default() };
    let host = TestHost::start_with_config(create_application(class), config);
    call_counter(&host, "setAlarm", json!([10])).await.unwrap();
    wait_for_cleared_alarm(&host).await;
    assert_eq!(attempt_count.load(Ordering::Relaxed), 5);
    assert_eq!(get_value(&host, "Counter", "a").await, 3);
}
