//! Owners, `purge`, and the authors of changes.

use std::time::Duration;

use heronfs_namespace::Genesis;
use heronfs_proto::index::*;
use heronfs_proto::{Access, FeatureLevel, Role, VolumeId};

use crate::fixture::*;
use crate::history::list_retired_entries;
use crate::protection::build_protection;
use crate::snapshots::{build_creation, build_deletion, create_empty_files, remove_tree};

fn build_grant(user: &str, access: Access) -> Mutation {
    Mutation::Grant { user: user.into(), access }
}

#[test]
fn only_an_owner_manages_grants_snapshots_protection_and_retention() {
    let mut group = Group::create_volume();
    group.apply_batch(vec![
        build_grant("writer", Access::Write),
        Mutation::GrantOwnership { user: "owner".into() },
    ]);
    let mutations = vec![
        build_deletion("", "s"),
        build_protection("", Duration::ZERO, None),
        Mutation::SetProtection { directory: parse_path(""), protection: None },
        Mutation::SetRetention(Duration::ZERO),
        Mutation::Purge { path: parse_path(""), start_after: None },
        build_grant("reader", Access::Read),
        Mutation::GrantOwnership { user: "deputy".into() },
    ];
    group.identity = build_identity(Role::User, "writer");
    group.apply_mutation(build_creation("", "s")).unwrap();
    assert!(group.get_volume_info().grants.is_empty());
    for outcome in group.apply_batch(mutations.clone()) {
        assert_eq!(outcome.unwrap_err().get_restriction(), Some(&WriteRestriction::OwnerRequired));
    }
    for identity in [build_identity(Role::Peer, "owner"), build_identity(Role::User, "stranger")] {
        group.identity = identity;
        assert!(group.apply_batch(mutations.clone()).iter().all(Result::is_err));
    }

    group.identity = build_identity(Role::User, "owner");
    assert!(group.apply_batch(mutations.clone()).iter().all(Result::is_ok));
    assert_eq!(group.get_volume_info().owners, ["deputy", "owner"]);
    let close = Mutation::CloseVolume(group.get_volume_info().volume_id);
    let refused = vec![Mutation::SetQuota(None), close, build_grant("owner", Access::Read)];
    assert!(group.apply_batch(refused).iter().all(Result::is_err));
    group.apply_mutation(build_grant("deputy", Access::Write)).unwrap();
    group.identity = build_identity(Role::User, "deputy");
    assert!(group.apply_batch(mutations).iter().all(Result::is_err));
}

#[test]
fn owner_lists_the_users_of_its_own_volume_and_cannot_block_an_administrator() {
    let mut group = Group::from_genesis(&Genesis::Root);
    let (name, volume_id) =
        ("data".parse::<heronfs_proto::path::Name>().unwrap(), VolumeId::new("data", 7));
    group
        .apply_mutation(Mutation::CreateVolume {
            name: name.clone(),
            volume_id,
            voters: Vec::new(),
        })
        .unwrap();
    let mut set_users = |role, caller, sequence, user: &str| {
        group.identity = build_identity(role, caller);
        let (users, owners) = (vec![user.into()], vec!["owner".into()]);
        let result = group.apply_mutation(Mutation::SetVolumeUsers {
            name: name.clone(),
            volume_id,
            sequence,
            users,
            owners,
        });
        group.identity = build_identity(Role::User, user);
        (result.is_ok(), group.run_query(Query::GetVolume(name.clone())).is_ok())
    };
    assert_eq!(set_users(Role::User, "owner", 1, "a"), (false, false));
    assert_eq!(set_users(Role::Admin, "admin", 2, "b"), (true, true));
    assert_eq!(set_users(Role::User, "b", 3, "c"), (false, false));
    assert_eq!(set_users(Role::User, "owner", u64::MAX, "d"), (true, true));
    assert_eq!(set_users(Role::Admin, "admin", 4, "e"), (true, true));
    assert_eq!(set_users(Role::Admin, "admin", 3, "f"), (true, false));
}

#[test]
fn purge_discards_only_the_versions_below_its_path_in_bounded_steps() {
    let mut group = Group::create_volume();
    group.apply_mutation(Mutation::SetQuota(Some(3000))).unwrap();
    for directory in ["run.", "run"] {
        create_empty_files(&mut group, &format!("{directory}/"), 1500);
        group.put_file(&format!("{directory}/last"), 1000).unwrap();
        remove_tree(&mut group, directory);
    }
    group.advance_time(2 * MIN_FORCED_RETENTION);
    let (mut steps, mut start_after) = (Vec::new(), None);
    while steps.is_empty() || start_after.is_some() {
        let outcome =
            group.apply_mutation(Mutation::Purge { path: parse_path("run"), start_after });
        let Ok(Outcome::Purged { version_count, freed_bytes, next }) = outcome else {
            panic!("{outcome:?}")
        };
        steps.push([version_count, freed_bytes]);
        start_after = next;
    }
    assert!(steps.len() > 1);
    assert_eq!([0, 1].map(|index| steps.iter().map(|step| step[index]).sum::<u64>()), [1501, 1000]);
    assert_eq!(group.get_usage().retained_version_count, 1501);
    let query = Query::CountDiscardableBytes { limit_bytes: u64::MAX };
    assert_eq!(group.run_query(query), Ok(Reply::ByteCount(1000)));
}

#[test]
fn version_and_removal_record_their_credentials_from_level_3() {
    for level in [FeatureLevel::LEVEL_2, FeatureLevel::LEVEL_3] {
        let mut group = Group::create_volume();
        group.feature_level = level;
        for name in ["creator", "editor"] {
            group.identity = build_identity(Role::Admin, name);
            group.put_file("file", 1).unwrap();
        }
        group.identity = build_identity(Role::Admin, "remover");
        group.apply_batch(vec![
            build_rename("file", "moved"),
            build_remove("moved", RemoveMode::File),
        ]);
        let authors = list_retired_entries(&group)
            .into_iter()
            .map(|it| [it.entry.author, it.retirement.author]);
        let expected = [["creator", "editor"], ["editor", "remover"]].map(|names| {
            names.map(|name| (level == FeatureLevel::LEVEL_3).then(|| Box::from(name)))
        });
        assert_eq!(Vec::from_iter(authors), expected);
    }
}
