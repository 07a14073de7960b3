//! Micro-benchmarks of the storage layer, without JavaScript, replication or a network.
//!
//! ```text
//! cargo run --release -p pindb-storage --example benchmark -- hot | cold | search | threads | host | large GIGABYTES
//! ```

mod capacity;
mod flight;
mod latency;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

fn main() -> anyhow::Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["hot"] => latency::measure_hot_flight(),
        ["cold"] => latency::measure_cold_flights(),
        ["search"] => latency::measure_full_text_search(),
        ["threads"] => latency::measure_threads(),
        ["host"] => capacity::measure_host(),
        ["large", gigabytes] => capacity::measure_large_database(gigabytes.parse()?),
        _ => anyhow::bail!("expected one of: hot, cold, search, threads, host, large GIGABYTES"),
    }
}
