# A retry after its key's lifetime

## The problem

Keys expire, and 0.4.0 ran a later retry as a new request, without an error. On a busy entity that took 10 minutes.

## Opaque keys: a node cannot know

Claim: with finite storage, no node can both run every request whose key is new and refuse every repeated one, if keys are arbitrary strings.

Let everything that the cluster stores for an entity have at most *b* bits, and fix a time *T*. Take *n* > *b* different keys. For each subset *S* of them, consider
the history in which exactly the keys of *S* were sent before *T*, each with the same request, which changes no data. There are 2^*n* subsets and at most 2^*b* states, so two
subsets *S* ≠ *S′* leave the same state at *T*. Let *k* be in *S* and not in *S′*. A request with *k* at *T* is a retry in one history and new in the other. The node sees the same
request, state and clock in both, so it acts the same, and is wrong in one. Randomness does not help: both histories have the same distribution of answers.

Keys have up to 1,024 bytes, so *n* can exceed any real *b*. The three ways out each give up a premise:

| Way out | Result |
|---|---|
| Keep every key | 16 bytes of hash at 3,300 holds/s are 4.6 GB a day, so a hot flight passes its limit of 10 GiB within three days. |
| A filter of expired keys, which errs towards refusing | Its false positives rise towards 1 as it fills, so eventually it refuses every new request. |
| **Keys that are ordered, so that one number describes all forgotten ones** | It needs the client's cooperation, so it covers generated keys, and chosen keys that adopt the form. |

**Another model's attempt to refute it.** The bucket is not bounded like a database, so expired keys could move there. That is the first way out at a lower price: storage still grows
for ever, and each new key needs a lookup in it. State that the caller holds, such as a signed receipt, needs its cooperation, and a lost response leaves it without one. The time at which a
node first saw a key is again state for each key. Verdict: it holds for any bound on an entity's storage. That there is a bound is a choice.

## Timed keys

A timed key is `pindb:<13 digits of Unix milliseconds>:<unique text>`. UUIDv7 was rejected: programs already use an old order's UUIDv7 as a key, and would be refused.

Let *t* be a key's time, and *r* the cluster time of its row.

1. An unknown key is admitted only if *t* < now + 10 s. The row is written later, so *t* < *r* + 10 s.
2. A row is removed only 10 s after its lifetime. So after the full lifetime *L*, *t* < now − *L*, which needs no stored state. That matters, since an expired key store leaves nothing of its name.
3. Every other removal, also through damage, stores the latest such *r* in a *watermark* row, in the same transaction. Deletions, replacements and first commits carry it like a key.
4. An unknown key with *t* below now − *L*, or below the watermark plus 10 s, gets `key_expired`.

No step trusts the client's clock. A wrong one causes refusals, never a second run. Both refusals carry `cluster_time_ms`, from which a client corrects its later keys. If it knows that
no attempt ran, it repeats the request at once with a new key. The outcome of `key_expired` is `unknown`, unless the request asked for that of itself alone.

The argument assumes that cluster time does not go back. The last section covers a raised *L*.
Nodes of 0.4.0 remove rows without a watermark, so the guarantee covers keys from after the upgrade.

`no_timed_key_runs_twice_in_a_random_history` checks the argument with wrong clocks, deletions, restores and failovers. Its first seed fails if step 4 omits the 10 s.
That other model sent 35,790 requests with 16,923 timed keys to a cluster with a lifetime of 12 s, during deletions, imports, restores, erasures and 14 faults. 3,713 got `key_expired`, and no key ran twice.

A client knows that no attempt ran only if no proxy can have repeated one. Behind another proxy, a client with a wrong clock therefore reports the first refusal to its caller.

## Wrong guesses

- *The watermark can be the highest time among the removed keys, with no bound on the future.* One client whose clock is a year ahead then either blocks all others, or needs its rows kept for a year.
- *The oldest remaining row implies the watermark.* Copies renumber the rows, and a new entity would refuse every key older than 10 minutes.
- *Add the 10 s to the watermark instead of the lifetime.* With a lifetime below 10 s, every fresh key is refused.
- *The `Date` header can correct the clients.* It has whole seconds, and is the clock of a proxy or of one host, not cluster time.

## A raised lifetime after a key store has expired

A cleared store leaves nothing of its name, so the bound must be stored above the name.

| Option | Verdict |
|---|---|
| **The partition manifest has its owner's lifetime, and a claim with a longer one records now minus the shorter as a floor** | It is exact, needs no further request, and splits and copies carry it. |
| One record for the cluster, which a starting node raises | In a rolling restart, the other nodes go on clearing stores after it was written. |
| Keep every store for a fixed minimum, and refuse older unknown keys | A short lifetime no longer erases results, and a long one refuses keys that it promises to accept. |

An unknown timed key before the floor gets `key_expired`, as it did just before the claim. The earlier objection was that manifests travel in peer messages without optional fields. But only standbys get
them, and a successor reads the stored manifest, so the field is left out of messages. 0.5.0 ignores it in the JSON, and drops it when it changes the manifest, which rightly makes the lifetime unknown.
It is therefore written before protocol version 5 too: otherwise no owner that claimed during the upgrade would have recorded its lifetime. The lifetime of an owner of 0.5.0 cannot be known.
