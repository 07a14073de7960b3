//! Secret strings, and the values derived from the cluster secret.

use std::fmt;

use aws_lc_rs::aead::{AES_256_GCM, Aad, NONCE_LEN, Nonce, RandomizedNonceKey};
use aws_lc_rs::hmac;
use serde::{Deserialize, Serialize};

/// A string that `Debug` does not print.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Secret(String);

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("<secret>")
    }
}

impl Secret {
    /// Returns 256 random bits in hexadecimal.
    pub fn generate() -> Self {
        Self(hex::encode(rand::random::<[u8; 32]>()))
    }

    pub fn expose(&self) -> &str {
        &self.0
    }

    /// A value that identifies the secret and can be published.
    pub fn compute_fingerprint(&self) -> String {
        hex::encode(self.derive_key("pindb fingerprint, version 1"))
    }

    /// Returns the nonce and the AES-256-GCM ciphertext in hexadecimal. `name` is authenticated with them.
    pub fn encrypt_text(&self, name: &str, text: &str) -> String {
        let mut buffer = text.as_bytes().to_vec();
        let nonce = self.create_cipher().seal_in_place_append_tag(Aad::from(name), &mut buffer);
        hex::encode([&nonce.expect("the text is below AES-GCM's size limit").as_ref()[..], &buffer].concat())
    }

    pub fn decrypt_text(&self, name: &str, encrypted: &str) -> Option<String> {
        let mut buffer = hex::decode(encrypted).ok()?;
        let (nonce, ciphertext) = buffer.split_first_chunk_mut::<NONCE_LEN>()?;
        let nonce = Nonce::assume_unique_for_key(*nonce);
        let text = self.create_cipher().open_in_place(nonce, Aad::from(name), ciphertext).ok()?;
        String::from_utf8(text.to_vec()).ok()
    }

    fn create_cipher(&self) -> RandomizedNonceKey {
        let key = self.derive_key("pindb application secrets, version 1");
        RandomizedNonceKey::new(&AES_256_GCM, key.as_ref()).expect("a SHA-256 tag is an AES-256 key")
    }

    fn derive_key(&self, purpose: &str) -> hmac::Tag {
        hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, self.0.as_bytes()), purpose.as_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decryption_needs_the_same_secret_and_name() {
        let secret = Secret::generate();
        let encrypted = secret.encrypt_text("API_KEY", "value");
        assert_eq!(secret.decrypt_text("API_KEY", &encrypted).unwrap(), "value");
        assert_eq!(secret.decrypt_text("OTHER_KEY", &encrypted), None);
        assert_eq!(Secret::generate().decrypt_text("API_KEY", &encrypted), None);
    }
}
