//! The holder of directory leases against replies in orders that random runs rarely reach.

use std::time::Duration;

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

/// Answers the read `action` with a page of `children`.
fn answer_read(
    holder: &mut LeaseHolder,
    action: LeaseAction,
    children: Vec<(String, LeasedChild)>,
) {
    let LeaseAction::Read(read) = &action else { panic!("{action:?} is no read") };
    let directory = Entry::new(VersionId(read.directory.0), EntryKind::Directory, UnixTime(0));
    let page =
        LeasedPage { directory, link: None, children, next: None, capability: Default::default() };
    // A write that ends at the time of a request counts as overlapping it.
    let now = NOW + Duration::from_nanos(1);
    let sent = holder.start_request(now, action);
    holder.handle_reply(now, &sent, build_reply(Vec::new(), Some(page)));
}

fn find_request(holder: &mut LeaseHolder, path: &str) -> Option<LeaseAction> {
    match holder.find_child(NOW, &path.parse().unwrap()) {
        Err(Miss::Request(action)) => Some(action),
        _ => None,
    }
}

/// Returns a holder whose root directory has entries of `kind` with the names and nodes 10 to 39.
fn create_holder_with_children(kind: &EntryKind) -> (LeaseHolder, Vec<(String, LeasedChild)>) {
    let mut holder = LeaseHolder::new(LeaseHolderId(1), ClusterParameters::default().chunk_size);
    let build_child = |id| LeasedChild::Entry(Entry::new(VersionId(id), kind.clone(), UnixTime(0)));
    let children = Vec::from_iter((10..40).map(|id| (id.to_string(), build_child(id))));
    let action = find_request(&mut holder, "10").unwrap();
    answer_read(&mut holder, action, children.clone());
    (holder, children)
}

#[test]
fn subdirectories_are_prefetched_only_in_a_walk_without_gaps_and_pauses() {
    // Returns the number of requests that the walk waits for, and that of the others.
    let count_requests = |names: Vec<u64>, pause_ms| {
        let (mut holder, mut counts) =
            (create_holder_with_children(&EntryKind::Directory).0, (0, 0));
        for name in names {
            let Some(action) = find_request(&mut holder, &format!("{name}/file")) else { continue };
            let prefetches = holder.list_prefetches(NOW + Duration::from_millis(pause_ms), &action);
            counts = (counts.0 + 1, counts.1 + prefetches.len());
            for action in [action].into_iter().chain(prefetches) {
                answer_read(&mut holder, action, Vec::new());
            }
        }
        counts
    };
    assert_eq!(count_requests((10..40).collect(), 0), (5, 25));
    assert_eq!(count_requests((10..40).collect(), 101), (30, 0));
    assert_eq!(count_requests((10..40).step_by(2).collect(), 0), (15, 0));
}

#[test]
fn one_read_restores_the_names_that_overlapping_writes_have_left_unknown() {
    let (mut holder, children) = create_holder_with_children(&EntryKind::File);
    let start_write = |id| {
        let (path, condition) = (VolumePath::from_node(NodeId(id)), Condition::Always);
        let mutation = Mutation::SetAttributes { path, condition, attributes: Default::default() };
        (id, holder.start_write(&[mutation]).unwrap())
    };
    for (id, write) in Vec::from_iter((20..30).map(start_write)) {
        finish_commit(&mut holder, write, id);
    }
    let action = find_request(&mut holder, "20").unwrap();
    let LeaseAction::Read(read) = &action else { panic!("{action:?} is no read") };
    let page = children.into_iter().filter(|(name, _)| *name > read.start_after);
    let page = page.take(read.limit as usize).collect();
    answer_read(&mut holder, action, page);
    for name in (10..40).map(|id| id.to_string()) {
        assert!(matches!(holder.find_child(NOW, &name.parse().unwrap()), Ok(Some(_))), "{name}");
    }
}
