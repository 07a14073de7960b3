//! What a `blockConcurrencyWhile` callback can await, and what its failure leaves behind.

use pindb_runtime::ErrorCode;
use serde_json::json;

use crate::support::*;

const BLOCK: &str = "const block = (callback) => this.ctx.blockConcurrencyWhile(callback);";

#[tokio::test]
async fn callback_can_await_the_work_that_it_has_started() {
    for work in ["scheduler.wait(5)", "this.env.Test.getByName('b').readLog()"] {
        for kind in InstanceKind::ALL {
            let host = kind.start_host(&format!(
                "async run() {{
                   {BLOCK} setTimeout(() => this.append('outside'));
                   await block(async () => {{ await {work}; await {work}; this.append('inside'); }});
                   return this.readLog();
                 }}"
            ));
            assert_eq!(call_method(&host, "a", "run").await, Ok(json!(["inside"])), "{kind:?}: {work}");
        }
    }
}

#[tokio::test]
async fn callback_that_awaits_work_from_outside_fails_instead_of_hanging() {
    for body in [
        "const timer = scheduler.wait(5); await block(() => timer)",
        "const done = block(() => timer), timer = scheduler.wait(5); await done",
        "const done = block(() => later), later = this.ctx.storage.transaction(async () => this.append(1)); await done",
        "let timer; await Promise.all([block(() => { timer = scheduler.wait(5); }), block(() => timer)])",
    ] {
        for kind in InstanceKind::ALL {
            let host = kind.start_host(&format!("async run() {{ {BLOCK} {body}; }}"));
            let error = call_method(&host, "a", "run").await.expect_err(body);
            assert_contains(&error.message, "blocked its events");
            assert_eq!(call_method(&host, "a", "readLog").await, Ok(json!([])), "{kind:?}: {body}");
        }
    }
}

#[tokio::test]
async fn timers_keep_their_order_across_consecutive_and_nested_callbacks() {
    let members = "async run() {
        const [events, timers] = [[], []];
        let depth = 0;
        // The timers of a turn count from its first one, which starts after the previous callback has ended.
        let startTimeMs = performance.now();
        const startTimer = (delayMs, check) => {
          const dueTimeMs = startTimeMs + delayMs;
          timers.push(scheduler.wait(delayMs).then(() => events.push(check() && performance.now() > dueTimeMs - 1)));
        };
        const block = (index, isNested) => this.ctx.blockConcurrencyWhile(async () => {
          depth++;
          let isOpen = true;
          const waits = [3, 1, 2, 1].map((delayMs, order) => scheduler.wait(delayMs).then(() => order));
          if (!isNested) startTimer(index % 5, () => isOpen || depth === 0);
          const order = [];
          await Promise.all(waits.map(async (wait) => order.push(await wait)));
          events.push(`${order}` === '1,3,2,0');
          if (!isNested) await block(index, true);
          isOpen = false;
          startTimeMs = performance.now();
          depth--;
        });
        for (let index = 0; index < 20; index++) {
          startTimer(index % 7, () => depth === 0);
          await Promise.all([block(index), block(index + 3)]);
        }
        await Promise.all(timers);
        return events;
      }";
    for host in [start_class(members), start_durable_object(members)] {
        assert_eq!(call_method(&host, "a", "run").await.unwrap(), json!(vec![true; 140]));
    }
}

#[tokio::test]
async fn no_later_call_sees_the_fields_of_a_callback_whose_write_was_refused() {
    let host = start_class(
        "startTimer() { setTimeout(() => {}, 1e6); }
         initialize() {
           return this.ctx.blockConcurrencyWhile(() => { this.state = 'partial'; this.append(0); this.state = 'ready'; });
         }
         getState() { return this.state; }",
    );
    call_method(&host, "a", "startTimer").await.unwrap();
    assert_eq!(call_read_only(&host, "a", "initialize").await.unwrap_err().code, ErrorCode::Forbidden);
    assert_eq!(call_method(&host, "a", "getState").await.unwrap(), json!(null));
}

#[tokio::test]
async fn only_a_timer_inside_the_callback_can_win_a_race_against_its_work() {
    for (race, expected) in [
        ("Promise.race([block(work), timeOut()])", "finished"),
        ("Promise.race([timeOut(), block(work)])", "finished"),
        ("block(() => Promise.race([work(), timeOut()]))", "timeout"),
    ] {
        for kind in InstanceKind::ALL {
            let host = kind.start_host(&format!(
                "run() {{
                   {BLOCK}
                   const work = () => scheduler.wait(50).then(() => 'finished');
                   const timeOut = () => scheduler.wait(1).then(() => 'timeout');
                   return {race};
                 }}"
            ));
            assert_eq!(call_method(&host, "a", "run").await, Ok(json!(expected)), "{kind:?}: {race}");
        }
    }
}

#[tokio::test]
async fn event_block_defers_the_operations_of_code_outside_its_callback() {
    let waits = ["scheduler.wait(1)", "this.ctx.storage.sync()", "this.env.Test.getByName('b').readLog()"];
    for wait in waits {
        for calls in [
            "deposit(), block()",
            "block(), deposit()",
            "block(), Promise.resolve().then().then().then(deposit)",
            "new Promise((resolve) => this.ctx.blockConcurrencyWhile(() => resolve(deposit()))), block()",
        ] {
            let members = format!(
                "async run() {{
                   const deposit = async () => {{ await {wait}; this.append('outside'); }};
                   const block = () => this.ctx.blockConcurrencyWhile(async () => {{
                     const [timer] = await this.ctx.blockConcurrencyWhile(() => [scheduler.wait(50)]);
                     await timer;
                     this.append('inside');
                   }});
                   await Promise.all([{calls}]);
                   return this.readLog();
                 }}"
            );
            for host in [start_class(&members), start_durable_object(&members)] {
                let log = call_method(&host, "a", "run").await.unwrap();
                assert_eq!(log, json!(["inside", "outside"]), "{wait}: {calls}");
            }
        }
    }
}
