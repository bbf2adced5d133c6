//! Foundings of index groups that overlap or are interrupted.

mod support;

use std::time::Duration;

use futures::future::join_all;
use heronfs_proto::consensus::GroupRequest;
use heronfs_proto::index::{Mutation, Query, Reply};
use heronfs_proto::path::Name;
use heronfs_proto::{Contact, PeerId, VolumeId};
use heronfs_routing::Group;
use support::EmbeddedCluster;

#[tokio::test(flavor = "multi_thread")]
async fn one_of_several_concurrent_bootstraps_founds_the_cluster() {
    let cluster = EmbeddedCluster::start_peers().await;
    let run_bootstrap = async |index: usize| {
        let genesis_path = cluster.directory.path().join(format!("genesis{index}"));
        cluster.create_client().bootstrap(&genesis_path, 3).await.unwrap()
    };
    let results = join_all((0..4).map(run_bootstrap)).await;
    assert_eq!(results.iter().filter(|is_new| **is_new).count(), 1, "{results:?}");
    cluster.create_client().create_volume(&"data".parse().unwrap()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn volume_that_is_created_again_never_has_the_numbers_of_its_predecessor() {
    let cluster = EmbeddedCluster::start().await;
    let (client, name) = (cluster.create_client(), "data".parse::<Name>().unwrap());
    for _ in 0..10 {
        client.mutate(&name, Mutation::SetRetention(Duration::ZERO)).await.unwrap();
    }
    client.delete_volume(&name).await.unwrap();
    let reply = client.query(Group::Root, Query::GetLastDeletedVolume(name.clone())).await;
    let Ok(Reply::DeletedVolume(Some(predecessor))) = reply else { panic!("{reply:?}") };

    // The creation is not polled while the volume is read, so it ends at the first answer.
    let mut creation = Box::pin(client.create_volume(&name));
    let reader = cluster.create_client().with_timeout(Duration::from_millis(200));
    let mut is_complete = false;
    let info = loop {
        is_complete = is_complete || futures::poll!(&mut creation).is_ready();
        if let Ok(info) = reader.get_volume_info(&name).await {
            break info;
        }
    };
    assert!(info.sequence >= predecessor.last_id, "{info:?} follows {predecessor:?}");
}

/// Registers `name` with the seeds as its founders, of which the first `reserved_count` have a
/// reservation, and adds a peer. `edit_founders` changes the recorded contacts.
async fn interrupt_creation(
    cluster: &EmbeddedCluster,
    name: &Name,
    reserved_count: usize,
    edit_founders: impl FnOnce(&mut [Contact]),
) -> VolumeId {
    let client = cluster.create_client();
    let (volume_id, mut voters) = (VolumeId::new(name.as_str(), 1), Vec::new());
    for address in &cluster.seeds {
        voters.push(client.get_peer_status(*address).await.unwrap().summary.contact);
    }
    for founder in &voters[..reserved_count] {
        client.call_group_member(*founder, GroupRequest::Reserve(volume_id)).await.unwrap();
    }
    edit_founders(&mut voters);
    let creation = Mutation::CreateVolume { name: name.clone(), volume_id, voters };
    client.mutate(Group::Root, creation).await.unwrap();
    cluster.start_peer(cluster.seeds.len(), &cluster.seeds).await;
    volume_id
}

async fn assert_retirement_completes_creation(edit_founders: impl FnOnce(&mut [Contact])) {
    let cluster = EmbeddedCluster::start().await;
    let (client, name) = (cluster.create_client(), "begun".parse::<Name>().unwrap());
    let volume_id = interrupt_creation(&cluster, &name, 3, edit_founders).await;

    client.retire_peer(cluster.seeds[0], drop).await.unwrap();
    let reply = client.query(Group::Root, Query::GetVolume(name.clone())).await.unwrap();
    let is_founded = matches!(&reply, Reply::Volume(record) if record.is_founded);
    assert!(is_founded, "the creation is incomplete: {reply:?}");
    assert_eq!(client.delete_volume(&name).await.unwrap(), volume_id);
}

#[tokio::test(flavor = "multi_thread")]
async fn retirement_of_a_founder_completes_an_interrupted_creation() {
    assert_retirement_completes_creation(|_| {}).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn retirement_completes_a_creation_whose_founder_has_a_new_address() {
    assert_retirement_completes_creation(|founders| founders[2].address = founders[1].address)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the retirement does not end")]
async fn retirement_ends_although_the_other_founders_have_lost_their_reservations() {
    let mut cluster = EmbeddedCluster::start().await;
    // Of 3 founders, an ordinary recovery would count the two without a log.
    cluster.seeds.push(cluster.start_peer(3, &cluster.seeds).await);
    interrupt_creation(&cluster, &"begun".parse().unwrap(), 1, |_| {}).await;
    let client = cluster.create_client().with_timeout(Duration::from_secs(5));
    let retirement = client.retire_peer(cluster.seeds[0], drop);
    let result = tokio::time::timeout(Duration::from_secs(20), retirement).await;
    result.expect("the retirement does not end").unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn deletion_keeps_an_interrupted_creation_whose_founders_are_silent() {
    let cluster = EmbeddedCluster::start().await;
    let (client, name) = (cluster.create_client(), "used".parse::<Name>().unwrap());
    let volume_id = register_volume_without_voters(&cluster, &name).await;
    client.with_timeout(Duration::from_secs(2)).delete_volume(&name).await.unwrap_err();
    let reply = client.query(Group::Root, Query::GetVolume(name)).await.unwrap();
    assert!(matches!(&reply, Reply::Volume(record) if record.volume_id == volume_id), "{reply:?}");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the name stays taken")]
async fn volume_whose_index_is_lost_can_be_deleted() {
    let cluster = EmbeddedCluster::start().await;
    let (client, name) = (cluster.create_client(), "lost".parse::<Name>().unwrap());
    let volume_id = register_volume_without_voters(&cluster, &name).await;
    client.mutate(Group::Root, Mutation::MarkVolumeFounded { name: name.clone() }).await.unwrap();
    let deletion = client.with_timeout(Duration::from_secs(3)).delete_volume(&name).await;
    assert_eq!(deletion.expect("the name stays taken"), volume_id);
}

/// Returns the ID of a volume whose founders do not exist.
async fn register_volume_without_voters(cluster: &EmbeddedCluster, name: &Name) -> VolumeId {
    let build_founder = |number| Contact { peer_id: PeerId(number), address: cluster.seeds[0] };
    let voters = Vec::from_iter((1..=3).map(build_founder));
    let volume_id = VolumeId::new(name.as_str(), 1);
    let creation = Mutation::CreateVolume { name: name.clone(), volume_id, voters };
    cluster.create_client().mutate(Group::Root, creation).await.unwrap();
    volume_id
}
