//! Sets and deletes the application's secrets.

use std::collections::BTreeMap;

use pindb_runtime::{Application, CallError, ErrorCode};

use super::compatibility::hash_classes;
use super::{Deployment, DeploymentManifest, Deployments, reject_request, try_update_manifest};
use crate::stored_settings::select_bucket_secret;

const MAX_SECRET_COUNT: usize = 256;
const MAX_SECRET_BYTES: usize = 16 << 10;

type Secrets = BTreeMap<String, String>;

impl Deployments {
    /// With `force`, the current deployment need not load with the value.
    pub async fn set_secret(&self, name: &str, value: &str, force: bool) -> Result<(), CallError> {
        if !name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_') {
            return Err(reject_request("a secret's name can have only letters, digits and '_'"));
        }
        let encrypted = select_bucket_secret(&self.archive, &self.security).await?.encrypt_text(name, value);
        self.change_secrets(force, |secrets| {
            secrets.insert(name.into(), encrypted.clone());
            if name.len() + value.len() > MAX_SECRET_BYTES || secrets.len() > MAX_SECRET_COUNT {
                let message =
                    format!("the limit is {MAX_SECRET_COUNT} secrets of {MAX_SECRET_BYTES} bytes each");
                return Err(CallError::not_applied(ErrorCode::TooLarge, message));
            }
            Ok(())
        })
        .await
    }

    /// With `force`, the current deployment need not load without the secret.
    pub async fn delete_secret(&self, name: &str, force: bool) -> Result<(), CallError> {
        let create_error =
            || CallError::not_applied(ErrorCode::NotFound, format!("no secret is named {name:?}"));
        self.change_secrets(force, |secrets| secrets.remove(name).map(drop).ok_or_else(create_error)).await
    }

    async fn change_secrets(
        &self,
        force: bool,
        change: impl Fn(&mut Secrets) -> Result<(), CallError>,
    ) -> Result<(), CallError> {
        loop {
            let manifest = self.read_manifest().await?;
            let mut changed = manifest.clone();
            change(&mut changed.secrets)?;
            if !force {
                self.check_secret_change(&manifest, &changed).await?;
            }
            // A rotation may have encrypted the other secrets again, which changes neither the version nor the names.
            let apply_change = |current: &mut DeploymentManifest| {
                _ = change(&mut current.secrets);
                current.has_lost_secrets = false;
            };
            if try_update_manifest(&self.archive, manifest.version, apply_change).await? {
                return Ok(());
            }
        }
    }

    /// Fails unless the bundle of `deployment` has its deployed classes and migrations with the secrets of `manifest`.
    fn check_loaded_migrations(
        manifest: &DeploymentManifest,
        deployment: &Deployment,
        application: &dyn Application,
    ) -> Result<(), CallError> {
        let Some(history) = &manifest.migration_history else { return Ok(()) };
        let classes = hash_classes(application);
        let is_changed = |(class, count): &(&String, &usize)| {
            classes.get(*class).map(Vec::as_slice) != history.get_hashes(class).get(..**count)
        };
        let Some((class, _)) = deployment.classes.iter().find(is_changed) else { return Ok(()) };
        let message =
            format!("the class {class} would be missing, or have other migrations than were deployed");
        Err(CallError::not_applied(ErrorCode::IncompatibleDeployment, message))
    }

    /// Fails if the application loads, or has its deployed migrations, only before the change. One that is broken
    /// already may need several changes.
    async fn check_secret_change(
        &self,
        before: &DeploymentManifest,
        after: &DeploymentManifest,
    ) -> Result<(), CallError> {
        for deployment in before.list_running_deployments().filter(|_| !self.is_native) {
            let bundle_json = self.fetch_bundle(before, deployment).await?;
            let check_load = async |manifest: &DeploymentManifest| {
                let application = self.load_bundle(bundle_json.clone(), manifest).await?;
                Ok::<_, CallError>(Self::check_loaded_migrations(manifest, deployment, &*application))
            };
            let error = match check_load(after).await {
                Err(error) if check_load(before).await.is_ok() => error,
                Ok(Err(error)) if matches!(check_load(before).await, Ok(Ok(()))) => error,
                _ => continue,
            };
            let message = format!(
                "the change is refused, because deployment {} needs the secrets as they are; first deploy code \
                 that works with the change: {}",
                deployment.id, error.message
            );
            return Err(CallError { message, ..error });
        }
        Ok(())
    }
}
