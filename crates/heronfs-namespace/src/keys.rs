//! The key of each record. All records of a state share one table; the first byte gives the type.

use std::marker::PhantomData;

use heronfs_proto::index::{
    DeletedVolume, Entry, HoldId, IndexError, LockId, LockMode, LockSessionId, MultipartId, NodeId,
    ProtectedDirectory, RenameRecord, Reply, UnixTime, VersionId, VolumeRecord,
};
use heronfs_proto::path::{Name, VolumePath};
use heronfs_proto::{Access, BlobId, FeatureLevel, Hash, PeerId, VolumeId};

use crate::access::VolumeOwners;
use crate::block_references::BlockReferences;
use crate::children::Child;
use crate::locks::{LockCounters, LockRecord, SessionRecord};
use crate::name_reservations::NameReservation;
use crate::previous_contents::PreviousContent;
use crate::records::{
    BlobRecord, Header, HoldRecord, IndexTime, MultipartRecord, Node, OutcomeAge, PartRecord,
};
use crate::replacements::Replacement;

/// The key, or a prefix of the keys, of values of type `V`.
pub(crate) struct Key<V> {
    pub bytes: Vec<u8>,
    value_type: PhantomData<V>,
}

impl<V> Key<V> {
    pub fn from_bytes(bytes: Vec<u8>) -> Self {
        Self { bytes, value_type: PhantomData }
    }

    pub fn with_text(mut self, text: &str) -> Self {
        self.bytes.extend_from_slice(text.as_bytes());
        self
    }

    pub fn with_number(mut self, number: u64) -> Self {
        self.bytes.extend_from_slice(&number.to_be_bytes());
        self
    }

    fn with_blob(self, blob_id: BlobId) -> Self {
        self.with_number(blob_id.epoch).with_number(blob_id.sequence)
    }

    fn with_wide_number(mut self, number: u128) -> Self {
        self.bytes.extend_from_slice(&number.to_be_bytes());
        self
    }
}

/// A queue of items with the time that orders them.
pub(crate) type QueueKey<Item> = Key<(IndexTime, Item)>;

/// The tags 120 to 128 are in [`crate::directory_snapshots::keys`].
pub(crate) fn from_tag<V>(tag: u8) -> Key<V> {
    Key::from_bytes(vec![tag])
}

/// The counters, the epoch, the quota, the retention and the usage.
pub(crate) fn header() -> Key<Header> {
    from_tag(0)
}

pub(crate) fn all_children() -> Key<Child> {
    from_tag(1)
}

pub(crate) fn children(directory: VersionId) -> Key<Child> {
    all_children().with_number(directory.0)
}

/// A directory's name ends in `/`, so that a depth-first scan visits paths in S3's key order.
pub(crate) fn child(directory: VersionId, name: &str, is_directory: bool) -> Key<Child> {
    children(directory).with_text(name).with_text(if is_directory { "/" } else { "" })
}

pub(crate) fn nodes() -> Key<Node> {
    from_tag(2)
}

pub(crate) fn node(version: VersionId) -> Key<Node> {
    nodes().with_number(version.0)
}

/// Retained versions and removed directories have separate histories.
fn history(path: &VolumePath, is_directory: bool) -> Key<VersionId> {
    from_tag(if is_directory { 19 } else { 3 }).with_text(path.as_str())
}

pub(crate) fn history_at(path: &VolumePath, is_directory: bool) -> Key<VersionId> {
    history(path, is_directory).with_text("\0")
}

pub(crate) fn history_below(path: &VolumePath, is_directory: bool) -> Key<VersionId> {
    history(path, is_directory).with_text(if path.is_root() { "" } else { "/" })
}

/// Sorts the newest version first.
pub(crate) fn history_item(path: &VolumePath, entry: &Entry) -> Key<VersionId> {
    history_at(path, entry.is_directory()).with_number(!entry.version.0)
}

pub(crate) fn retention_queue() -> QueueKey<VersionId> {
    from_tag(4)
}

pub(crate) fn retention_item(retired: IndexTime, version: VersionId) -> QueueKey<VersionId> {
    retention_queue().with_number(retired.0).with_number(version.0)
}

pub(crate) fn superseded_queue() -> QueueKey<VersionId> {
    from_tag(100)
}

pub(crate) fn superseded_item(superseded: IndexTime, version: VersionId) -> QueueKey<VersionId> {
    superseded_queue().with_number(superseded.0).with_number(version.0)
}

/// The number of references to a blob from superseded versions.
pub(crate) fn superseded_references(blob_id: BlobId) -> Key<u64> {
    from_tag(101).with_blob(blob_id)
}

/// A retained version whose references count as superseded ones until the quota may discard it.
pub(crate) fn uncharged_version(version: VersionId) -> Key<()> {
    from_tag(105).with_number(version.0)
}

/// The length of the blobs that only superseded versions use.
pub(crate) fn superseded_total() -> Key<u64> {
    from_tag(103)
}

/// The number of pending uploads that `owner` has begun from level 4.
pub(crate) fn pending_count(owner: PeerId) -> Key<u64> {
    from_tag(104).with_number((owner.0 >> 64) as u64).with_number(owner.0 as u64)
}

pub(crate) fn renames() -> QueueKey<RenameRecord> {
    from_tag(102)
}

/// Sorts by the wall clock, by which clients select renames.
pub(crate) fn rename(time: UnixTime, id: u64) -> QueueKey<RenameRecord> {
    renames().with_number(time.0.abs_diff(i64::MIN)).with_number(id)
}

pub(crate) fn blobs() -> Key<BlobRecord> {
    from_tag(5)
}

pub(crate) fn blob(blob_id: BlobId) -> Key<BlobRecord> {
    blobs().with_blob(blob_id)
}

/// Returns the blob of `key`, which [`blob`] has built.
pub(crate) fn parse_blob_id(volume_id: VolumeId, key: &Key<BlobRecord>) -> BlobId {
    let number = u128::from_be_bytes(*key.bytes.last_chunk().expect("an ID follows the tag"));
    BlobId { volume_id, epoch: (number >> 64) as u64, sequence: number as u64 }
}

pub(crate) fn replacements() -> Key<Replacement> {
    from_tag(140)
}

pub(crate) fn replacement(original_id: BlobId) -> Key<Replacement> {
    replacements().with_blob(original_id)
}

/// The replaced blobs whose chunks are still kept, by the time of their replacement.
pub(crate) fn original_queue() -> QueueKey<BlobId> {
    from_tag(141)
}

pub(crate) fn original_item(replaced: IndexTime, original_id: BlobId) -> QueueKey<BlobId> {
    original_queue().with_number(replaced.0).with_blob(original_id)
}

pub(crate) fn hash_pages(blob_id: BlobId) -> Key<Vec<Hash>> {
    from_tag(6).with_blob(blob_id)
}

/// One page holds the chunk hashes of one segment.
pub(crate) fn hash_page(blob_id: BlobId, segment_index: u32) -> Key<Vec<Hash>> {
    hash_pages(blob_id).with_number(segment_index.into())
}

/// Each value is the epoch and the first sequence number of a range of blob IDs that were skipped.
pub(crate) fn skipped_blobs() -> Key<(u64, u64)> {
    from_tag(90)
}

pub(crate) fn skipped_blobs_before(end: BlobId) -> Key<(u64, u64)> {
    skipped_blobs().with_blob(end)
}

pub(crate) fn upload_queue() -> QueueKey<BlobId> {
    from_tag(7)
}

pub(crate) fn upload_item(deadline: IndexTime, blob_id: BlobId) -> QueueKey<BlobId> {
    upload_queue().with_number(deadline.0).with_blob(blob_id)
}

pub(crate) fn multiparts() -> Key<MultipartRecord> {
    from_tag(8)
}

pub(crate) fn multipart(upload_id: MultipartId) -> Key<MultipartRecord> {
    multiparts().with_number(upload_id.0)
}

pub(crate) fn parts(upload_id: MultipartId) -> Key<PartRecord> {
    from_tag(9).with_number(upload_id.0)
}

pub(crate) fn part(upload_id: MultipartId, part_number: u32) -> Key<PartRecord> {
    parts(upload_id).with_number(part_number.into())
}

pub(crate) fn multipart_queue() -> QueueKey<MultipartId> {
    from_tag(10)
}

pub(crate) fn multipart_item(deadline: IndexTime, upload_id: MultipartId) -> QueueKey<MultipartId> {
    multipart_queue().with_number(deadline.0).with_number(upload_id.0)
}

pub(crate) fn outcome(key_id: PeerId, nonce: u128) -> Key<Result<Reply, IndexError>> {
    from_tag(11).with_wide_number(key_id.0).with_wide_number(nonce)
}

pub(crate) fn outcome_queue() -> Key<OutcomeAge> {
    from_tag(12)
}

pub(crate) fn grants() -> Key<(String, Access)> {
    from_tag(13)
}

pub(crate) fn volumes() -> Key<VolumeRecord> {
    from_tag(14)
}

pub(crate) fn revocations() -> Key<String> {
    from_tag(15)
}

/// The bytes that a blob is charged in addition to its committed length.
pub(crate) fn quota_reservation(blob_id: BlobId) -> Key<u64> {
    from_tag(16).with_blob(blob_id)
}

pub(crate) fn quota_reservation_total() -> Key<u64> {
    from_tag(17)
}

/// The parent directory and the name of a [`Child::Inline`], by its current version and by the
/// first version of its node.
pub(crate) fn version_name(version: VersionId) -> Key<(VersionId, String)> {
    from_tag(18).with_number(version.0)
}

/// The parent directory and the name of a directory.
pub(crate) fn directory_name(directory: VersionId) -> Key<(VersionId, String)> {
    from_tag(20).with_number(directory.0)
}

/// Present once [`directory_name`] and [`block_references`] are complete.
pub(crate) fn derived_records_marker() -> Key<()> {
    from_tag(21)
}

pub(crate) fn holds(key_id: PeerId, version: VersionId) -> Key<HoldRecord> {
    from_tag(22).with_wide_number(key_id.0).with_number(version.0)
}

/// A version that stays readable for one client.
pub(crate) fn hold(key_id: PeerId, hold_id: HoldId) -> Key<HoldRecord> {
    holds(key_id, hold_id.version).with_number(hold_id.nonce)
}

pub(crate) fn hold_queue() -> QueueKey<(PeerId, HoldId)> {
    from_tag(23)
}

pub(crate) fn hold_item(
    deadline: IndexTime,
    key_id: PeerId,
    hold_id: HoldId,
) -> QueueKey<(PeerId, HoldId)> {
    let prefix = hold_queue().with_number(deadline.0).with_wide_number(key_id.0);
    prefix.with_number(hold_id.version.0).with_number(hold_id.nonce)
}

/// The blocks of a blob that spliced files use, for capabilities.
pub(crate) fn block_references(blob_id: BlobId) -> Key<BlockReferences> {
    from_tag(24).with_blob(blob_id)
}

/// A sequence number of the volume, and the users that had a grant at it.
pub(crate) fn volume_users(volume_id: VolumeId) -> Key<(u64, Vec<String>)> {
    from_tag(25).with_wide_number(volume_id.0)
}

/// Present in the state of a closed volume.
pub(crate) fn closure() -> Key<DeletedVolume> {
    from_tag(26)
}

pub(crate) fn deleted_volume(volume_id: VolumeId) -> Key<DeletedVolume> {
    from_tag(27).with_wide_number(volume_id.0)
}

pub(crate) fn last_deleted_volume(name: &Name) -> Key<DeletedVolume> {
    from_tag(28).with_text(name.as_str())
}

pub(crate) fn name_reservations(directory: VersionId) -> Key<NameReservation> {
    from_tag(35).with_number(directory.0)
}

pub(crate) fn name_reservation(directory: VersionId, name: &str) -> Key<NameReservation> {
    name_reservations(directory).with_text(name)
}

pub(crate) fn name_reservation_queue() -> QueueKey<(VersionId, String)> {
    from_tag(36)
}

pub(crate) fn name_reservation_item(
    renewed: IndexTime,
    directory: VersionId,
    name: &str,
) -> QueueKey<(VersionId, String)> {
    name_reservation_queue().with_number(renewed.0).with_number(directory.0).with_text(name)
}

/// The length of a blob that is only a part of an incomplete multipart upload. From feature level 2.
pub(crate) fn part_blob(blob_id: BlobId) -> Key<u64> {
    from_tag(50).with_blob(blob_id)
}

/// The sum of those lengths.
pub(crate) fn part_total() -> Key<u64> {
    from_tag(51)
}

/// The retirement time of the version whose retention ended last. From feature level 2.
pub(crate) fn discarded_until() -> Key<UnixTime> {
    from_tag(55)
}

/// From level 4, [`discarded_until`] omits the latest purges. This has it for each of their paths.
pub(crate) fn purged_trees() -> Key<Vec<(VolumePath, UnixTime)>> {
    from_tag(106)
}

/// The records of [`crate::discardable`].
pub(crate) fn discard_cursor() -> Key<Vec<u8>> {
    from_tag(60)
}

pub(crate) fn discardable_references(blob_id: BlobId) -> Key<u64> {
    from_tag(61).with_blob(blob_id)
}

pub(crate) fn discardable_total() -> Key<u64> {
    from_tag(62)
}

/// Present while a commit has discarded less than it needs.
pub(crate) fn discard_marker() -> Key<()> {
    from_tag(63)
}

/// The records of [`crate::previous_contents`].
pub(crate) fn last_change_second() -> Key<UnixTime> {
    from_tag(80)
}

pub(crate) fn previous_content(directory: VersionId, name: &str) -> Key<PreviousContent> {
    from_tag(81).with_number(directory.0).with_text(name)
}

pub(crate) fn previous_content_queue() -> Key<(UnixTime, VersionId, String)> {
    from_tag(82)
}

pub(crate) fn previous_content_items(
    second: UnixTime,
    directory: VersionId,
) -> Key<(UnixTime, VersionId, String)> {
    previous_content_queue().with_number(second.0.cast_unsigned()).with_number(directory.0)
}

pub(crate) fn feature_level() -> Key<FeatureLevel> {
    from_tag(40)
}

pub(crate) fn lock_counters() -> Key<LockCounters> {
    from_tag(41)
}

pub(crate) fn lock_session(session_id: LockSessionId) -> Key<SessionRecord> {
    from_tag(42).with_number(session_id.0)
}

/// The lock sessions, in the order of the ticks at which they expire.
pub(crate) fn lock_session_queue() -> Key<(u64, LockSessionId)> {
    from_tag(43)
}

pub(crate) fn lock_session_item(tick: u64, session_id: LockSessionId) -> Key<(u64, LockSessionId)> {
    lock_session_queue().with_number(tick).with_number(session_id.0)
}

pub(crate) fn all_node_locks() -> Key<LockRecord> {
    from_tag(44)
}

/// Returns the node of `key`, which [`node_lock`] has built.
pub(crate) fn parse_locked_node(key: &Key<LockRecord>) -> NodeId {
    NodeId(u64::from_be_bytes(*key.bytes[1..].first_chunk().expect("a node ID follows the tag")))
}

pub(crate) fn node_locks(node_id: NodeId) -> Key<LockRecord> {
    all_node_locks().with_number(node_id.0)
}

/// Sorts the strongest mode first.
pub(crate) fn node_lock(lock_id: LockId, mode: LockMode) -> Key<LockRecord> {
    let mut key = node_locks(lock_id.node_id);
    key.bytes.push(!(mode as u8));
    key.with_number(lock_id.session_id.0)
}

pub(crate) fn session_locks(session_id: LockSessionId) -> Key<(NodeId, LockMode)> {
    from_tag(45).with_number(session_id.0)
}

pub(crate) fn session_lock(lock_id: LockId) -> Key<(NodeId, LockMode)> {
    session_locks(lock_id.session_id).with_number(lock_id.node_id.0)
}

/// An exclusive lock that has expired, until its node is locked again. Nodes share 65,536 keys, which
/// bounds these records without a timeout. A collision only prevents a restoration.
pub(crate) fn expired_lock(node_id: NodeId) -> Key<LockId> {
    from_tag(46).with_number(node_id.0 % (1 << 16))
}

/// The prefix of the keys of [`crate::enrollment`].
pub(crate) fn enrollment<V>() -> Key<V> {
    from_tag(110)
}

/// It is also the prefix of the keys of the protected directories below `directory`.
pub(crate) fn protection(directory: &VolumePath) -> Key<ProtectedDirectory> {
    from_tag(130).with_text(directory.as_str()).with_text(if directory.is_root() {
        ""
    } else {
        "/"
    })
}

/// The users with a grant who are owners.
pub(crate) fn owners() -> Key<String> {
    from_tag(131)
}

/// The owners in the record of [`volume_users`], if it has or has had any.
pub(crate) fn volume_owners(volume_id: VolumeId) -> Key<VolumeOwners> {
    from_tag(132).with_wide_number(volume_id.0)
}
