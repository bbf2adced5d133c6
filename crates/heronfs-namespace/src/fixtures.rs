//! The stored types keep their encodings.

use heronfs_fixtures::{FixtureFile, Format, generate_samples_at_level};
use heronfs_proto::consensus::{Configuration, GenesisRecord, LogEntry};
use heronfs_proto::enrollment::{MachineRecord, TokenRecord};
use heronfs_proto::index::{
    IndexError, IndexRequest, MultipartUpload, Part, ProtectedDirectory, RenameRecord, Reply,
    Usage, VolumeRecord,
};
use heronfs_proto::{ChunkId, ClusterParameters, FeatureLevel, GrantRemoval, SegmentId};

use crate::access::VolumeOwners;
use crate::block_references::BlockReferences;
use crate::directory_snapshots::SnapshotRecord;
use crate::directory_snapshots::preserved::{PreservedEntry, PreservedName};
use crate::locks::{LockCounters, LockRecord, SessionRecord};
use crate::migration::log;
use crate::name_reservations::NameReservation;
use crate::previous_contents::PreviousContent;
use crate::records::{
    BlobRecord, Header, HoldRecord, MultipartRecord, Node, OutcomeAge, PartRecord,
};
use crate::{Command, Genesis};

/// A query never enters the log, so neither it nor its reply is stored.
fn is_stored(enum_name: &str, variant_name: &str) -> bool {
    match enum_name {
        "IndexRequest" => variant_name != "Query",
        "Reply" => ["Done", "Outcomes", "Uploads"].contains(&variant_name),
        "StoredNodeStatus" => ["Current", "Retired"].contains(&variant_name),
        _ => true,
    }
}

fn check_records(file: &mut FixtureFile) {
    file.check_type::<Result<Reply, IndexError>>("Outcome", is_stored);
    file.check_type::<Header>("Header", is_stored);
    file.check_type::<Node>("Node", is_stored);
    file.check_type::<HoldRecord>("HoldRecord", is_stored);
    file.check_type::<BlobRecord>("BlobRecord", is_stored);
    file.check_type::<BlockReferences>("BlockReferences", is_stored);
    file.check_type::<(MultipartRecord, PartRecord)>("Multipart", is_stored);
    file.check_type::<OutcomeAge>("OutcomeAge", is_stored);
    file.check_type::<(LockCounters, LockRecord, SessionRecord)>("Locks", is_stored);
    file.check_type::<(NameReservation, PreviousContent)>("Names", is_stored);
    file.check_type::<VolumeRecord>("VolumeRecord", is_stored);
}

#[test]
fn types_of_earlier_releases_match_the_encoded_fixtures() {
    for (name, format) in [("format-2", Format::EarlierStored), ("format-3", Format::Released)] {
        let mut file = FixtureFile::open(name, format);
        file.check_type::<log::Command>("Command", is_stored);
        file.check_type::<(Genesis, GenesisRecord)>("Genesis", is_stored);
        file.check_type::<(LogEntry, Configuration)>("LogEntry", is_stored);
        file.check_type::<(MultipartUpload, Part, Usage)>("Records", is_stored);
        file.check_type::<(ChunkId, SegmentId)>("ChunkId", is_stored);
        file.check_type::<ClusterParameters>("ClusterParameters", is_stored);
        file.check_type::<GrantRemoval>("GrantRemoval", is_stored);
        check_records(&mut file);
        file.assert_compatible();
    }
}

#[test]
fn extensible_types_match_the_encoded_fixtures() {
    for level in (FeatureLevel::LEVEL_3.0..=FeatureLevel::MAX.0).map(FeatureLevel) {
        let mut file = FixtureFile::open(&format!("level-{level}"), Format::Extensible(level));
        file.check_type::<Command>("Command", is_stored);
        file.check_type::<(MachineRecord, TokenRecord)>("Enrollment", is_stored);
        file.check_type::<RenameRecord>("RenameRecord", is_stored);
        file.check_type::<(SnapshotRecord, PreservedEntry, PreservedName)>("Snapshots", is_stored);
        file.check_type::<(ProtectedDirectory, VolumeOwners)>("Protection", is_stored);
        check_records(&mut file);
        file.assert_compatible();
    }
}

/// A voter of an earlier release could not decode the log entry of such a request.
#[test]
fn request_with_a_variant_that_a_released_level_lacks_requires_a_higher_one() {
    for level in (FeatureLevel::LEVEL_2.0..FeatureLevel::MAX.0).map(FeatureLevel) {
        let file = match level {
            FeatureLevel::LEVEL_2 => FixtureFile::open("format-3", Format::Released),
            _ => FixtureFile::open(&format!("level-{level}"), Format::Extensible(level)),
        };
        let requests = generate_samples_at_level::<IndexRequest>(level);
        for request in requests.iter().filter(|it| !matches!(it, IndexRequest::Query { .. })) {
            assert_eq!(
                FeatureLevel::get_required_by(request) <= level,
                file.has_variants_of("Command", request),
                "INTRODUCED_REQUESTS is wrong at level {level} for {request:?}"
            );
        }
    }
}
