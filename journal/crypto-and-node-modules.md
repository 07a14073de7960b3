# Cryptography, `AsyncLocalStorage` and Node.js modules

0.4.0 had digests and HMAC, and no Node.js module. It could not verify an RS256 token or read a drizzle blob column.

## The cryptographic library

| Option | Result |
|---|---|
| `aws-lc-rs`, which rustls already links | Its types fix the PSS salt to the hash's size and the GCM nonce to 12 bytes, and have no scrypt. WebCrypto leaves those to the caller. Not built. |
| RustCrypto | Many new crates, and `rsa` has had a long-standing timing advisory. Not built. |
| The `openssl` crate | A second C library, or generated bindings at build time. Not built. |
| `aws-lc-sys` with its pregenerated bindings | Chosen. It adds no crate and no build time, at the price of about 1,100 lines of wrappers in `crates/javascript/src/crypto`. |

Those bindings lack PEM and X.509. So PEM is split in TypeScript, a certificate's key is found with the library's ASN.1 reader, and passphrases are refused.

Operations run in the turn. On another thread, an `await` would commit the turn and let other calls in between a check and its write, which
workerd does not do either. QuickJS counts a host call as one step, so each function polls the limits first, and again for each 64 KiB, 512 PBKDF2
iterations or prime candidate. That is why PBKDF2's loop is ours. scrypt cannot be polled: it has a cost bound, and a block in the heap stands for its memory.

Four entities ran long operations in a loop for 4 s, while one client called 20 others on the same host (7 nodes, development build, load average over 80):

| Long operation | Other calls, p50 / p99 / maximum in ms |
|---|---|
| None | 5.0 / 19 / 31 |
| A JavaScript loop of 500 ms | 5.7 / 18 / 53 |
| scrypt, N = 2^17 | 6.4 / 22 / 32 |
| PBKDF2, 3 million iterations | 5.4 / 16 / 18 |
| RSA-4096 generation | 6.8 / 20 / 34 |

## Speed

Microseconds per operation in a loop inside one call, the best of three. pindb is a development build (`opt-level = 1`), the machine was loaded, and
workerd's own figures moved by up to 50% between runs.

| Operation | First version | Now | workerd |
|---|---|---|---|
| RS256 sign, verify | 318, 29 | same code | 722, 22 |
| ES256 sign, verify | 27, 61 | same code | 17, 44 |
| Ed25519 sign, verify | 17, 37 | same code | 18, 46 |
| Import of a public RSA JWK | 33 | same code | 6 |
| PBKDF2, 100,000 iterations | 18,100 | same code | 14,000 |
| scrypt, N = 2^14, r = 16 | 117,000 | same code | 50,000 |
| SHA-256 of 32 bytes, 1 MiB | 3.7, 666 | 2.7, 606 | 1.4, 601 |
| AES-GCM of 32 bytes, 1 MiB | 13.2, 188 | 7.3, 113 | 2.3, 145 |
| 1 MiB to and from base64 | 1,494, 1,444 | 187, 151 | 523, 643 |
| 1 MiB to and from hex | 1,531, 220 | 95, 124 | 1,456, 2,722 |
| 1 MiB of ASCII to a string | 1,057 | 166 | 97 |

The guess that the codecs were the cost of `toString` was wrong. `JS_NewStringLen` scans its input at about 1 ns a byte, so a patch adds `JS_NewLatin1String`.
base64 also moved to its crate's SIMD engine. A short AES-GCM message took a handle and four host calls, and now takes one call. What remains on short inputs is
interpreted argument checking.

| First use | Heap of a new isolate, KB | Time to load, ms |
|---|---|---|
| Nothing (0.4.0: 543) | 514 | |
| `crypto.randomUUID` | 532 | 0.05 |
| `process` | 548 | 0.07 |
| `node:async_hooks` | 560 | 0.2 |
| `Buffer` | 616 | 0.3 |
| `crypto.subtle` | 655 | 0.4 |
| `node:crypto` | 862 | 1.2 |
| `node:util`; with `inspect` | 599; 1,115 | 0.4; 2.5 |
| `node:stream` | 1,216 | 2.1 |

## Where the modules come from

`events`, `readable-stream`, `string_decoder`, `path-browserify`, `node-inspect-extracted`, and unenv's `url` and `querystring` are pinned packages. unenv was the
first guess for everything, but its `EventEmitter` is a class, which `EventEmitter.call(this)` cannot extend, and its `string_decoder` and tracing channels throw.
The `buffer` package has its codecs in JavaScript, so `Buffer` is ours.

The first rule for a name without `node:` was that of Node.js: the built-in module wins. That broke a 0.4.0 program that had installed `events`. With 0.4.0's rule, any
package that pulls in the `buffer` polyfill would change what other packages get. So an installed package wins only in the application's own files.

`process.versions.node` is absent, because packages conclude from it that `fs` exists. jsonwebtoken needs `process.version`.

## `AsyncLocalStorage`

The stores are an immutable map in the context that QuickJS already copies to each promise reaction, so timers, postponed jobs and blocks carry them with no code
of their own. A second slot in the engine would have cost every promise a copy, and needed a reset at each entry.

The guess that nothing else was needed was wrong. A reaction that top-level code adds has no context, and inherits that of whoever settles its promise. A module-level
consumer loop would so have kept one call's store while it ran the jobs of others. Such a reaction now inherits the context's `source`, a copy without stores.
The seeded test `concurrent_calls_see_only_their_own_store` fails if `run` does not restore the context.
