//! The engine and its built-ins compute the values that V8 computes.

use serde_json::{Value, json};

use crate::support::*;

async fn evaluate_body(body: &str) -> Value {
    call_method(&start_class(&format!("async run() {{ {body} }}")), "a", "run").await.unwrap()
}

#[tokio::test]
async fn concatenated_string_equals_flat_string() {
    let body = "const tail = 'x'.repeat(600), flat = 'x'.repeat(601); return ['x' + tail == flat, flat != 'x' + tail];";
    assert_eq!(evaluate_body(body).await, json!([true, false]));
}

#[tokio::test]
async fn bigint_compares_with_double_by_value() {
    let body = "const numbers = [-1e30, -1e16, -5e9, -3, 0, 3, 5e9, 1e16, 1e30];
        return numbers.flatMap((a) => [...numbers, -0.5, 0.5].filter((b) => BigInt(a) < b !== a < b || b < BigInt(a) !== b < a));";
    assert_eq!(evaluate_body(body).await, json!([]));
}

#[tokio::test]
async fn continue_begins_a_new_binding() {
    let body = "const getters = [];
        for (let i = 0; i < 2; i++) { getters.push(() => i); continue; }
        outer: for (let i = 1; i++ < 3; ) for (const _ of [0]) { getters.push(() => i); continue outer; }
        return getters.map((get) => get());";
    assert_eq!(evaluate_body(body).await, json!([0, 1, 2, 3]));
}

#[tokio::test]
async fn block_has_new_bindings_after_any_exit() {
    for statement in [
        "try { const x = i; add(() => x); throw 0; } catch {}",
        "try { const x = i; add(() => x); await Promise.reject(); } catch {}",
        "try { for (const x of [i]) { add(() => x); throw 0; } } catch {}",
        "try { for (let x = i; ; ) { add(() => x); throw 0; } } catch {}",
        "try { try { throw i; } catch (x) { add(() => x); throw x; } } catch {}",
        "try { try { throw { i }; } catch ({ i: x }) { add(() => x); throw x; } } catch {}",
        "try { const x = i; add(() => x); return; } finally { continue; }",
        "try { switch (0) { default: const x = i; add(get); function get() { return x; } throw 0; } } catch {}",
        "try { class A { static x = i; static { add(() => A.x); throw 0; } } } catch {}",
        "label: try { const x = i; add(() => x); throw 0; } finally { break label; }",
    ] {
        let body = format!(
            "const getters = [], add = (get) => getters.push(get);
             await (async () => {{ for (const i of [1, 2]) {statement} }})();
             return getters.map((get) => get());"
        );
        assert_eq!(evaluate_body(&body).await, json!([1, 2]), "{statement}");
    }
    let body = "const generator = (function* () { for (let i = 0; ; i++) try { const x = i; yield () => x; } catch {} })();
        return [generator.next(), generator.throw(), generator.throw()].map(({ value }) => value());";
    assert_eq!(evaluate_body(body).await, json!([0, 1, 2]));
}

#[tokio::test]
async fn for_await_does_not_close_an_iterator_whose_next_fails() {
    let body = "const log = [];
        for (const next of [() => { throw 'next'; }, () => 1, () => ({ get done() { throw 'done'; } }), () => ({})]) {
          const iterator = { next, return: () => log.push('return') };
          try { for await (const _ of { [Symbol.asyncIterator]: () => iterator }) throw 'body'; }
          catch (error) { log.push(error.name ?? error); }
        }
        return log;";
    assert_eq!(evaluate_body(body).await, json!(["next", "TypeError", "done", "return", "body"]));
}

#[tokio::test]
async fn regular_expression_may_follow_a_block_in_brackets() {
    for statement in [
        "{} /[)']/.test('');",
        "if (0) {} else {} /[)']/.test('');",
        "try {} catch {} /[)']/.test('');",
        "function f() {} /[)']/.test('');",
        "class A {} /[)']/.test('');",
        "switch (0) { case 0: {} /[)']/.test(''); }",
        "for await (const _ of []) /[)']/.test('');",
        "0 + {} / 1;",
        "0 + function () {} / 1;",
        "[class {} / 1, { a: {} / 1 }];",
    ] {
        let body = format!(
            "const get = (callback = async () => {{ {statement} }}) => 1;
             const [value = async () => {{ {statement} }}] = [2];
             for (let callback = async () => {{ {statement} }}; ; ) return get() + value;"
        );
        assert_eq!(evaluate_body(&body).await, 3, "{statement}");
    }
}

#[tokio::test]
async fn tagged_object_is_cloned_unless_it_has_hidden_state() {
    let body = "class Money { cents = 1; get [Symbol.toStringTag]() { return 'Money'; } }
        const key = await crypto.subtle.importKey('raw', new Uint8Array(1), { name: 'HMAC', hash: 'SHA-256' }, false, ['sign']);
        const opaque = [new URL('http://a'), Promise.resolve(), new WeakMap(), this.ctx.id, this.env.Test, this.env.Test.getByName('b'), key];
        const isCloned = (value) => { try { structuredClone(value); return true; } catch { return false; } };
        return [structuredClone(new Money()), opaque.findIndex(isCloned)];";
    assert_eq!(evaluate_body(body).await, json!([{"cents": 1}, -1]));
}

#[tokio::test]
async fn for_await_awaits_cleanup_before_it_rethrows() {
    let body = "const log = [];
        async function* generate() { try { yield 1; } finally { await scheduler.wait(1); log.push('cleanup'); throw 'ignored'; } }
        try { for await (const _ of generate()) throw 'body'; } catch (error) { log.push(error); }
        try { for await (const _ of [1]) throw 'array'; } catch (error) { log.push(error); }
        const iterator = { next: () => Promise.reject('next'), return: () => log.push('unexpected') };
        try { for await (const _ of { [Symbol.asyncIterator]: () => iterator }); } catch (error) { log.push(error); }
        for await (const _ of [1]) for await (const _ of [1]) return log;";
    assert_eq!(evaluate_body(body).await, json!(["cleanup", "body", "array", "next"]));
}

#[tokio::test]
async fn completed_async_generator_answers_every_request() {
    let body = "const iterator = (async function* () { await null; })();
        const results = await Promise.all([iterator.next(), iterator.next(), iterator.return(), iterator.next()]);
        return results.map((result) => result.done);";
    assert_eq!(evaluate_body(body).await, json!([true, true, true, true]));
}

#[tokio::test]
async fn division_in_brackets_is_not_a_regular_expression() {
    let body = "const fare = { return: 6 }, of = 8;
        return [(fare.return / 2),
          (fare?.return / 3),
          (`${of}` / 2),
          (of / 8),
          (() => { if (of) /[)']/.test(''); return 0; })()];";
    assert_eq!(evaluate_body(body).await, json!([3, 2, 4, 1, 0]));
}

#[tokio::test]
async fn date_parses_sql_timestamps() {
    for (text, expected) in [
        ("2027-03-04 10:00:00-08", Some("2027-03-04T18:00:00.000Z")),
        ("2027-03-04 10:00:00.5-03:30", Some("2027-03-04T13:30:00.500Z")),
        ("2027-03-04 10:00Z", Some("2027-03-04T10:00:00.000Z")),
        ("2027-03-04 GMT-0800", Some("2027-03-04T08:00:00.000Z")),
        ("2027-03-04 10:00 CEST", Some("2027-03-04T08:00:00.000Z")),
        ("2027-00-10", None),
    ] {
        assert_eq!(evaluate_body(&format!("return new Date('{text}');")).await, json!(expected), "{text}");
    }
}

#[tokio::test]
async fn locale_methods_accept_unpaired_surrogates_and_late_dates() {
    let body = r"return ['a\ud83d'.localeCompare('b'), 'a\ud83db'.toLocaleUpperCase() === 'A\ud83dB',
        new Date('9999-12-31').toLocaleDateString()];";
    assert_eq!(evaluate_body(body).await, json!([-1, true, "12/31/9999"]));
}

#[tokio::test]
async fn time_zone_names_are_those_of_v8() {
    let body = r#"
        const getName = (timeZone, timeZoneName) =>
          new Intl.DateTimeFormat("en-US", { timeZone, timeZoneName }).formatToParts(Date.UTC(2027, 0, 15)).at(-1).value;
        return [getName("Pacific/Honolulu", "long"), getName("Pacific/Apia", "long"), getName("Europe/London", "short")];"#;
    let expected = json!(["Hawaii-Aleutian Standard Time", "Samoa Standard Time", "GMT"]);
    assert_eq!(evaluate_body(body).await, expected);
}

#[tokio::test]
async fn past_times_have_the_zone_names_of_their_day() {
    let body = r#"
        const getName = (timeZone, year) =>
          new Intl.DateTimeFormat("en-US", { timeZone, timeZoneName: "long" }).formatToParts(Date.UTC(year, 6, 15)).at(-1).value;
        return [getName("Europe/Moscow", 2000), getName("Europe/London", 1960), getName("Europe/Dublin", 1960)];"#;
    let expected = json!(["Moscow Summer Time", "British Summer Time", "Irish Standard Time"]);
    assert_eq!(evaluate_body(body).await, expected);
}

#[tokio::test]
async fn a_time_zone_without_a_name_in_v8_is_formatted_as_its_offset() {
    let body = r#"
        const getName = (timeZone, timeZoneName = "long", year = 2026) =>
          new Intl.DateTimeFormat("en-GB", { timeZone, timeZoneName }).formatToParts(Date.UTC(year, 6, 15)).at(-1).value;
        return [
          getName("Asia/Urumqi"), getName("America/Punta_Arenas"), getName("America/Coyhaique"),
          getName("America/Coyhaique", "long", 2020), getName("Europe/Jersey", "short"), getName("Europe/London", "short"),
        ];"#;
    let expected = json!(["GMT+06:00", "GMT-03:00", "GMT-03:00", "Chile Standard Time", "GMT+1", "BST"]);
    assert_eq!(evaluate_body(body).await, expected);
}

#[tokio::test]
async fn spread_copies_the_characters_of_a_string() {
    let body = "const { 0: _, ...rest } = 'ab';
        return [{ ...'ab' }, rest, { ...null, ...1, ...true, ...'' }, Object.keys({ ...('x' + 'y'.repeat(600)) }).length];";
    assert_eq!(evaluate_body(body).await, json!([{"0": "a", "1": "b"}, {"1": "b"}, {}, 601]));
}

#[tokio::test]
async fn closure_in_a_parameter_list_shares_the_parameters_with_the_body() {
    for (function, expected) in [
        ("(a, get = () => a) => { a++; return [a, get()]; }", [2, 2]),
        ("(a, set = (b) => (a = b)) => [set(5), a]", [5, 5]),
        ("(a, get = () => a) => [(() => (a += 2))(), get()]", [3, 3]),
        ("(_, { a = 1, get = () => a } = {}) => { [a] = [4]; return [a, get()]; }", [4, 4]),
        ("(_, get = () => rest[0], ...rest) => { rest = [7]; return [rest[0], get()]; }", [7, 7]),
        ("async function (a, get = () => a) { await 0; a = 2; return [arguments[0], get()]; }", [1, 2]),
        ("function* (a, get = () => a) { yield ++a; yield get(); }", [2, 2]),
        ("(a, get = () => a) => { { let a = 3; a++; } a++; return [a, get()]; }", [2, 2]),
        ("(a, get = () => a) => { a++; var a; return [a, get()]; }", [2, 1]),
        ("(a, get = () => a) => { function a() { return 9; } return [a(), get()]; }", [9, 1]),
        ("(_, { a = 1 } = {}, get = () => a) => { var a; a++; return [a, get()]; }", [2, 1]),
    ] {
        let body = format!("return [...await ({function})(1)];");
        assert_eq!(evaluate_body(&body).await, json!(expected), "{function}");
    }
}

#[tokio::test]
async fn body_sees_the_assignments_of_the_parameter_list() {
    for (function, expected) in [
        ("(a, b = a++) => [a, b]", [2, 1]),
        ("(a, b = ([a] = [4])[0]) => [a, b]", [4, 4]),
        ("(a, add = () => ++a, b = add()) => { var a; return [a, b]; }", [2, 2]),
        ("(a, b = eval('a++')) => { var a; return [a, b]; }", [2, 1]),
        ("function (a, b = (a = 3)) { return [a, arguments[0]]; }", [3, 1]),
    ] {
        assert_eq!(evaluate_body(&format!("return ({function})(1);")).await, json!(expected), "{function}");
    }
}

#[tokio::test]
async fn closure_in_a_parameter_list_shares_the_parameters_beside_a_direct_eval() {
    for parameter in ["a = 1", "{ a } = { a: 1 }"] {
        for statement in ["eval('a++')", "eval(''); a++", "(() => eval('a++'))()"] {
            let body =
                format!("return (({parameter}, get = () => a) => {{ {statement}; return [a, get()]; }})();");
            assert_eq!(evaluate_body(&body).await, json!([2, 2]), "{body}");
        }
    }
}
