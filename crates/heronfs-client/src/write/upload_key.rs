//! The decision whether an upload is encrypted, and its key.

use std::sync::Arc;

use heronfs_proto::FeatureLevel;
use heronfs_proto::index::BlobKey;
use tokio::sync::SetOnce;

use crate::encryption::generate_key;
use crate::{Client, Error, Result};

/// The key of one blob, or `None` below feature level 3. It is chosen once, and clones share it.
#[derive(Clone, Default)]
pub(super) struct UploadKey(Arc<SetOnce<Option<BlobKey>>>);

impl UploadKey {
    /// Returns the choice, if it was made.
    pub fn get_key(&self) -> Option<Option<BlobKey>> {
        self.0.get().cloned()
    }

    pub async fn wait_for_key(self) -> Option<BlobKey> {
        self.0.wait().await.clone()
    }

    /// Like [`Self::get_key`], but first chooses a key if `client` already knows that it needs one.
    pub fn try_choose_key(&self, client: &Client) -> Result<Option<Option<BlobKey>>> {
        if can_encrypt(client) {
            self.choose_key(client)?;
        }
        Ok(self.get_key())
    }

    /// Call this after the allocation of the blob, whose reply has the feature level. So an outage
    /// of the root index never causes a plaintext upload.
    pub fn choose_key(&self, client: &Client) -> Result<()> {
        if !self.0.initialized() {
            let key = can_encrypt(client).then(generate_key).transpose();
            // A concurrent choice takes precedence.
            let _ =
                self.0.set(key.map_err(|cause| Error::from_io("cannot generate a key", cause))?);
        }
        Ok(())
    }
}

fn can_encrypt(client: &Client) -> bool {
    client.network().get_feature_level() >= FeatureLevel::LEVEL_3
}
