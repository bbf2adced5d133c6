//! Tokens and enrolled machines.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfs_namespace::Genesis;
use heronfs_proto::enrollment::*;
use heronfs_proto::index::*;
use heronfs_proto::{FeatureLevel, MAX_MACHINE_COUNT, MachineName, MachineSet, PeerId, Role};

use crate::fixture::*;
use crate::generations::start_generation;

const TOKEN: TokenId = TokenId(1);
const VALIDITY: Duration = Duration::from_secs(3600);

fn build_token(token_id: TokenId, use_count: u32) -> EnrollmentMutation {
    let terms = MachineTerms::default();
    EnrollmentMutation::CreateToken { token_id, use_count, validity: VALIDITY, terms }
}

fn build_enrollment(key: u128, name: &str) -> EnrollmentMutation {
    let profile = MachineProfile { name: name.to_owned(), ..MachineProfile::default() };
    EnrollmentMutation::Enroll { token_id: TOKEN, peer_id: PeerId(key), profile }
}

/// Applies `mutation` with the role that it needs.
fn apply_change(
    group: &mut Group,
    mutation: EnrollmentMutation,
) -> Result<EnrollmentReply, String> {
    let is_enrollment = matches!(mutation, EnrollmentMutation::Enroll { .. });
    group.identity = build_identity(if is_enrollment { Role::Peer } else { Role::Admin }, "caller");
    match group.apply_mutation(Mutation::Enrollment(mutation)) {
        Ok(Outcome::Enrollment(reply)) => Ok(reply),
        other => Err(other.unwrap_err().to_string()),
    }
}

/// Returns the name of the machine, with its serial.
fn enroll_machine(group: &mut Group, key: u128, name: &str) -> Result<String, String> {
    let EnrollmentReply::Machine(record) = apply_change(group, build_enrollment(key, name))? else {
        panic!("expected a machine");
    };
    Ok(record.unwrap().claims.get_name().to_string())
}

fn run_query(group: &mut Group, query: EnrollmentQuery) -> EnrollmentReply {
    group.identity = build_identity(Role::Admin, "admin");
    match group.run_query(Query::Enrollment(query)) {
        Ok(Reply::Enrollment(reply)) => reply,
        other => panic!("expected a reply, got {other:?}"),
    }
}

fn create_root(use_count: u32) -> Group {
    let mut group = Group::from_genesis(&Genesis::Root);
    apply_change(&mut group, build_token(TOKEN, use_count)).unwrap();
    group
}

#[test]
fn only_a_new_machine_spends_a_use() {
    let group = &mut create_root(2);
    assert_eq!(enroll_machine(group, 1, "a").unwrap(), "a#1");
    assert_eq!(enroll_machine(group, 1, "renamed").unwrap(), "a#1");
    assert!(enroll_machine(group, 2, "a").unwrap_err().contains("a#1 has this name"));
    assert!(enroll_machine(group, 2, "b#1").is_err());
    assert_eq!(enroll_machine(group, 2, "b").unwrap(), "b#2");
    assert!(enroll_machine(group, 3, "c").unwrap_err().contains("used up"));
    assert_eq!(enroll_machine(group, 2, "b").unwrap(), "b#2");
    assert_eq!(run_query(group, EnrollmentQuery::GetToken(TOKEN)), EnrollmentReply::Token(None));
}

#[test]
fn expired_or_cancelled_token_enrolls_nothing() {
    let (expired, cancelled) = (&mut create_root(9), &mut create_root(9));
    expired.now = expired.now.add_duration(VALIDITY);
    apply_change(cancelled, EnrollmentMutation::CancelToken(TOKEN)).unwrap();
    for group in [expired, cancelled] {
        assert!(
            enroll_machine(group, 1, "a").unwrap_err().contains("expired, used up or cancelled")
        );
        // An issuer proposes a log entry for each request whose token this query returns.
        let reply = run_query(group, EnrollmentQuery::GetToken(TOKEN));
        assert_eq!(reply, EnrollmentReply::Token(None));
        apply_change(group, build_token(TokenId(2), 1)).unwrap();
        let query = EnrollmentQuery::ListTokens { start_after: None, limit: 9 };
        let EnrollmentReply::Tokens(page) = run_query(group, query) else { panic!() };
        assert_eq!(Vec::from_iter(page.items.iter().map(|it| it.token_id)), [TokenId(2)]);
    }
}

#[test]
fn revocation_frees_the_name_but_neither_the_key_nor_the_serial() {
    let group = &mut create_root(9);
    enroll_machine(group, 1, "a").unwrap();
    apply_change(group, EnrollmentMutation::RevokeMachine { serial: 1 }).unwrap();
    let reply = apply_change(group, build_enrollment(1, "other")).unwrap();
    assert!(matches!(reply, EnrollmentReply::Machine(Some(record)) if record.revoked.is_some()));
    assert_eq!(enroll_machine(group, 2, "a").unwrap(), "a#2");
    for (name, expected_key) in [("a", Some(2)), ("a#1", Some(1)), ("b#1", None), ("a#3", None)] {
        let reply = run_query(group, EnrollmentQuery::FindMachine(name.to_owned()));
        let EnrollmentReply::Machine(record) = reply else { panic!() };
        assert_eq!(record.map(|record| record.peer_id.0), expected_key, "{name}");
    }
    apply_change(group, EnrollmentMutation::RevokeMachine { serial: 3 }).unwrap();
    assert_eq!(enroll_machine(group, 3, "b").unwrap(), "b#4");
}

/// Enrolls a machine for each of `keys`, and returns their serials.
fn enroll_machines(group: &mut Group, keys: std::ops::Range<u128>) -> Vec<u32> {
    let names = keys.map(|key| enroll_machine(group, key, &format!("ws{key}")).unwrap());
    names.map(|name| MachineName::parse(&name).unwrap().serial).collect()
}

#[test]
fn states_that_continue_one_disk_image_issue_distinct_serials() {
    for image_machine_count in [0, 3] {
        let mut serials = Vec::new();
        for (generation, member_id) in [(1, 1), (2, 0x5eed_1234_5678), (2, 0xfeed_8765_4321)] {
            let group = &mut create_root(99);
            start_generation(group, 1, 1);
            enroll_machines(group, 0..image_machine_count);
            start_generation(group, generation, member_id);
            serials.extend(enroll_machines(group, 10..20));
        }
        assert_eq!(BTreeSet::from_iter(&serials).len(), 30, "{serials:?}");
    }
}

#[test]
fn serials_wrap_around_and_skip_those_in_use() {
    let group = &mut create_root(99);
    assert_eq!(enroll_machines(group, 0..2), [1, 2]);
    let last_serial = MAX_MACHINE_COUNT - 1;
    // The nonce of a generation is its proposer's ID XOR the time.
    start_generation(group, 1, u64::from(last_serial - 1) ^ group.now.0 as u64);
    assert_eq!(enroll_machines(group, 2..5), [last_serial, 0, 3]);
}

#[test]
fn forced_recovery_cancels_the_tokens_and_keeps_the_machines() {
    let group = &mut create_root(9);
    let name = enroll_machine(group, 1, "a").unwrap();
    group.start_epoch(7, &[0]);
    assert!(enroll_machine(group, 2, "b").unwrap_err().contains("cancelled"));
    assert_eq!(enroll_machine(group, 1, "a").unwrap(), name);
    apply_change(group, build_token(TOKEN, 1)).unwrap();
    group.start_epoch(7, &[0]);
    enroll_machine(group, 2, "b").expect("a repeated command cancels nothing");
}

#[test]
fn more_machines_are_revoked_and_listed_than_names_can_be() {
    let machine_count = 2 * MAX_REVOCATIONS as u32 + 100;
    let group = &mut create_root(machine_count);
    let serials = Vec::from_iter(1..=machine_count);
    for batch in serials.chunks(MAX_BATCH_LENGTH) {
        let enroll: fn(u32) -> _ = |it| build_enrollment(it.into(), &it.to_string());
        let revoke = |serial| EnrollmentMutation::RevokeMachine { serial };
        for (role, build_mutation) in [(Role::Peer, enroll), (Role::Admin, revoke)] {
            group.identity = build_identity(role, "caller");
            let mutations = batch.iter().map(|it| Mutation::Enrollment(build_mutation(*it)));
            assert!(group.apply_batch(mutations.collect()).iter().all(Result::is_ok));
        }
    }
    let expected = EnrollmentReply::RevokedMachines(MachineSet::from_iter(1..=machine_count));
    assert_eq!(run_query(group, EnrollmentQuery::ListRevokedMachines), expected);
    let (mut listed, mut start_after) = (Vec::new(), None);
    while listed.is_empty() || start_after.is_some() {
        let query = EnrollmentQuery::ListMachines { start_after, limit: 1000 };
        let EnrollmentReply::Machines(page) = run_query(group, query) else { panic!() };
        listed.extend(page.items.iter().map(|record| record.claims.serial));
        start_after = page.next;
    }
    assert_eq!(listed, serials);
}

#[test]
fn machines_and_users_neither_read_nor_change_the_records() {
    let group = &mut create_root(9);
    let mutations = [
        (build_enrollment(1, "a"), Role::Peer),
        (build_token(TokenId(2), 1), Role::Admin),
        (EnrollmentMutation::CancelToken(TokenId(2)), Role::Admin),
        (EnrollmentMutation::RevokeMachine { serial: 1 }, Role::Admin),
    ];
    for (role, name) in
        [(Role::Peer, "a#1"), (Role::User, "user"), (Role::Peer, "peer"), (Role::Admin, "admin")]
    {
        group.identity = build_identity(role, name);
        for (mutation, permitted_role) in mutations.clone() {
            let mutation = Mutation::Enrollment(mutation);
            let (request_id, mutations) = (group.create_request_id(), vec![mutation.clone()]);
            let level =
                FeatureLevel::get_required_by(&IndexRequest::Mutate { request_id, mutations });
            assert_eq!(level, FeatureLevel::LEVEL_3);
            let is_permitted = role == permitted_role && name != "a#1";
            assert_eq!(group.apply_mutation(mutation).is_ok(), is_permitted, "{name}");
        }
        let is_answered = |query| group.run_query(Query::Enrollment(query)).is_ok();
        assert_eq!(
            is_answered(EnrollmentQuery::GetToken(TOKEN)),
            ["peer", "admin"].contains(&name)
        );
        let list_tokens = EnrollmentQuery::ListTokens { start_after: None, limit: 1 };
        assert_eq!(is_answered(list_tokens), name == "admin");
    }
    assert!(apply_change(&mut Group::create_volume(), build_token(TOKEN, 1)).is_err());
}

#[test]
fn revocation_of_release_0_2_fails_for_the_name_of_a_machine_that_stays_enrolled() {
    let group = &mut create_root(1);
    enroll_machine(group, 1, "a").unwrap();
    group.identity = build_identity(Role::Admin, "admin");
    let build_revocation = |ignores_machine| Mutation::Revoke { name: "a".into(), ignores_machine };
    let error = group.apply_mutation(build_revocation(false)).unwrap_err();
    assert!(error.to_string().contains("upgrade heronfs"), "{error}");
    group.apply_mutation(build_revocation(true)).unwrap();
    apply_change(group, EnrollmentMutation::RevokeMachine { serial: 1 }).unwrap();
    group.apply_mutation(build_revocation(false)).unwrap();
}
