use std::time::Duration;

use tokio::task::JoinSet;

use crate::fixtures::*;

const ENTITY_COUNT: usize = 500;

#[tokio::test]
async fn a_growing_backlog_over_many_entities_is_refused_without_effect_and_a_later_burst_is_served() {
    let class = create_counter_class().with_method("addSlowly", |_, turn, ()| {
        let start_time = tokio::time::Instant::now();
        while start_time.elapsed() < Duration::from_micros(500) {}
        add_amount(turn, 1)
    });
    let config = HostConfig { worker_threads: 1, max_threads: 1, ..Default::default() };
    let host = TestHost::start_with_config(create_application(class), config);
    let mut names = (0..ENTITY_COUNT).cycle().map(|index| index.to_string());
    let mut spawn_calls = |calls: &mut JoinSet<_>, call_count| {
        for name in names.by_ref().take(call_count) {
            let (runtime, request) =
                (host.runtime.clone(), create_call_request("Counter", &name, "addSlowly", &json!([])));
            calls.spawn(async move { runtime.execute(request).await });
        }
    };

    // Each answer brings two calls, which is twice the host's capacity on any machine.
    let (mut calls, mut success_count, mut has_refusal) = (JoinSet::new(), 0, false);
    spawn_calls(&mut calls, 1);
    while let Some(result) = calls.join_next().await {
        match result.unwrap() {
            Ok(_) => success_count += 1,
            Err(error) => {
                assert!(
                    error.message.contains("host.max_queue_ms") && error.retry_after_ms.is_some(),
                    "{error:?}"
                );
                assert_eq!((error.code, error.outcome), (ErrorCode::Overloaded, Outcome::NotApplied));
                has_refusal = true;
            }
        }
        spawn_calls(&mut calls, if has_refusal { 0 } else { 2 });
    }

    tokio::time::sleep(Duration::from_secs(1)).await;
    spawn_calls(&mut calls, 3_000);
    assert!(calls.join_all().await.iter().all(Result::is_ok));
    let mut total = 0;
    for index in 0..ENTITY_COUNT {
        total += get_value(&host, "Counter", &index.to_string()).await.as_i64().unwrap();
    }
    assert_eq!(total, success_count + 3_000);
}
