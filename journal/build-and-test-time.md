# Build and test time

A review measured 89 CPU minutes for the README's first command, and 36 minutes for `scripts/test` on 32 cores. The aim
was half of each. **The release build is not halved: it takes about 3% less CPU time.** On the 32-core virtual machines used here, the
unchanged release build took 47.6 and 49.2 CPU minutes, so the review's machine was slower, and its figures are no baseline.

## The release build

A wrapper around rustc recorded each crate's CPU time. Of 2,950 s:

| Part | CPU seconds |
|---|---|
| The `pindb` binary, nearly all of it thin LTO of the whole program | 1,091 |
| `pindb-cluster`, `pindb-api`, `pindb-archive` and `pindb-node` | 346 |
| All other crates | 918 |
| C compilers, build scripts and cargo | 595 |

The cause is the amount of machine code. The binary has 37,785 copies of `drop_in_place`, of 10.6 MB, and 681 instances of
tokio's task harness. The body of an `async fn` is compiled in every crate that awaits it, and drop glue in every codegen
unit that needs it: `Archive::read_versioned` exists 36 times, and `fetch_manifest` 43 times.

Three variants were built at the same time on an otherwise idle machine. The seat hold is `pindb bench saturation --local
--entities 100 --max-size-kb 50 --warmup 2 --duration 5`, in rotating order. The first three rounds had steal time.

| Variant | CPU minutes | Wall, s | Text, MB | Server CPU per hold, µs |
|---|---|---|---|---|
| As before | 49.2 | 390 | 80 | 89, 145, 85, 96, 88, 92 |
| C compiled once; `opt-level = "s"` for 35 cold crates (bundler, command line, chaos, local object store); 4 codegen units for the five largest crates and 1 for the others | 41.4 | 341 | 67 | 108, 139, 104, 102, 111, 85 |
| The same with 1 codegen unit everywhere | 41.6 | 538 | 60 | 136, 141, 118, 91, 91, 95 |

The second variant was slower in four of six rounds. The third equals the old build in the quiet rounds, but a new user
waits 38% longer for it. A gain of 16% is worth neither, so **only the C change was kept**.

`libsqlite3-sys` and `rquickjs-sys` optimized their own copies of SQLite and QuickJS, which the patched copies replace at
link time. They now have `opt-level = 0`, and `pindb-quickjs` compiles the engine's three small files itself. The time
outside rustc fell from 595 to 497 s. The seat hold was not timed with this change alone; the third variant includes it.

Halving the build needs less code, not other flags. Not tried: boxing the large futures at the crates' boundaries, so
that each is compiled once, and moving the command line into a library that is optimized for size.

### Wrong guesses

- **Cold crates.** The optimizer's first pass over all of them is cheap: `oxc_transformer` went from 25 to 22 s, and `s3s` from 51 to 46.
- **Duplicates.** The second version of `jiff` takes 9 s, and neither XXH3 crate is among the 30 slowest, which start at 8 s.
  `twox-hash` stays because it selects AVX2 at run time for page and record checksums. The name resolvers are pindb's own small modules.
- **Optimized macros.** The release profile does not optimize them. The dev profile did.
- The first wrapper redirected file descriptor 9, which was cargo's jobserver, so each rustc ran on one thread.

## The test build

It took 62.7 CPU minutes, and now takes 48.0, on a busier machine. The figures for each change are sums of the durations in
`cargo build --timings`. They are approximate: the old build ran beside a release build, and in the new one rustc had one thread.

| Change | Before, s | After, s |
|---|---|---|
| `opt-level = 2` for `"*"` also optimized procedural macros, build scripts and their dependencies. It now names 14 crates. | 406 | 71 |
| 28 executables in `tests/` became one. | 162 | 80 |
| SQLite and QuickJS are optimized once. | 110 | 23 |

Other dependencies now have `opt-level = 1` and one codegen unit, and `hdrhistogram` has no default features. Neither was timed alone.

## `scripts/test`

The tests are short: 162 end-to-end tests take 1,100 s one after another, and the slowest takes 83 s.
The time went into running 13 steps in sequence, and into compiling the workspace four times: for clippy, for the
tests, with the `mutations` feature, and without the development dependencies' features for the other clients' tests.

Now one build with `mutations` serves every test. Only a test can activate a mutation, and clippy still compiles the code
without the feature. The script has three stages:

| Stage | Concurrent sequences | Seconds |
|---|---|---|
| 1 | The test build | 372 |
| | `npm ci` and the linters of scripts | 26 |
| 2 | 1,258 in-process tests | 123 |
| | clippy and documentation tests, at the lowest priority | 177 |
| 3 | End-to-end tests, then the cases of open bugs | 373 + 63 |
| | `npm test` | 236 |
| | `scripts/test-clients` | 265 |

That is one run of 16.4 minutes, with dependencies already compiled, 8 jobs for cargo, and other builds that kept the load
average between 20 and 80. Two chaos tests failed in it after 352 s; a passing one takes 63 s. The run lacked the build
of 0.4.0, which ends stage 2 and took 59 s alone, and the rolling upgrade, which follows the cases and took 87 s. The old script was not timed on this machine.
A later run of the whole script in a fresh clone, with those steps and beside other builds, took 12.1 minutes and 104 CPU minutes, and one without other builds 10.2 minutes.

No compiler runs beside a cluster, and each cluster still has 3 cores, or 2 in the cases. Below 12 cores, the steps run in sequence.
Running the files of `npm test` concurrently would not shorten stage 3, and two of them use the default ports.

## Unexpected passes

`scripts/test-cases` now fails on one. Two cases show their bug only if they win a race, so a slow machine could make
them pass: `endless_loop_fails_other_entities` and `store_outage_during_move_stops_writes`. They state that reason, and run with `--all`.
