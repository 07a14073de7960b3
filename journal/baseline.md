# The baseline

The tag `baseline` is commit `7b5d03d38860`: the first on which `pindb dev` serves the example, `pindb bench` holds seats
at 3,000/s on one flight, and `tests/main_job.rs` finds every acknowledged hold after the owner and two relays are
destroyed. The write path had not been profiled end to end.

## Figures

Release build, one otherwise idle 32-core AMD EPYC virtual machine, nine nodes 10 ms apart, three runs each.

`pindb bench --local --duration 15` (30,000 entities in the full size mix):

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Floor p99 | 12.34 ms | 13.09 ms | 12.41 ms |
| Hot hold p50 / p99 / p99.9 | 12.17 / 17.66 / 22.67 | 12.23 / 16.86 / 24.89 | 12.18 / 17.04 / 23.68 |
| Cold hold p50 / p99 / p99.9 | 12.08 / 14.35 / 19.98 | 12.11 / 13.81 / 18.73 | 12.05 / 13.97 / 20.83 |
| Cold read p99 | 1.86 ms | 1.64 ms | 1.90 ms |
| Server CPU per write | 1,281 µs | 1,264 µs | 1,291 µs |
| Owner's memory | 1,379 MiB | 1,412 MiB | 1,286 MiB |
| Verified writes, violations | 66,161, 0 | 66,060, 0 | 65,921, 0 |

`pindb bench saturation --local --entities 100 --max-size-kb 0 --warmup 1 --duration 5`:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Writes/s on one flight | 10,242 | 10,468 | 11,601 |
| Server CPU per write | 503 µs | 498 µs | 444 µs |

## How it was built

The traits between the layers (`CommitLog`, `PartitionHost`, `PartitionSource`, `Network`, `Environment`) were written
first, and each crate was then built and tested against them alone. The failover test passed on its first run. The first
end-to-end run did find three faults at the seams: deeply nested arguments overflowed the JavaScript stack instead of
getting a 400, a deployment with a broken migration was accepted, and a write with a read-only token got 422, not 403.

A wrong guess: we expected the sum of the parts' costs, about 100 µs per write, and measured five times that.
