//! The holder of directory leases against replies in orders that random runs rarely reach.

use heronfs_client::sequence::{LeaseHolder, Miss, OwnWrite, SentRequest};
use heronfs_proto::index::*;
use heronfs_proto::path::VolumePath;
use heronfs_proto::{BootTime, ClusterParameters};

const NOW: BootTime = BootTime::ZERO;

fn build_path() -> VolumePath {
    "file".parse().unwrap()
}

fn build_entry(version: u64) -> Entry {
    Entry::new(VersionId(version), EntryKind::File, UnixTime(0))
}

fn build_reply(recalls: Vec<Recall>, page: Option<LeasedPage>) -> LeaseReply {
    let position = RecallPosition { session_id: 1, recall_count: recalls.len() as u64 };
    LeaseReply { position: Some(position), recalls, is_renewed: true, page: page.map(Box::new) }
}

/// Returns a read of the root directory, and a page in which its only file has `version`.
fn start_root_read(holder: &mut LeaseHolder, version: u64) -> (SentRequest, LeasedPage) {
    let read =
        DirectoryRead { directory: NodeId::ROOT, name: None, start_after: String::new(), limit: 9 };
    let page = LeasedPage {
        directory: Entry::new(VersionId::ROOT_DIRECTORY, EntryKind::Directory, UnixTime(0)),
        link: None,
        children: vec![("file".to_owned(), LeasedChild::Entry(build_entry(version)))],
        next: None,
        capability: Default::default(),
    };
    (holder.start_request(NOW, LeaseAction::Read(read)), page)
}

/// Leases the root directory, after `recalls`.
fn lease_root(holder: &mut LeaseHolder, recalls: Vec<Recall>, version: u64) {
    let (sent, page) = start_root_read(holder, version);
    holder.handle_reply(NOW, &sent, build_reply(recalls, Some(page)));
}

fn create_holder() -> LeaseHolder {
    let mut holder = LeaseHolder::new(LeaseHolderId(1), ClusterParameters::default().chunk_size);
    lease_root(&mut holder, Vec::new(), 2);
    assert_eq!(find_version(&mut holder), Ok(2));
    holder
}

fn find_version(holder: &mut LeaseHolder) -> Result<u64, Miss> {
    Ok(holder.find_entry(NOW, &build_path())?.unwrap().0.version.0)
}

fn start_commit(holder: &mut LeaseHolder) -> OwnWrite {
    let (destination, (content, attributes)) = (build_path().into(), Default::default());
    holder.start_write(&[Mutation::Commit { destination, content, attributes }]).unwrap()
}

fn finish_commit(holder: &mut LeaseHolder, write: OwnWrite, version: u64) {
    holder.finish_write(NOW, write, &[Ok(Outcome::Entry(build_entry(version)))]);
}

#[test]
fn outcome_is_cached_unless_another_own_write_of_its_name_overlaps() {
    let holder = &mut create_holder();
    let write = start_commit(holder);
    assert_eq!(find_version(holder), Err(Miss::Unleased));
    finish_commit(holder, write, 3);
    assert_eq!(find_version(holder), Ok(3));

    let (first, second) = (start_commit(holder), start_commit(holder));
    finish_commit(holder, second, 5);
    finish_commit(holder, first, 4);
    assert!(matches!(find_version(holder), Err(Miss::Request(LeaseAction::Read(_)))));
}

#[test]
fn outcome_from_before_a_recall_is_not_cached_under_the_next_lease() {
    let holder = &mut create_holder();
    let write = start_commit(holder);
    lease_root(holder, vec![Recall::Directory(NodeId::ROOT)], 4);
    finish_commit(holder, write, 3);
    assert!(matches!(find_version(holder), Err(Miss::Request(LeaseAction::Read(_)))));
}

#[test]
fn renewal_from_before_a_suspension_does_not_resume_the_session() {
    let holder = &mut create_holder();
    let earlier = holder.start_request(NOW, LeaseAction::Wait);
    holder.start_request(NOW, LeaseAction::Suspend);
    holder.handle_reply(NOW, &earlier, build_reply(Vec::new(), None));
    assert_eq!(find_version(holder), Err(Miss::Request(LeaseAction::Renew)));
    let later = holder.start_request(NOW, LeaseAction::Renew);
    holder.handle_reply(NOW, &later, build_reply(Vec::new(), None));
    assert_eq!(find_version(holder), Ok(2));
}

#[test]
fn delayed_page_of_an_ended_session_does_not_undo_an_acknowledged_recall() {
    let holder = &mut LeaseHolder::new(LeaseHolderId(1), ClusterParameters::default().chunk_size);
    let (delayed, outdated_page) = start_root_read(holder, 2);
    lease_root(holder, vec![Recall::Directory(NodeId::ROOT)], 3);
    // The next leader has no session of this holder.
    let renewal = holder.start_request(NOW, LeaseAction::Renew);
    holder.handle_reply(NOW, &renewal, LeaseReply::default());
    holder.handle_reply(NOW, &delayed, build_reply(Vec::new(), Some(outdated_page)));
    assert!(matches!(find_version(holder), Err(Miss::Request(LeaseAction::Read(_)))));
}
