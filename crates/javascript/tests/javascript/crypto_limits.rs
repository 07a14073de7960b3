//! Cryptography is bounded by the limits on CPU time and memory.

use std::time::Duration;

use pindb_javascript::JavaScriptConfig;
use pindb_runtime::testing::TestHost;
use pindb_runtime::{ErrorCode, HostConfig};
use serde_json::json;

use crate::support::{assert_contains, call_method, format_main_module, load_files};

fn start_host(body: &str, max_turn_cpu_ms: u64) -> TestHost {
    let members = format!("async run() {{ this.append(1); {body}; }}");
    let source = format_main_module("import nodeCrypto from 'node:crypto';", &members);
    let config = JavaScriptConfig { max_heap_mib: 32, ..JavaScriptConfig::default() };
    let application = load_files(&[("index.js", &source)], &config).unwrap();
    TestHost::start_with_config(application, HostConfig { max_turn_cpu_ms, ..HostConfig::default() })
}

/// Without the limit, each of these would run for minutes or forever.
#[tokio::test]
async fn long_operations_end_at_the_cpu_limit() {
    for body in [
        "nodeCrypto.pbkdf2Sync('password', 'salt', 2 ** 31 - 1, 64, 'sha512')",
        "nodeCrypto.pbkdf2Sync('password', Buffer.alloc(1 << 20), 1, 1 << 24, 'sha1')",
        "nodeCrypto.generateKeyPairSync('rsa', { modulusLength: 16384 })",
        "for (;;) try { nodeCrypto.scryptSync('password', 'salt', 64); } catch {}",
        "const data = Buffer.alloc(1 << 24); for (;;) nodeCrypto.hash('sha3-512', data)",
        "const data = Buffer.alloc(1 << 24); for (;;) nodeCrypto.randomFillSync(data)",
        "const { privateKey } = await crypto.subtle.generateKey({ name: 'ECDSA', namedCurve: 'P-521' }, false, ['sign']);
         for (;;) await crypto.subtle.sign({ name: 'ECDSA', hash: 'SHA-512' }, privateKey, new Uint8Array()).catch(() => {})",
    ] {
        let host = start_host(body, 200);
        let call = tokio::time::timeout(Duration::from_secs(60), call_method(&host, "a", "run"));
        let error = call.await.expect(body).unwrap_err();
        assert_eq!(error.code, ErrorCode::LimitExceeded, "{body}: {error:?}");
        assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), json!([]));
    }
}

#[tokio::test]
async fn native_memory_is_bounded_by_the_heap_limit() {
    for (body, expected) in [
        ("nodeCrypto.scryptSync('', '', 64, { N: 2 ** 17, maxmem: 2 ** 30 })", "javascript.max_heap_mib"),
        ("nodeCrypto.scryptSync('', '', 64, { N: 1024, p: 1024 })", "N × r × p must be at most"),
        ("nodeCrypto.pbkdf2Sync('', '', 1, 2 ** 30, 'sha1')", "javascript.max_heap_mib"),
        // The wrappers alone would fit.
        (
            "const key = { kty: 'RSA', n: '_'.repeat(2728), e: 'AQAB' };
             Array.from({ length: 2000 }, () => nodeCrypto.createPublicKey({ key, format: 'jwk' }))",
            "javascript.max_heap_mib",
        ),
    ] {
        assert_contains(
            &call_method(&start_host(body, 10_000), "a", "run").await.unwrap_err().message,
            expected,
        );
    }
}
