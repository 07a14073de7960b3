//! Forwards the body of an owner's response.

use std::time::Duration;

use futures::{Stream, StreamExt};

/// How long a failed owner's connection may deliver no data before the body ends.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

/// Ends early if `replacement` of the owner has completed and no chunk arrives for `DRAIN_TIMEOUT`. An owner exits once
/// its response is in the socket buffers, which can hold megabytes that a slow client has yet to read.
pub(super) fn forward_chunks<S: Stream + Unpin>(
    chunks: S,
    replacement: impl Future<Output = ()>,
) -> impl Stream<Item = S::Item> {
    let replacement = Box::pin(futures::future::maybe_done(replacement));
    futures::stream::unfold((chunks, replacement), |(mut chunks, mut replacement)| async move {
        let timeout = async {
            replacement.as_mut().await;
            tokio::time::sleep(DRAIN_TIMEOUT).await;
        };
        let chunk = tokio::select! {
            biased;
            chunk = chunks.next() => chunk?,
            () = timeout => return None,
        };
        Some((chunk, (chunks, replacement)))
    })
}

#[cfg(test)]
mod tests {
    use futures::{future, stream};
    use tokio::time::{Instant, sleep};

    use super::*;

    fn create_chunks(interval: Duration) -> impl Stream<Item = u32> + Unpin {
        stream::iter(0..5)
            .then(move |chunk| async move {
                sleep(interval).await;
                chunk
            })
            .boxed()
    }

    #[tokio::test(start_paused = true)]
    async fn slow_client_receives_buffered_chunks_of_a_failed_owner() {
        let chunks = forward_chunks(create_chunks(DRAIN_TIMEOUT / 2), future::ready(()));
        assert_eq!(chunks.then(|_| sleep(DRAIN_TIMEOUT * 2)).count().await, 5);
    }

    #[tokio::test(start_paused = true)]
    async fn idle_body_ends_only_after_the_owner_has_failed() {
        let (start_time, failure_delay) = (Instant::now(), DRAIN_TIMEOUT * 20);
        let chunks = create_chunks(DRAIN_TIMEOUT * 2).chain(stream::pending());
        assert_eq!(forward_chunks(chunks, sleep(failure_delay)).count().await, 5);
        assert_eq!(start_time.elapsed(), failure_delay + DRAIN_TIMEOUT);
    }
}
