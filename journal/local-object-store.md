# The local object store

**Problem.** Ownership rests on conditional puts, and the fault tests need a store that loses responses and slows down on
demand, inside one binary. An earlier survey found no embeddable store with an atomic conditional put.

**Layout.** One file per object, named by the SHA-256 of its key, with the key in a trailer and a sorted index in memory.
Keys as paths would have made `a` and `a/b` collide and let a key leave the directory. A put costs two syncs, of the file
and of the directory. The other layouts were reasoned about, not built:

- A new file name for each version lets readers skip the lock, but a delete then depends on the order in which two unlinks
  reach the disk; the wrong order resurrects an old manifest.
- A shared log would need one sync per put, and compaction. The store is never on the path of a call.

A reader waits for the key's lock while the directory is synced. Without that, a node could read a claim that a power loss
then undoes. For the same reason the directory is synced at start-up, and a failed sync fails every later request. The
entity tag is a hash of the contents, as on S3, so a manifest that repeated an earlier body would be as unsafe here as
there. The crate's tests cover a restart, not a power cut.

**GETs.** Each 512 KiB was read into a new buffer by a blocking task of its own, and zeroing those buffers was over a third of
the store's profile in a failover. Ranges of 128 KiB or more are now mapped. For a failover's 1.2 GB the store used 2.6 s of CPU
before (one run, 20 dedicated cores) and 1.7 s after (median of nine, an idle 32-core machine), PUTs included.

**Several machines.** Options were sharding in the node's S3 client, redirects, and forwarding between servers. The first
puts code for a stand-in into the product. A redirect changes the signed `Host` header. Forwarding leaves the request
intact, so the key's shard checks the signature; it costs a second hop for most bytes, and a listing asks every shard.

**Rate limits** answer 503 `SlowDown` instead of queueing, because that is what a client of S3 must survive.
