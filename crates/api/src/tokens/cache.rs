//! One node's copy of the valid tokens, which every request consults.
//!
//! Each thread remembers the text of the tokens that it has verified, so that a request needs no SHA-256 hash and
//! writes to no memory that threads share. See journal/token-checks.md.

use std::cell::RefCell;
use std::collections::HashMap;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use parking_lot::RwLock;
use pindb_executor::Environment;
use pindb_runtime::{CallError, ErrorCode};
use tokio::sync::SetOnce;

use super::{Permissions, Scope, StoredToken, TokenHash, TokenManifest, compute_hash};
use crate::Secret;

const CONFIGURED_TOKEN_NAME: &str = "security.admin_token";
const EXPIRY_MESSAGE: &str = "the token has expired";
const SLOT_COUNT: usize = 256;
/// Cluster time can step forward during a sleep.
const MAX_EXPIRY_CHECK_INTERVAL_MS: u64 = 60_000;

thread_local! {
    static VERIFIED_TOKENS: RefCell<Vec<Option<VerifiedToken>>> = RefCell::new(vec![None; SLOT_COUNT]);
}

#[derive(Clone)]
struct VerifiedToken {
    cache_id: u64,
    text: Box<str>,
    grant: Arc<Grant>,
}

struct LoadedToken {
    name: String,
    permissions: Permissions,
    revocation: SetOnce<()>,
}

impl LoadedToken {
    fn new(name: String, permissions: Permissions) -> Arc<Self> {
        Arc::new(Self { name, permissions, revocation: SetOnce::new() })
    }
}

/// The permissions of a verified token. Each thread has its own `Arc<Grant>`, and thus its own reference count.
pub(crate) struct Grant(Arc<LoadedToken>);

impl Deref for Grant {
    type Target = Permissions;

    fn deref(&self) -> &Permissions {
        &self.0.permissions
    }
}

impl Grant {
    pub fn get_token_name(&self) -> &str {
        &self.0.name
    }

    /// Returns the reason once the token has expired or was revoked.
    pub async fn wait_until_invalid(self: Arc<Self>, environment: Arc<dyn Environment>) -> &'static str {
        let wait_for_expiry = async {
            let Some(expiry_time_ms) = self.expiry_time_ms else { return std::future::pending().await };
            while let remaining_ms @ 1.. = expiry_time_ms.saturating_sub(environment.get_wall_time_ms()) {
                tokio::time::sleep(Duration::from_millis(remaining_ms.min(MAX_EXPIRY_CHECK_INTERVAL_MS)))
                    .await;
            }
        };
        tokio::select! {
            biased;
            () = wait_for_expiry => EXPIRY_MESSAGE,
            _ = self.0.revocation.wait() => "the token was revoked",
        }
    }
}

#[derive(Default)]
struct LoadedManifest {
    version: u64,
    tokens: HashMap<TokenHash, Arc<LoadedToken>>,
}

pub struct TokenCache {
    /// Separates the entries of `VERIFIED_TOKENS` if a process has several nodes.
    id: u64,
    configured_token: Option<(TokenHash, Arc<LoadedToken>)>,
    manifest: RwLock<LoadedManifest>,
}

impl TokenCache {
    pub fn new(admin_token: &Secret) -> Self {
        let permissions = Permissions { scopes: vec![Scope::Admin], ..Permissions::default() };
        let text = admin_token.expose();
        Self {
            id: rand::random(),
            configured_token: (!text.is_empty())
                .then(|| (compute_hash(text), LoadedToken::new(CONFIGURED_TOKEN_NAME.into(), permissions))),
            manifest: RwLock::default(),
        }
    }

    pub(crate) fn verify_token(
        &self,
        text: &str,
        environment: &dyn Environment,
    ) -> Result<Arc<Grant>, CallError> {
        let message = match self.find_grant(text) {
            Some(grant) if !grant.has_expired(environment) => return Ok(grant),
            Some(_) => EXPIRY_MESSAGE,
            None => "the token is unknown or revoked",
        };
        Err(CallError::not_applied(ErrorCode::Unauthorized, message))
    }

    /// Texts are compared in constant time, so the duration does not tell how much of `text` is correct.
    fn find_grant(&self, text: &str) -> Option<Arc<Grant>> {
        let suffix = u64::from_le_bytes(*text.as_bytes().last_chunk()?);
        let slot_index = (suffix.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - SLOT_COUNT.ilog2())) as usize;
        VERIFIED_TOKENS.with_borrow_mut(|slots| {
            if let Some(verified) = &slots[slot_index]
                && verified.cache_id == self.id
                && verify_slices_are_equal(verified.text.as_bytes(), text.as_bytes()).is_ok()
                && !verified.grant.0.revocation.initialized()
            {
                return Some(verified.grant.clone());
            }
            let grant = Arc::new(Grant(self.find_token(&compute_hash(text))?));
            slots[slot_index] =
                Some(VerifiedToken { cache_id: self.id, text: text.into(), grant: grant.clone() });
            Some(grant)
        })
    }

    fn find_token(&self, hash: &TokenHash) -> Option<Arc<LoadedToken>> {
        match &self.configured_token {
            Some((configured_hash, token)) if configured_hash == hash => Some(token.clone()),
            _ => self.manifest.read().tokens.get(hash).cloned(),
        }
    }

    pub(crate) fn apply_manifest(&self, TokenManifest { version, tokens }: TokenManifest) {
        let mut loaded = self.manifest.write();
        if loaded.version > version {
            return;
        }
        let mut previous_tokens = std::mem::take(&mut loaded.tokens);
        // A token's name and permissions never change.
        let tokens = tokens.into_iter().map(|(name, StoredToken { hash, permissions })| {
            (hash, previous_tokens.remove(&hash).unwrap_or_else(|| LoadedToken::new(name, permissions)))
        });
        *loaded = LoadedManifest { version, tokens: tokens.collect() };
        for token in previous_tokens.into_values() {
            _ = token.revocation.set(());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_manifest(version: u64, texts: &[String]) -> TokenManifest {
        let create_entry = |text: &String| {
            (text.clone(), StoredToken { hash: compute_hash(text), permissions: Permissions::default() })
        };
        TokenManifest { version, tokens: texts.iter().map(create_entry).collect() }
    }

    #[test]
    fn a_verified_token_is_valid_only_with_its_text_in_its_cache_until_revocation() {
        // The texts have one suffix, and therefore one slot.
        let texts = ["first", "other", "wrong"].map(|prefix| format!("{prefix}-same-suffix"));
        let [cache, other_cache] = [(); 2].map(|()| TokenCache::new(&Secret::default()));
        let find_name = |index: usize| Some(cache.find_grant(&texts[index])?.get_token_name().to_owned());
        cache.apply_manifest(create_manifest(1, &texts[..2]));
        for index in [0, 0, 1, 1, 0] {
            assert_eq!(find_name(index).as_ref(), Some(&texts[index]));
            assert_eq!(find_name(2), None);
            assert!(other_cache.find_grant(&texts[index]).is_none());
        }
        cache.apply_manifest(create_manifest(2, &texts[..2]));
        cache.apply_manifest(create_manifest(3, &texts[1..2]));
        cache.apply_manifest(create_manifest(2, &texts[..2]));
        assert_eq!([find_name(0), find_name(1)], [None, Some(texts[1].clone())]);
    }
}
