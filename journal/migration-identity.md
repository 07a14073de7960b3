# The identity of a migration

An entity stored only how many migrations it had applied. After `[A, B]` became `[A, C]`, it never ran C, a unique index, and
one seat was held twice. The same count let an export of another application, or a restored state from before an edit, pass as
migrated. The options below were compared by reasoning, not by measurement.

## Deployments

| Option | Verdict |
|---|---|
| Run the edited migration as a new one | C was written for a database without B, and data migrations would run twice. |
| Compare with the current deployment only | It misses `[A, B]`, a forced rollback to `[A]`, and then `[A, C]`. |
| Hashes in the entity only | The deployment succeeds, and then every entity refuses calls. |
| Hashes in the manifest only | It misses imports, restores, Rust applications, and an entity created just after its class was found empty. |
| Both (chosen) | The manifest refuses early, and the entity's hashes catch the rest. |

The manifest keeps the latest hash at each index of each class, not a list per deployment, so trimming the history loses nothing. A
forced edit records the hashes that it replaced, and entities with those keep working. Version 0.2.0 drops the field when it writes
the manifest. The next deployment then rebuilds it by loading the stored bundles.

The entity's hashes are a third column of `_pindb_schema`, at 8 bytes per migration; a table would cost a page per entity. The
format version stays 2, because version 0.2.0 refuses any other and must serve these entities during a rolling upgrade. It names its
two columns and so ignores the third. Migrations that it applied have no hash, and match any.

Hashes ignore comments and white space, because formatters and line endings change those. Letter case counts, since it
determines the keys of a result row.

## Imports

The first inference took the longest prefix whose names were all in the file. That counted every trailing `UPDATE` or `DROP` as
applied, and a plain index as a unique one of the same name. Taking the shortest prefix instead would run a data migration twice.
So the schema must match exactly one prefix, and anything else needs a stated count.

workerd's key-value pairs are in V8's serialization format, for which pindb has no decoder, so such a file is refused. A database
in WAL mode keeps that mode after a clean close, so refusing all of them would refuse complete files. Only one without any
table is refused.

## Rollbacks

"The deployment before the current one" made a second rollback undo the first. The target is now derived from the history as a
stack of bundles, which needs no new stored field and so also works on histories of version 0.2.0.
