//! Keeps using temporary credentials while their renewal fails or is slow.
//!
//! The client renews them minutes before they expire, and would fail every request after a failed attempt. It does not
//! expose their expiry time, so the object store decides whether they are still valid.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use object_store::CredentialProvider;
use object_store::aws::{AwsCredential, AwsCredentialProvider};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

/// The time for which the request that starts a renewal waits for it.
const RENEWAL_WAIT_TIMEOUT: Duration = Duration::from_millis(200);
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct RetainingProvider {
    source: AwsCredentialProvider,
    latest: Arc<Mutex<Option<Arc<AwsCredential>>>>,
    /// Held during a renewal, and for `RETRY_DELAY` after a failed one.
    renewal_lock: Arc<tokio::sync::Mutex<()>>,
}

impl fmt::Debug for RetainingProvider {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("RetainingProvider").finish_non_exhaustive()
    }
}

impl RetainingProvider {
    pub fn new(source: AwsCredentialProvider) -> Self {
        Self { source, latest: Arc::default(), renewal_lock: Arc::default() }
    }

    /// The source has its own cache, so this rarely sends a request.
    async fn load_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let credential = self.source.get_credential().await?;
        Ok(self.latest.lock().insert(credential).clone())
    }
}

#[async_trait::async_trait]
impl CredentialProvider for RetainingProvider {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        if self.latest.lock().is_none() {
            return self.load_credential().await;
        }
        if let Ok(guard) = self.renewal_lock.clone().try_lock_owned() {
            let provider = self.clone();
            let mut renewal = Box::pin(async move {
                if let Err(error) = provider.load_credential().await {
                    tracing::warn!(%error, "cannot renew the object store's credentials; using the previous ones");
                    tokio::spawn(sleep(RETRY_DELAY).map(|()| drop(guard)));
                }
            });
            if (&mut renewal).now_or_never().is_none() {
                _ = timeout(RENEWAL_WAIT_TIMEOUT, tokio::spawn(renewal)).await;
            }
        }
        Ok(self.latest.lock().clone().expect("a credential is never removed"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Answers after a delay with a key id, or fails without one.
    #[derive(Debug, Default)]
    struct ScriptedSource(Mutex<(Duration, Option<&'static str>)>);

    #[async_trait::async_trait]
    impl CredentialProvider for ScriptedSource {
        type Credential = AwsCredential;

        async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
            let (delay, key_id) = *self.0.lock();
            sleep(delay).await;
            let key_id =
                key_id.ok_or(object_store::Error::Generic { store: "test", source: "injected".into() })?;
            Ok(Arc::new(AwsCredential { key_id: key_id.into(), secret_key: String::new(), token: None }))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_failed_or_slow_renewal_keeps_the_previous_credential() {
        let source = Arc::new(ScriptedSource::default());
        let provider = RetainingProvider::new(source.clone());
        assert!(provider.get_credential().await.is_err());
        for (delay_seconds, key_id, expected_key_id) in [
            (0, Some("first"), "first"),
            (0, None, "first"),
            (30, None, "first"),
            (30, Some("second"), "first"),
            (0, None, "second"),
            (0, Some("third"), "third"),
        ] {
            *source.0.lock() = (Duration::from_secs(delay_seconds), key_id);
            let credential =
                timeout(Duration::from_secs(1), provider.get_credential()).await.unwrap().unwrap();
            assert_eq!(credential.key_id, expected_key_id);
            sleep(Duration::from_secs(60)).await;
        }
    }
}
