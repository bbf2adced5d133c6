//! Revocations and the feature level, as an index peer signs them for the storage peers.
//!
//! A storage peer is trusted with neither. It passes on the signed lists that it has received, so both
//! still spread from neighbor to neighbor, and no storage peer has to ask an index peer.

use std::time::SystemTime;

use bytes::Bytes;
use heronfs_proto::codec::{decode_message, encode_message};
use heronfs_proto::{FeatureLevel, Revocations};
use serde::{Deserialize, Serialize};

use crate::chain_claims::ChainClaims;
use crate::network::Network;
use crate::revocation::RevocationList;

const SIGNATURE_CONTEXT: &str = "revocations";
/// A storage peer keeps more than one list only while index peers know different revocations.
const MAX_SIGNED_LIST_COUNT: usize = 16;

/// What an index peer signs.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Statement {
    level: FeatureLevel,
    /// [`Revocations`] in the encoding of messages, so that a later release can add a field.
    list: Bytes,
}

/// A verified [`Statement`].
#[derive(Debug)]
pub(crate) struct SignedList {
    signed_bytes: Bytes,
    signer: ChainClaims,
    level: FeatureLevel,
    list: Revocations,
}

/// Returns what `signed_lists` state together.
fn merge_lists<'a>(
    signed_lists: impl IntoIterator<Item = &'a SignedList>,
) -> (FeatureLevel, RevocationList) {
    let (mut level, merged) = (FeatureLevel::LEVEL_3, RevocationList::default());
    for signed in signed_lists {
        level = level.max(signed.level);
        merged.extend(signed.list.clone());
    }
    (level, merged)
}

impl SignedList {
    fn adds_to<'a>(&self, others: impl IntoIterator<Item = &'a Self>) -> bool {
        let (level, merged) = merge_lists(others);
        self.level > level || merged.extend(self.list.clone())
    }
}

impl Network {
    /// Returns the signed lists that this peer can send: its own, or those that it keeps.
    pub(crate) fn list_signed_revocations(&self) -> Vec<Bytes> {
        if self.identity().is_storage_peer() {
            return self.lock_signed_lists().iter().map(|it| it.signed_bytes.clone()).collect();
        }
        let (level, list) = self.get_provable_revocations();
        let list = encode_message(&list).into();
        vec![self.sign(SIGNATURE_CONTEXT, &Statement { level, list })]
    }

    /// Returns the content of [`Self::list_signed_revocations`].
    pub(crate) fn get_provable_revocations(&self) -> (FeatureLevel, Revocations) {
        if !self.identity().is_storage_peer() {
            return (self.get_feature_level().min(FeatureLevel::MAX), self.list_revocations());
        }
        let (level, merged) = merge_lists(self.lock_signed_lists().iter());
        (level, merged.list_entries())
    }

    /// Applies those of `signed_lists` that an index peer has signed, and ignores the others.
    pub fn add_signed_revocations(&self, signed_lists: &[Bytes]) {
        for signed_bytes in signed_lists.iter().take(MAX_SIGNED_LIST_COUNT) {
            if self.lock_signed_lists().iter().any(|kept| kept.signed_bytes == *signed_bytes) {
                continue;
            }
            let Some(signed) = self.verify_signed_list(signed_bytes) else {
                tracing::debug!("ignoring revocations that no valid index peer has signed");
                continue;
            };
            self.add_revocations(signed.list.clone());
            self.raise_feature_level(signed.level);
            let mut kept_lists = self.lock_signed_lists();
            if self.identity().is_storage_peer() && signed.adds_to(kept_lists.iter()) {
                kept_lists.retain(|kept| kept.adds_to([&signed]));
                kept_lists.truncate(MAX_SIGNED_LIST_COUNT - 1);
                kept_lists.insert(0, signed);
                self.notify_revocation_watchers();
            }
        }
    }

    fn verify_signed_list(&self, signed_bytes: &Bytes) -> Option<SignedList> {
        let (signer, Statement { level, list }) =
            self.verify_statement(SIGNATURE_CONTEXT, signed_bytes).ok()?;
        let list = signer.identity.is_index_peer().then(|| decode_message(&list).ok())??;
        Some(SignedList { signed_bytes: signed_bytes.clone(), signer, level, list })
    }

    /// Returns the kept lists that others still accept. An index peer with a valid credential then
    /// replaces one whose signer was revoked.
    fn lock_signed_lists(&self) -> parking_lot::MutexGuard<'_, Vec<SignedList>> {
        let mut kept_lists = self.trust_store().signed_lists.lock();
        kept_lists.retain(|SignedList { signer, .. }| {
            SystemTime::now() < signer.expires_at && !self.is_revoked(&signer.identity.name)
        });
        kept_lists
    }
}
