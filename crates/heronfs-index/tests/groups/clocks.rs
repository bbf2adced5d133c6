//! The time of commands, and what expires, with wrong clocks and during outages.

use std::time::Duration;

use heronfs_proto::FeatureLevel;
use heronfs_proto::index::*;
use rand::RngExt;

use crate::cluster::{Cluster, milliseconds, seconds};
use crate::operations::{build_mkdir, build_stat, parse_path};

const LEVELS: [FeatureLevel; 2] = [FeatureLevel::MAX, FeatureLevel::LEVEL_2];
const HOUR_SECONDS: i64 = 3600;
const YEAR_SECONDS: i64 = 365 * 24 * HOUR_SECONDS;

impl Cluster {
    fn with_level(seed: u64, peer_count: usize, feature_level: FeatureLevel) -> Self {
        let mut cluster = Self::with_group(seed, peer_count);
        cluster.feature_level = feature_level;
        cluster.wall_clock_offset = seconds(50 * YEAR_SECONDS as u64);
        cluster.run_for(seconds(4));
        cluster
    }

    /// Replaces a file under `retention`, and returns a request for its retained version.
    fn retain_version_for(&mut self, retention: Duration) -> IndexRequest {
        self.apply_mutation(Mutation::SetRetention(retention)).unwrap();
        let version = Some(self.create_file("file").version);
        self.create_file("file");
        IndexRequest::from_query(Query::Stat { path: parse_path("file"), version })
    }

    /// Repeats `attempt` on the leader while the group is unavailable.
    fn retry_on_leader<T>(
        &mut self,
        mut attempt: impl FnMut(&mut Self, usize) -> Result<T, IndexError>,
    ) -> Result<T, IndexError> {
        use IndexError::{NotVoter, Refused, Unavailable};
        let deadline = self.now + seconds(60);
        while self.now < deadline {
            match self.find_leader().map(|leader| attempt(self, leader)) {
                None | Some(Err(NotVoter | Refused(_) | Unavailable(_))) => {}
                Some(result) => return result,
            }
            self.run_for(milliseconds(200));
        }
        panic!("the group is unavailable");
    }

    fn try_mutation(&mut self, peer: usize, mutation: Mutation) -> Result<Outcome, IndexError> {
        let request = self.build_write(peer, vec![mutation])?;
        let Reply::Outcomes(mut outcomes) = self.call(peer, request).result? else { panic!() };
        outcomes.remove(0)
    }

    fn apply_mutation(&mut self, mutation: Mutation) -> Result<Outcome, IndexError> {
        self.retry_on_leader(|cluster, leader| cluster.try_mutation(leader, mutation.clone()))
    }

    fn apply_request(&mut self, request: IndexRequest) -> Result<Reply, IndexError> {
        self.retry_on_leader(|cluster, leader| cluster.call(leader, request.clone()).result)
    }

    fn create_entry(&mut self, mutation: Mutation) -> Entry {
        let Ok(Outcome::Entry(entry)) = self.apply_mutation(mutation) else { panic!("no entry") };
        entry
    }

    fn create_file(&mut self, name: &str) -> Entry {
        let (destination, (content, attributes)) = (parse_path(name).into(), Default::default());
        self.create_entry(Mutation::Commit { destination, content, attributes })
    }

    fn open_lock_session(&mut self) -> LockSessionId {
        match self.apply_mutation(Mutation::OpenLockSession) {
            Ok(Outcome::LockSession(session_id)) => session_id,
            other => panic!("expected a session, got {other:?}"),
        }
    }

    fn stop_follower_for(&mut self, duration: Duration) {
        let follower = self.list_voters()[1];
        self.power_off(follower);
        self.run_for(duration);
        self.start(follower);
    }

    fn restart_leader(&mut self) {
        let leader = self.retry_on_leader(|_, leader| Ok(leader)).unwrap();
        self.power_off(leader);
        self.run_for(seconds(5));
        self.start(leader);
    }

    fn set_leader_clock_error(&mut self, error_seconds: i64) {
        let leader = self.retry_on_leader(|_, leader| Ok(leader)).unwrap();
        self.peers.iter_mut().for_each(|peer| peer.clock_error_seconds = 0);
        self.peers[leader].clock_error_seconds = error_seconds;
    }
}

fn build_reservation(condition: Condition, id: u64) -> Mutation {
    Mutation::ReserveName { path: parse_path("name"), condition, reservation_id: ReservationId(id) }
}

fn build_renewal() -> Mutation {
    build_reservation(Condition::Reserved(ReservationId(1)), 1)
}

#[test]
fn one_wrong_clock_changes_neither_the_order_nor_the_time_of_commands() {
    for (level, peer_count) in LEVELS.into_iter().zip([3, 4]) {
        let mut cluster = Cluster::with_level(1, peer_count, level);
        let mut previous_time = UnixTime(0);
        for error_seconds in [600, -2 * HOUR_SECONDS, 10 * YEAR_SECONDS, -10 * YEAR_SECONDS] {
            cluster.set_leader_clock_error(error_seconds);
            for _ in 0..2 {
                let time = cluster.create_file("file").created;
                let error = Duration::from_nanos(time.0.abs_diff(cluster.get_wall_time().0));
                assert!(time > previous_time && error < seconds(1), "{error_seconds}: {error:?}");
                previous_time = time;
                cluster.restart_leader();
            }
        }
    }
}

#[test]
fn reading_of_a_corrected_clock_does_not_join_another_wrong_one() {
    let mut cluster = Cluster::with_level(7, 3, FeatureLevel::LEVEL_2);
    let follower = cluster.list_voters()[1];
    cluster.peers[follower].clock_error_seconds = HOUR_SECONDS;
    cluster.create_file("file");
    cluster.set_leader_clock_error(HOUR_SECONDS);
    assert!(cluster.create_file("file").created <= cluster.get_wall_time());
}

#[test]
fn step_of_all_clocks_changes_the_time_at_once_and_keeps_the_order_of_versions() {
    let mut cluster = Cluster::with_level(2, 3, FeatureLevel::LEVEL_2);
    for step in [Duration::from_hours(8), Duration::from_hours(48), Duration::ZERO] {
        let time = cluster.create_file("file").created;
        assert!(time <= cluster.get_wall_time(), "a new version is dated ahead");
        cluster.wall_clock_offset -= step;
    }
    let query = Query::ListRetiredEntries { path: parse_path("file"), start_after: None, limit: 9 };
    let Ok(Reply::RetiredEntries(mut page)) =
        cluster.apply_request(IndexRequest::from_query(query))
    else {
        panic!("expected retired entries");
    };
    page.items.sort_by_key(RetiredEntry::get_order);
    assert!(page.items.len() == 2 && page.items.is_sorted_by_key(|item| item.entry.version));
}

#[test]
fn nothing_expires_while_renewals_are_refused() {
    for level in LEVELS {
        let mut cluster = Cluster::with_level(3, 3, level);
        cluster.apply_mutation(Mutation::SetRetention(seconds(200))).unwrap();
        let version = cluster.create_file("file").version;
        cluster.create_file("file");
        let session_id = cluster.open_lock_session();
        let begin = UploadRequest::Begin { blob_count: 1, expected_bytes: 0, nonce: None };
        let Ok(Reply::Uploads { blob_ids, .. }) =
            cluster.apply_request(IndexRequest::Upload(begin))
        else {
            panic!("expected an upload");
        };
        cluster.stop_follower_for(UPLOAD_TIMEOUT + seconds(60));
        cluster.apply_request(IndexRequest::RenewLockSession(session_id)).unwrap();
        cluster.run_for(seconds(5));
        let statuses = IndexRequest::from_query(Query::GetBlobStatuses(blob_ids));
        let expected = Reply::BlobStatuses(vec![BlobStatus::Pending]);
        assert_eq!(cluster.apply_request(statuses), Ok(expected));
        let query = Query::Stat { path: parse_path("file"), version: Some(version) };
        cluster.apply_request(IndexRequest::from_query(query)).unwrap();
    }
}

#[test]
fn outages_and_steps_take_nothing_from_a_short_retention() {
    let faults: [fn(&mut Cluster); 3] = [
        |cluster| cluster.stop_follower_for(seconds(100)),
        |cluster| {
            (0..3).for_each(|peer| cluster.power_off(peer));
            cluster.run_for(seconds(100));
            cluster.restart_all(&[0, 1, 2]);
        },
        |cluster| cluster.wall_clock_offset += seconds(100),
    ];
    for apply_fault in faults {
        let mut cluster = Cluster::with_level(4, 3, FeatureLevel::LEVEL_2);
        let stat = cluster.retain_version_for(seconds(30));
        apply_fault(&mut cluster);
        cluster.create_file("other");
        cluster.run_for(seconds(10));
        cluster.apply_request(stat.clone()).unwrap();
        cluster.run_for(seconds(30));
        cluster.apply_request(stat).unwrap_err();
    }
}

#[test]
fn time_follows_the_median_of_unsynchronized_clocks_whichever_voters_answer() {
    for level in LEVELS {
        let mut cluster = Cluster::with_level(9, 5, level);
        let voters = cluster.list_voters();
        for (&peer, error_days) in voters.iter().zip([0, 2, 4, 6, 8]) {
            cluster.peers[peer].clock_error_seconds = error_days * 24 * HOUR_SECONDS;
        }
        let assert_steady_time = |cluster: &mut Cluster, error_days: u64| {
            let time = cluster.create_file("file").created;
            let median =
                cluster.get_wall_time().add_duration(Duration::from_hours(error_days * 24));
            assert!(Duration::from_nanos(time.0.abs_diff(median.0)) < seconds(1), "{time:?}");
        };
        cluster.run_for(seconds(4));
        assert_steady_time(&mut cluster, 4);
        cluster.run_for(seconds(1));
        // The first three answers to the round for this step lack the median.
        cluster.wall_clock_offset += Duration::from_hours(96);
        cluster.pause(voters[2], milliseconds(400));
        cluster.pause(voters[4], milliseconds(400));
        assert_steady_time(&mut cluster, 4);

        cluster.power_off(voters[2]);
        cluster.power_off(voters[4]);
        cluster.run_for(seconds(7));
        let message_count = cluster.message_count;
        cluster.run_for(seconds(3));
        assert!(cluster.message_count - message_count < 100, "the leader keeps reading the clocks");
        assert_steady_time(&mut cluster, 4);
    }
}

/// Two clocks of five are wrong. The leader and another right one stop after `idle_duration`.
fn check_time_without_two_right_clocks(idle_duration: Duration) {
    for (level, error_days) in LEVELS.into_iter().flat_map(|level| [(level, 3), (level, -3)]) {
        let mut cluster = Cluster::with_level(10, 5, level);
        let voters = cluster.list_voters();
        for &peer in &voters[3..] {
            cluster.peers[peer].clock_error_seconds = error_days * 24 * HOUR_SECONDS;
        }
        cluster.create_file("file");
        cluster.run_for(idle_duration);
        voters[..2].iter().for_each(|peer| cluster.power_off(*peer));
        for _ in 0..3 {
            cluster.run_for(seconds(100));
            let time = cluster.create_file("file").created;
            let error = Duration::from_nanos(time.0.abs_diff(cluster.get_wall_time().0));
            assert!(error < seconds(1), "the time is wrong by {error:?}");
        }
    }
}

#[test]
fn two_wrong_clocks_of_five_do_not_step_the_time_while_two_right_ones_are_off() {
    check_time_without_two_right_clocks(Duration::ZERO);
}

#[test]
fn two_wrong_clocks_of_five_do_not_step_the_time_of_an_idle_group() {
    check_time_without_two_right_clocks(seconds(200));
}

/// No running peer has seen the group's time, and the log is too old to support a reading.
#[test]
#[should_panic(expected = "the time is wrong")]
fn four_wrong_clocks_of_nine_do_not_step_the_time_after_a_power_cut() {
    let mut cluster = Cluster::with_level(10, 9, FeatureLevel::LEVEL_2);
    let voters = cluster.list_voters();
    for &peer in &voters[5..] {
        cluster.peers[peer].clock_error_seconds = 72 * HOUR_SECONDS;
    }
    voters.iter().for_each(|peer| cluster.power_off(*peer));
    cluster.run_for(seconds(200));
    cluster.restart_all(&voters[2..]);
    assert!(cluster.create_file("file").created <= cluster.get_wall_time(), "the time is wrong");
}

#[test]
fn owner_renews_its_name_after_an_outage_or_a_step_before_another_client_takes_it() {
    let faults: [fn(&mut Cluster); 2] = [
        |cluster| cluster.stop_follower_for(seconds(100)),
        |cluster| cluster.wall_clock_offset += seconds(100),
    ];
    for (level, apply_fault) in
        LEVELS.into_iter().flat_map(|level| faults.map(|fault| (level, fault)))
    {
        let mut cluster = Cluster::with_level(5, 3, level);
        cluster.apply_mutation(build_reservation(Condition::Absent, 1)).unwrap();
        cluster.run_for(seconds(30));
        apply_fault(&mut cluster);
        cluster.apply_mutation(build_mkdir("other")).unwrap();
        for _ in 0..15 {
            let leader = cluster.find_leader().unwrap();
            cluster.try_mutation(leader, build_reservation(Condition::Absent, 2)).unwrap_err();
            cluster.run_for(seconds(1));
        }
        cluster.apply_mutation(build_renewal()).unwrap();
        cluster.run_for(NAME_RESERVATION_TIMEOUT + seconds(1));
        cluster.apply_mutation(build_reservation(Condition::Absent, 2)).unwrap();
    }
}

#[test]
fn name_is_not_taken_behind_a_step_that_is_not_yet_applied() {
    for level in LEVELS {
        let mut cluster = Cluster::with_level(8, 3, level);
        cluster.apply_mutation(build_reservation(Condition::Absent, 1)).unwrap();
        let leader = cluster.find_leader().unwrap();
        let requests = [build_mkdir("other"), build_reservation(Condition::Absent, 2)]
            .map(|mutation| cluster.build_write(leader, vec![mutation]).unwrap());
        cluster.wall_clock_offset += seconds(100);
        for token in requests.map(|request| cluster.send_request(leader, request)) {
            cluster.wait_for_index_response(token);
        }
        cluster.apply_mutation(build_renewal()).unwrap();
    }
}

#[test]
fn session_of_a_dead_client_expires_while_the_clocks_are_behind_the_log() {
    for level in LEVELS {
        let mut cluster = Cluster::with_level(6, 3, level);
        let session_id = cluster.open_lock_session();
        cluster.run_for(seconds(5));
        cluster.wall_clock_offset -= Duration::from_hours(1);
        for _ in 0..40 {
            cluster.apply_request(build_stat("file", Consistency::Linearizable)).unwrap_err();
            cluster.run_for(seconds(1));
        }
        let renewal = cluster.apply_request(IndexRequest::RenewLockSession(session_id));
        assert_eq!(renewal, Err(IndexError::LockLost));
    }
}

/// A live client keeps a lock session and a name, and replaces a file, between random faults.
fn run_random_clock_faults(seed: u64) {
    let level = LEVELS[seed as usize % 2];
    let mut cluster = Cluster::with_level(seed, 3 + seed as usize / 2 % 3, level);
    let session_id = cluster.open_lock_session();
    cluster.apply_mutation(build_reservation(Condition::Absent, 1)).unwrap();
    let mut previous_time = cluster.create_file("file").created;
    for _ in 0..8 {
        let step_seconds = 1 << cluster.random.random_range(0..28);
        match cluster.random.random_range(0..5) {
            0 => cluster.set_leader_clock_error(step_seconds),
            1 => cluster.set_leader_clock_error(-step_seconds),
            2 => cluster.restart_leader(),
            3 => cluster.wall_clock_offset += seconds(step_seconds as u64),
            _ => {
                let outage = seconds(cluster.random.random_range(1..200));
                let peers = Vec::from_iter(2..cluster.peers.len());
                peers.iter().for_each(|peer| cluster.power_off(*peer));
                cluster.run_for(outage);
                cluster.restart_all(&peers);
            }
        }
        let time = cluster.create_file("file").created;
        assert!(time > previous_time, "seed {seed}: the versions are out of order");
        previous_time = time;
        let leader = cluster.retry_on_leader(|_, leader| Ok(leader)).unwrap();
        let takeover = cluster.try_mutation(leader, build_reservation(Condition::Absent, 2));
        assert!(takeover.is_err(), "seed {seed}: a live client lost its name");
        let renewal = cluster.apply_request(IndexRequest::RenewLockSession(session_id));
        assert!(renewal.is_ok(), "seed {seed}: a live client lost its locks");
        cluster.apply_mutation(build_renewal()).unwrap();
        cluster.wait_until_settled(cluster.peers.len());
        cluster.apply_request(IndexRequest::RenewLockSession(session_id)).unwrap();
    }
}

#[test]
fn random_clock_faults_keep_locks_names_and_the_order_of_versions() {
    crate::random_faults::get_seed_range().for_each(run_random_clock_faults);
}
