//! Bearer tokens and their permissions. The bucket holds only each token's SHA-256 hash.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use arc_swap::ArcSwap;
use aws_lc_rs::digest::{SHA256, digest};
use pindb_archive::Archive;
use pindb_protocol::EntityKey;
use pindb_runtime::{CallError, ErrorCode};
use serde::{Deserialize, Serialize};

use crate::Secret;
use crate::shared_manifest::SharedManifest;

const MAX_TOKEN_COUNT: usize = 10_000;
const MAX_TOKEN_NAME_BYTES: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Scope {
    /// Calls and WebSockets.
    Call,
    /// Read-only SQL, listing, inspection and export.
    SqlRead,
    /// `SqlRead`, and SQL that writes, import, restore, fork and deletion.
    Sql,
    /// Deployments, secrets, migrations and application logs.
    Deploy,
    /// Everything.
    Admin,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Permissions {
    pub scopes: Vec<Scope>,
    /// Restricts the token to one class.
    pub class: Option<String>,
    /// Restricts the token to the entities whose names start with this text.
    pub name_prefix: Option<String>,
}

impl Permissions {
    pub(crate) fn has_scope(&self, required: Scope) -> bool {
        let grants_required = |&scope| {
            scope == required || scope == Scope::Admin || (scope, required) == (Scope::Sql, Scope::SqlRead)
        };
        self.scopes.iter().any(grants_required)
    }

    pub(crate) fn require_scope(&self, required: Scope) -> Result<(), CallError> {
        if self.has_scope(required) {
            return Ok(());
        }
        let message = format!("the token does not have the scope {}", serde_json::json!(required));
        Err(CallError::not_applied(ErrorCode::Forbidden, message))
    }

    /// Whether the token covers every name with `name_prefix` in `class`, or in all classes if that is `None`.
    pub(crate) fn covers_names(&self, class: Option<&str>, name_prefix: &str) -> bool {
        (self.class.is_none() || self.class.as_deref() == class)
            && self.name_prefix.as_ref().is_none_or(|prefix| name_prefix.starts_with(prefix))
    }

    pub(crate) fn require_entity(&self, key: &EntityKey) -> Result<(), CallError> {
        if self.covers_names(Some(key.class()), key.name()) {
            return Ok(());
        }
        Err(CallError::not_applied(
            ErrorCode::Forbidden,
            format!("the token does not cover the entity {key}"),
        ))
    }

    fn find_problem(&self) -> Option<&'static str> {
        if self.scopes.is_empty() {
            Some("a token needs at least one scope")
        } else if self.has_scope(Scope::Deploy) && (self.class.is_some() || self.name_prefix.is_some()) {
            Some(
                "the scopes \"deploy\" and \"admin\" reach every entity, so they cannot have a class or name_prefix",
            )
        } else {
            None
        }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct TokenManifest {
    version: u64,
    /// Keyed by the token's name.
    tokens: BTreeMap<String, StoredToken>,
}

#[derive(Clone, Serialize, Deserialize)]
struct StoredToken {
    #[serde(with = "hex")]
    hash: TokenHash,
    permissions: Permissions,
}

type TokenHash = [u8; 32];

fn compute_hash(token: &str) -> TokenHash {
    digest(&SHA256, token.as_bytes()).as_ref().try_into().expect("a SHA-256 digest has 32 bytes")
}

/// One node's copy of the valid tokens.
pub struct TokenCache {
    configured_token: Option<(TokenHash, Arc<Permissions>)>,
    /// The manifest's version and its tokens.
    stored_tokens: ArcSwap<(u64, HashMap<TokenHash, Arc<Permissions>>)>,
}

impl TokenCache {
    pub fn new(admin_token: &Secret) -> Self {
        let permissions =
            Arc::new(Permissions { scopes: vec![Scope::Admin], class: None, name_prefix: None });
        let token = admin_token.expose();
        Self {
            configured_token: (!token.is_empty()).then(|| (compute_hash(token), permissions)),
            stored_tokens: ArcSwap::default(),
        }
    }

    /// Compares hashes, so the time taken reveals nothing about a valid token.
    pub fn get_permissions(&self, token: &str) -> Option<Arc<Permissions>> {
        let hash = compute_hash(token);
        match &self.configured_token {
            Some((configured_hash, permissions)) if *configured_hash == hash => Some(permissions.clone()),
            _ => self.stored_tokens.load().1.get(&hash).cloned(),
        }
    }

    pub async fn load_current(&self, archive: &Archive) -> Result<u64, CallError> {
        let TokenManifest { version, tokens } = SharedManifest::Tokens.read_body(archive).await?;
        let tokens = tokens.into_values().map(|token| (token.hash, Arc::new(token.permissions))).collect();
        let loaded = Arc::new((version, tokens));
        self.stored_tokens.rcu(|current| if current.0 > version { current.clone() } else { loaded.clone() });
        Ok(version)
    }
}

pub(crate) async fn list_tokens(archive: &Archive) -> Result<BTreeMap<String, Permissions>, CallError> {
    let manifest: TokenManifest = SharedManifest::Tokens.read_body(archive).await?;
    Ok(manifest.tokens.into_iter().map(|(name, token)| (name, token.permissions)).collect())
}

pub async fn create_token(
    archive: &Archive,
    name: &str,
    permissions: &Permissions,
) -> Result<String, CallError> {
    let token = format!("pindb_{}", Secret::generate().expose());
    let insert_token = |manifest: &mut TokenManifest| {
        let problem = if let Some(problem) = permissions.find_problem() {
            problem.into()
        } else if name.len() > MAX_TOKEN_NAME_BYTES {
            format!("a token name can have at most {MAX_TOKEN_NAME_BYTES} bytes")
        } else if manifest.tokens.len() >= MAX_TOKEN_COUNT {
            format!("a cluster can have at most {MAX_TOKEN_COUNT} tokens")
        } else if manifest.tokens.contains_key(name) {
            format!("a token named {name:?} exists; revoke it first")
        } else {
            manifest.tokens.insert(
                name.into(),
                StoredToken { hash: compute_hash(&token), permissions: permissions.clone() },
            );
            manifest.version += 1;
            return Ok(());
        };
        Err(CallError::not_applied(ErrorCode::BadRequest, problem))
    };
    SharedManifest::Tokens.update_body(archive, insert_token).await?;
    Ok(token)
}

/// Changes no token, and returns the manifest's new version.
pub(crate) async fn advance_token_version(archive: &Archive, increment: u64) -> Result<u64, CallError> {
    let advance_version = |manifest: &mut TokenManifest| {
        manifest.version += increment;
        Ok(())
    };
    Ok(SharedManifest::Tokens.update_body(archive, advance_version).await?.version)
}

pub(crate) async fn revoke_token(archive: &Archive, name: &str) -> Result<(), CallError> {
    let remove_token = |manifest: &mut TokenManifest| {
        manifest.version += 1;
        let create_error =
            || CallError::not_applied(ErrorCode::NotFound, format!("no token is named {name:?}"));
        manifest.tokens.remove(name).map(drop).ok_or_else(create_error)
    };
    SharedManifest::Tokens.update_body(archive, remove_token).await.map(drop)
}

pub async fn revoke_all_tokens(archive: &Archive) -> Result<(), CallError> {
    let remove_tokens = |manifest: &mut TokenManifest| {
        manifest.version += 1;
        manifest.tokens.clear();
        Ok(())
    };
    SharedManifest::Tokens.update_body(archive, remove_tokens).await.map(drop)
}
