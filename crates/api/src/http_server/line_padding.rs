//! Makes a proxy forward the lines that it has buffered, so that they need not wait for later ones.

use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use futures::StreamExt;

/// Most batches end sooner, and so get no padding.
const PADDING_DELAY: Duration = Duration::from_millis(100);
/// Four of nginx's default buffers. It obeys `X-Accel-Buffering` but removes it, so a second nginx buffers.
const PADDING_BYTES: usize = 16 << 10;
static PADDING_LINE: [u8; PADDING_BYTES] = {
    let mut line = [b' '; PADDING_BYTES];
    line[PADDING_BYTES - 1] = b'\n';
    line
};

/// Adds a line of spaces after each chunk of `body` that nothing follows within `PADDING_DELAY`. Each chunk has whole lines.
pub(super) fn pad_after_lines(body: Body) -> Body {
    let initial_state = (body.into_data_stream(), false);
    Body::from_stream(futures::stream::unfold(initial_state, async |(mut chunks, needs_padding)| {
        let result = match needs_padding {
            true => tokio::time::timeout(PADDING_DELAY, chunks.next()).await,
            false => Ok(chunks.next().await),
        };
        Some(match result {
            Ok(chunk) => (chunk?, (chunks, true)),
            Err(_) => (Ok(Bytes::from_static(&PADDING_LINE)), (chunks, false)),
        })
    }))
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn one_padding_line_follows_exactly_the_lines_before_a_long_delay() {
        for seed in 0..30 {
            let mut random = StdRng::seed_from_u64(seed);
            let delays_ms = [(); 20].map(|()| [0, 99, 101, 5000][random.random_range(0..4)]);
            let lines = futures::stream::iter(delays_ms).then(async |delay_ms| {
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                Ok::<_, axum::Error>(format!("{delay_ms}\n"))
            });
            let mut expected = Vec::new();
            for (index, delay_ms) in delays_ms.into_iter().enumerate() {
                expected.extend(PADDING_LINE.iter().filter(|_| index > 0 && delay_ms > 100));
                expected.extend(format!("{delay_ms}\n").bytes());
            }
            let output = axum::body::to_bytes(pad_after_lines(Body::from_stream(lines)), usize::MAX).await;
            assert!(output.unwrap() == expected, "seed {seed}");
        }
    }
}
