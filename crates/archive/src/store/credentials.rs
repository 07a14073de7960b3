//! The sources of the object store's credentials.

mod retaining_provider;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use serde::{Deserialize, Serialize};

pub(super) use self::retaining_provider::RetainingProvider;
use crate::error::{ArchiveError, Result};

/// Every source but `Static` gives temporary credentials, which the client renews before they expire.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum CredentialSource {
    /// The keys in the configuration.
    Static,
    /// The role of an EC2 instance, from its metadata service.
    Instance,
    /// The role of an ECS task, or an EKS Pod Identity.
    Container,
    /// A role that is assumed with an OpenID Connect token, such as that of a Kubernetes service account.
    WebIdentity,
}

fn read_variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

impl CredentialSource {
    /// Passes this source's environment variables to `builder`. A missing one is an error, because the client would
    /// fall back to the instance metadata service.
    pub(super) fn apply_variables(self, mut builder: AmazonS3Builder) -> Result<AmazonS3Builder> {
        const TASK_URI: &str = "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI";
        let (required_names, optional_names): (&[&str], &[&str]) = match self {
            Self::Static | Self::Instance => (&[], &[]),
            Self::Container if read_variable(TASK_URI).is_some() => (&[TASK_URI], &[]),
            Self::Container => {
                (&["AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"], &[])
            }
            Self::WebIdentity => (
                &["AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ROLE_ARN"],
                &["AWS_ROLE_SESSION_NAME", "AWS_ENDPOINT_URL_STS"],
            ),
        };
        for name in required_names.iter().chain(optional_names) {
            if let Some(value) = read_variable(name) {
                let key: AmazonS3ConfigKey = name.to_ascii_lowercase().parse()?;
                builder = builder.with_config(key, value);
            } else if required_names.contains(name) {
                return Err(ArchiveError::Invalid(format!(
                    "the source in object_store.credentials needs the environment variable {name}"
                )));
            }
        }
        Ok(match read_variable("AWS_EC2_METADATA_SERVICE_ENDPOINT") {
            Some(endpoint) => builder.with_metadata_endpoint(endpoint.trim_end_matches('/')),
            None => builder,
        })
    }
}
