//! The types that are stored although they are also messages keep their encoding.

use heronfs_fixtures::{FixtureFile, Format};
use heronfs_namespace::{Command, Genesis};
use heronfs_proto::consensus::{Configuration, GenesisRecord, LogEntry};
use heronfs_proto::index::{IndexError, MultipartUpload, Part, Reply, Usage};
use heronfs_proto::{ChunkId, ClusterParameters, GrantRemoval, SegmentId};

/// A query never enters the log, so neither it nor its reply is stored.
fn is_stored(enum_name: &str, variant_name: &str) -> bool {
    match enum_name {
        "IndexRequest" => variant_name != "Query",
        "Reply" => ["Done", "Outcomes", "Uploads"].contains(&variant_name),
        _ => true,
    }
}

#[test]
fn stored_types_match_the_encoded_fixtures() {
    for (name, format) in [("format-2", Format::EarlierStored), ("format-3", Format::Stored)] {
        let mut file = FixtureFile::open(name, format);
        file.check_type::<Command>("Command", is_stored);
        file.check_type::<Result<Reply, IndexError>>("Outcome", is_stored);
        file.check_type::<(Genesis, GenesisRecord)>("Genesis", is_stored);
        file.check_type::<(LogEntry, Configuration)>("LogEntry", is_stored);
        file.check_type::<(MultipartUpload, Part, Usage)>("Records", is_stored);
        file.check_type::<(ChunkId, SegmentId)>("ChunkId", is_stored);
        file.check_type::<ClusterParameters>("ClusterParameters", is_stored);
        file.check_type::<GrantRemoval>("GrantRemoval", is_stored);
        file.assert_compatible();
    }
}
