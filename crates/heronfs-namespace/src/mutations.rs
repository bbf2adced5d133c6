//! Dispatch of the mutations of a batch.

use heronfs_proto::codec::measure_encoded_size;
use heronfs_proto::index::{IndexError, MAX_PAGE_BYTES, Mutation, Outcome};
use heronfs_proto::{Access, Identity, Role};

use crate::ReplayRules;
use crate::access::VolumeOwners;
use crate::error::{Result, StorageError, check_limit};
use crate::state::WritableState;

const DONE: Result<Outcome> = Ok(Outcome::Done);

impl WritableState<'_> {
    /// Refuses the rest of the batch once the outcomes exceed [`MAX_PAGE_BYTES`], which bounds the
    /// reply and the work of copying versions with many blobs.
    pub fn apply_batch(
        &mut self,
        identity: &Identity,
        mutations: &[Mutation],
    ) -> Result<Vec<Result<Outcome, IndexError>>, StorageError> {
        let mut outcomes = Vec::with_capacity(mutations.len());
        let mut reply_bytes = 0;
        self.author = (self.rules >= ReplayRules::LEVEL_3).then(|| identity.name.clone());
        for mutation in mutations {
            let outcome = self.run_atomically(|state| {
                check_limit("the size of the batch's reply", reply_bytes, MAX_PAGE_BYTES as u64)?;
                state.authorize_mutation(identity, mutation)?;
                state.check_snapshots_unchanged(mutation)?;
                match mutation {
                    // A full quota must not prevent a backup.
                    Mutation::RetainExported { .. } => state.apply_mutation(identity, mutation),
                    _ => {
                        state.mutate_within_quota(|state| state.apply_mutation(identity, mutation))
                    }
                }
            })?;
            if matches!((mutation, &outcome), (Mutation::RequireLock(_), Err(_))) {
                outcomes.resize(mutations.len(), outcome);
                break;
            }
            reply_bytes += measure_encoded_size(&outcome) as u64;
            outcomes.push(outcome);
        }
        Ok(outcomes)
    }

    fn apply_mutation(&mut self, identity: &Identity, mutation: &Mutation) -> Result<Outcome> {
        let owner = identity.key_id;
        match mutation {
            Mutation::Commit { destination, content, attributes } => {
                self.commit_file(owner, destination, content, attributes).map(Outcome::Entry)
            }
            Mutation::Splice { destination, base, content, slices, attributes, reader_level } => {
                let entry = self.splice_file(owner, *base, content, slices, *reader_level)?;
                self.install_version(destination, entry, attributes).map(Outcome::Entry)
            }
            Mutation::CreateDirectory { destination, attributes } => {
                self.create_directory(destination, attributes).map(Outcome::Entry)
            }
            Mutation::SetMarker { destination, replaces_marker, attributes } => {
                self.set_marker(destination, *replaces_marker, attributes).map(Outcome::Entry)
            }
            Mutation::CreateSymlink { destination, target, attributes } => {
                self.create_symlink(destination, target, attributes).map(Outcome::Entry)
            }
            Mutation::SetAttributes { path, condition, attributes } => {
                self.set_attributes(path, *condition, attributes).map(Outcome::Entry)
            }
            Mutation::Rename { source, destination } => {
                self.rename_entry(source, destination).map(Outcome::Entry)
            }
            Mutation::Copy { source, source_version, destination, attributes, reader_level } => {
                self.copy_version(source, *source_version, destination, attributes, *reader_level)
                    .map(Outcome::Entry)
            }
            Mutation::Remove { path, condition, mode, command_id } => {
                self.remove_entry(path, *condition, *mode, *command_id)
            }
            Mutation::ReserveName { path, condition, reservation_id } => {
                self.reserve_name(path, *condition, *reservation_id).and(DONE)
            }
            Mutation::ReleaseName { path, reservation_id } => {
                self.release_name(path, *reservation_id).and(DONE)
            }
            Mutation::ReserveAllNames { directory, reservation_id } => {
                self.reserve_all_names(directory, *reservation_id).and(DONE)
            }
            Mutation::ReleaseAllNames { directory, reservation_id } => {
                self.release_all_names(directory, *reservation_id).and(DONE)
            }
            Mutation::OpenLockSession => self.open_lock_session(owner).map(Outcome::LockSession),
            Mutation::SetLock { lock_id, mode, sequence } => {
                self.set_lock(owner, *lock_id, *mode, *sequence).map(Outcome::LockSet)
            }
            &Mutation::RestoreLock { lock_id, mode, sequence, expired_session_id, version } => {
                self.check_restoration(lock_id, mode, expired_session_id, version)?;
                self.set_lock(owner, lock_id, Some(mode), sequence).map(Outcome::LockSet)
            }
            Mutation::RequireLock(lock_id) => self.require_lock(owner, *lock_id).and(DONE),
            Mutation::CreateMultipart { path, attributes } => {
                self.create_multipart(path, attributes).map(Outcome::Multipart)
            }
            Mutation::CommitPart { path, upload_id, part_number, content } => {
                self.commit_part(owner, path, *upload_id, *part_number, content).and(DONE)
            }
            Mutation::CompleteMultipart { destination, upload_id, parts, etag } => {
                self.complete_multipart(destination, *upload_id, parts, etag).map(Outcome::Entry)
            }
            Mutation::AbortMultipart { path, upload_id } => {
                self.delete_multipart(&self.get_multipart(path, *upload_id)?).and(DONE)
            }
            Mutation::Grant { user, access } => self.set_grant(user, *access, false).and(DONE),
            Mutation::GrantOwnership { user } => {
                self.set_grant(user, Access::Write, true).and(DONE)
            }
            Mutation::CreateSnapshot { directory, name } => {
                self.create_snapshot(directory, name).map(Outcome::Snapshot)
            }
            Mutation::DeleteSnapshot { directory, name } => {
                self.delete_snapshot(directory, name).and(DONE)
            }
            Mutation::SetProtection { directory, protection } => {
                self.set_protection(directory, *protection).and(DONE)
            }
            Mutation::Purge { path, start_after } => {
                self.purge_versions(path, start_after.as_ref())
            }
            Mutation::SetQuota(quota_bytes) => {
                self.header.quota_bytes = *quota_bytes;
                DONE
            }
            Mutation::SetRetention(retention) => {
                self.header.retention = *retention;
                DONE
            }
            Mutation::ReleaseSpace { bytes } => {
                self.release_space(self.header.usage.stored_bytes.saturating_sub(*bytes)).and(DONE)
            }
            Mutation::ReplaceBlob { blob_id, manifest } => {
                self.replace_blob(owner, *blob_id, manifest).and(DONE)
            }
            Mutation::RetainExported { sequence } => self.retain_exported(*sequence).and(DONE),
            Mutation::ConfirmRecovery => {
                self.confirm_recovery()?;
                DONE
            }
            Mutation::CreateVolume { name, volume_id, voters } => {
                self.create_volume(name, *volume_id, voters).map(Outcome::Volume)
            }
            Mutation::MarkVolumeFounded { name } => self.mark_volume_founded(name).and(DONE),
            Mutation::SetVolumeUsers { name, volume_id, sequence, users, owners } => {
                let owners = VolumeOwners {
                    names: owners.clone(),
                    is_set_by_owner: identity.role == Role::User,
                };
                self.set_volume_users(name, *volume_id, *sequence, users, owners).and(DONE)
            }
            Mutation::CloseVolume(volume_id) => self.close_volume(*volume_id).map(Outcome::Closed),
            Mutation::DeleteVolume { name, volume } => self.delete_volume(name, *volume).and(DONE),
            Mutation::ContinueAfter(volume) => self.continue_after(*volume).and(DONE),
            Mutation::RaiseFeatureLevel(level) => self.raise_feature_level(*level).and(DONE),
            Mutation::Enrollment(mutation) => {
                self.apply_enrollment_mutation(identity, mutation).map(Outcome::Enrollment)
            }
            Mutation::Revoke { name, ignores_machine } => {
                self.revoke_credential(name)?;
                if *ignores_machine { DONE } else { self.check_no_machine(name).and(DONE) }
            }
        }
    }
}
