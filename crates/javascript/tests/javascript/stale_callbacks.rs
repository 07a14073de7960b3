//! An instance with stale fields accepts the calls that its own calls have caused, and no others.

use futures::future::join_all;
use serde_json::json;

use crate::support::*;

/// `fail` leaves stale fields, and `release` then lets `waitForRelease` of `Test/b` return.
const MEMBERS: &str = "values = []; gate = Promise.withResolvers();
    getStub(name) { return this.env.Test.getByName(name); }
    getValues() { return this.values; }
    waitForRelease() { return this.readLog().length || this.gate.promise; }
    release() { this.append(1); this.gate.resolve(); }
    fail() { this.append(this.values.push(1)); Object.freeze(this); throw new Error('failure'); }";

#[tokio::test]
async fn instance_with_stale_fields_accepts_the_callback_of_its_entity_call() {
    for callback in [
        "this.getStub('a').append('paid')",
        "this.getStub('c').forwardPayment()",
        "Promise.all([this.getStub('a').readLog(), this.getStub('a').forwardPayment()])",
    ] {
        let host = start_class(&format!(
            "{MEMBERS} async book() {{ await this.getStub('b').charge(); return this.readLog(); }}
             async charge() {{ await this.waitForRelease(); await {callback}; }}
             forwardPayment() {{ return this.getStub('a').append('paid'); }}"
        ));
        let (booking, ()) = tokio::join!(biased; call_method(&host, "a", "book"), async {
            call_method(&host, "a", "fail").await.unwrap_err();
            let results = join_all([call_method(&host, "a", "getValues"), call_method(&host, "b", "release")]).await;
            assert_eq!(results[0], Ok(json!([])), "{callback}");
        });
        assert_eq!(booking, Ok(json!(["paid"])), "{callback}");
    }
}

#[tokio::test]
async fn callback_admits_no_earlier_call_of_its_sender_to_stale_fields() {
    let host = start_class(&format!(
        "{MEMBERS} book() {{ return this.getStub('b').charge(); }}
         async charge() {{ await this.waitForRelease(); await this.getStub('a').append('paid'); }}
         getState() {{ return [this.values, this.readLog()]; }}
         readAndRelease() {{ const state = this.getStub('a').getState(); this.release(); return state; }}"
    ));
    _ = tokio::join!(biased; call_method(&host, "a", "book"), async {
        call_method(&host, "a", "fail").await.unwrap_err();
        assert_eq!(call_method(&host, "b", "readAndRelease").await, Ok(json!([[], []])));
    });
}

#[tokio::test]
async fn instance_with_stale_fields_accepts_the_callback_of_work_that_no_call_awaits() {
    for start in [
        "start() { this.book(); }",
        "start() { setTimeout(() => this.book()); }",
        "start() {} timer = this.ctx.id.name === 'a' && setTimeout(() => this.book());",
    ] {
        let host = start_class(&format!(
            "{MEMBERS} {start} charging = Promise.withResolvers();
             async book() {{ await this.getStub('b').charge(); this.append('finished'); }}
             async charge() {{
               this.append(0); this.charging.resolve(); await this.gate.promise; await this.getStub('a').append('paid');
             }}
             waitForCharge() {{ return this.readLog().length || this.charging.promise; }}"
        ));
        call_method(&host, "a", "start").await.unwrap();
        call_method(&host, "b", "waitForCharge").await.unwrap();
        call_method(&host, "a", "fail").await.unwrap_err();
        call_method(&host, "b", "release").await.unwrap();
        assert_eq!(call_method(&host, "a", "readLog").await, Ok(json!(["paid", "finished"])), "{start}");
        assert_eq!(call_method(&host, "a", "getValues").await, Ok(json!([])), "{start}");
    }
}
