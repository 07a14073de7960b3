//! Measures the generator itself, against a server in this process that does no work.

use std::rc::Rc;
use std::time::Duration;

use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use pindb_bench::client_target::{ClientSession, ClientTarget, EntityAddress};
use pindb_bench::generator::{Pace, Sample, Schedule, Stream, run_on_thread, run_streams};
use pindb_bench::{format_table, read_process_cpu_seconds};
use pindb_client::{ClientConfig, Idempotency};
use tokio::net::{TcpListener, TcpStream};

const DURATION: Duration = Duration::from_secs(2);

async fn serve_connections(listener: TcpListener) -> anyhow::Result<()> {
    loop {
        let stream = listener.accept().await?.0.into_std()?;
        stream.set_nodelay(true)?;
        let service = service_fn(async |request: http::Request<Incoming>| {
            let body = request.collect().await?.to_bytes();
            // A call alone has no class in its body.
            let call_count = String::from_utf8_lossy(&body).matches(r#"{"class":"#).count().max(1);
            let lines = (0..call_count)
                .map(|index| format!("{{\"index\":{index},\"result\":null,\"sequence\":1}}\n"));
            Ok::<_, hyper::Error>(http::Response::new(String::from_iter(lines)))
        });
        tokio::spawn(run_on_thread(async move || {
            let stream = TokioIo::new(TcpStream::from_std(stream)?);
            auto::Builder::new(TokioExecutor::new())
                .serve_connection(stream, service)
                .await
                .map_err(anyhow::Error::from_boxed)
        }));
    }
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://{}", listener.local_addr()?);
    tokio::spawn(serve_connections(listener));
    let mut rows = Vec::new();
    let rates = [300.0, 3_000.0, 50_000.0, 100_000.0];
    for (rate_per_second, is_busy_polling) in
        rates.map(|rate| (rate, false)).into_iter().chain([(300.0, true), (3_000.0, true)])
    {
        let config = ClientConfig { use_direct_routing: false, ..ClientConfig::new([&url], "unused") };
        let (target, entity) = (ClientTarget::new(config, None), EntityAddress::new("Flight", "MF1"));
        let send_call = move |session: Rc<ClientSession>| {
            let entity = entity.clone();
            async move {
                session
                    .call(&entity, "holdSeat", (1, "hold", "passenger"), Idempotency::GeneratedKey)
                    .await
                    .map(|()| Sample::Elapsed)
            }
        };
        let stream = Stream::new(
            "",
            Pace::Open { rate_per_second },
            move || target.connect(target.config.timeout),
            send_call,
        );
        let read_cpu_seconds = || read_process_cpu_seconds(std::process::id()).unwrap_or(f64::NAN);
        let initial_cpu_seconds = read_cpu_seconds();
        let schedule =
            Schedule { is_busy_polling, ..Schedule::new(Duration::ZERO, DURATION / 4, DURATION, DURATION) };
        let report = run_streams(vec![stream], schedule).await?.remove(0);
        let cpu_us = (read_cpu_seconds() - initial_cpu_seconds) * 1e6
            / (1.25 * report.latency.count_successes() as f64);
        let mut row = vec![
            format!("{:.0}", report.goodput_per_second),
            is_busy_polling.to_string(),
            format!("{cpu_us:.0}"),
        ];
        for latencies in [&report.generator_lag, &report.latency] {
            row.extend(
                [0.5, 0.99].map(|quantile| {
                    format!("{:.3}", latencies.get_quantile_ms(quantile).unwrap_or(f64::NAN))
                }),
            );
        }
        rows.push(row);
    }
    println!(
        "{}",
        format_table(
            &["calls/s", "busy poll", "CPU µs, both ends", "lag p50", "lag p99", "p50 ms", "p99 ms"],
            rows
        )
    );
    Ok(())
}
