//! Bearer tokens and their permissions. The bucket holds only each token's SHA-256 hash.

use std::collections::BTreeMap;
use std::sync::Arc;

use aws_lc_rs::digest::{SHA256, digest};
use pindb_archive::Archive;
use pindb_executor::Environment;
use pindb_protocol::EntityKey;
use pindb_runtime::{CallError, ErrorCode};
use serde::{Deserialize, Serialize};

pub(crate) use self::cache::Grant;
pub use self::cache::TokenCache;
use crate::Secret;
use crate::node::Node;
use crate::shared_manifest::SharedManifest;

mod cache;

const MAX_TOKEN_COUNT: usize = 10_000;
const MAX_TOKEN_NAME_BYTES: usize = 128;
const MAX_METHOD_LIST_BYTES: usize = 4096;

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

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Permissions {
    pub scopes: Vec<Scope>,
    /// Restricts the token to one class.
    pub class: Option<String>,
    /// Restricts the token to the entities whose names start with this text.
    pub name_prefix: Option<String>,
    /// Restricts the `call` scope to these methods. A WebSocket counts as the method `fetch`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub methods: Option<Vec<String>>,
    /// The Unix time from which the token is invalid.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expiry_time_ms: Option<u64>,
}

impl Permissions {
    pub(crate) fn has_scope(&self, required: Scope) -> bool {
        let grants_required = |&scope| {
            scope == required || scope == Scope::Admin || (scope, required) == (Scope::Sql, Scope::SqlRead)
        };
        self.scopes.iter().any(grants_required)
    }

    /// A token that can only call may be public, so its errors omit the application's stack trace.
    pub(crate) fn hides_stack(&self) -> bool {
        self.scopes.iter().all(|scope| *scope == Scope::Call)
    }

    pub(crate) fn require_scope(&self, required: Scope) -> Result<(), CallError> {
        if self.has_scope(required) {
            return Ok(());
        }
        let message = format!("the token does not have the scope {}", serde_json::json!(required));
        Err(CallError::not_applied(ErrorCode::Forbidden, message))
    }

    pub(crate) fn require_method(&self, method: &str) -> Result<(), CallError> {
        self.require_scope(Scope::Call)?;
        if self.methods.as_ref().is_none_or(|methods| methods.iter().any(|allowed| allowed == method)) {
            return Ok(());
        }
        Err(CallError::not_applied(
            ErrorCode::Forbidden,
            format!("the token does not allow the method {method:?}"),
        ))
    }

    pub(crate) fn has_expired(&self, environment: &dyn Environment) -> bool {
        self.expiry_time_ms.is_some_and(|expiry_time_ms| environment.get_wall_time_ms() >= expiry_time_ms)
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
        } else if self.methods.is_some()
            && (!self.has_scope(Scope::Call) || self.has_scope(Scope::Sql) || self.has_scope(Scope::Deploy))
        {
            Some("a token with methods needs the scope \"call\", and can have no other but \"sql-read\"")
        } else if self
            .methods
            .as_ref()
            .is_some_and(|methods| methods.is_empty() || methods.contains(&String::new()))
        {
            Some("methods must list at least one name, and no empty name")
        } else {
            None
        }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct TokenManifest {
    pub version: u64,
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

pub(crate) async fn list_tokens(node: &Arc<Node>) -> Result<BTreeMap<String, Permissions>, CallError> {
    let manifest: TokenManifest = SharedManifest::Tokens.read_body(&node.archive).await?;
    SharedManifest::Tokens.propagate_if_unpublished(node, manifest.version).await?;
    Ok(manifest.tokens.into_iter().map(|(name, token)| (name, token.permissions)).collect())
}

pub async fn create_token(
    archive: &Archive,
    name: &str,
    permissions: &Permissions,
) -> Result<String, CallError> {
    let token = format!("pindb_{}", Secret::generate().expose());
    let insert_token = |manifest: &mut TokenManifest| {
        manifest.tokens.retain(|_, token| !token.permissions.has_expired(archive.get_environment()));
        let problem = if let Some(problem) = permissions.find_problem() {
            problem.into()
        } else if permissions.has_expired(archive.get_environment()) {
            "expiry_time_ms must be a Unix time in milliseconds that lies in the future".into()
        } else if permissions.methods.iter().flatten().map(String::len).sum::<usize>() > MAX_METHOD_LIST_BYTES
        {
            format!("the names in methods can have at most {MAX_METHOD_LIST_BYTES} bytes in total")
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_manifest_of_protocol_version_1_is_written_back_unchanged() {
        let permissions = r#"{"scopes":["call"],"class":"Flight","name_prefix":null}"#;
        let hash = "0f".repeat(32);
        let text =
            format!(r#"{{"version":1,"tokens":{{"a":{{"hash":"{hash}","permissions":{permissions}}}}}}}"#);
        let manifest: TokenManifest = serde_json::from_str(&text).unwrap();
        assert_eq!(serde_json::to_string(&manifest).unwrap(), text);
    }
}
