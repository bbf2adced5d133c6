//! Members whose disks fill or stall while they lag, and the resources that they use on any peer.

use heronfs_proto::index::{Attributes, Mutation};
use heronfs_proto::path::VolumePath;

use crate::cluster::{Cluster, milliseconds, seconds};

#[test]
fn follower_whose_write_job_stalls_keeps_a_bounded_log_in_memory() {
    let mut cluster = Cluster::with_group(6, 5);
    let voters = cluster.list_voters();
    cluster.peers[voters[4]].max_job_delay = seconds(100_000);
    // These mutations are refused, so only the log grows: by 250 KB for each entry, and 50 MB in all.
    let path = vec!["x".repeat(249); 16]
        .iter()
        .fold(VolumePath::ROOT, |path, name| path.join(name).unwrap());
    let mutation =
        Mutation::CreateDirectory { destination: path.into(), attributes: Attributes::default() };
    for _ in 0..200 {
        let _ = cluster.mutate(voters[0], vec![mutation.clone(); 63]);
        cluster.read(voters[0], "a").unwrap();
        cluster.run_for(milliseconds(20));
    }
    let [leader_report, report] = [0, 4].map(|it| cluster.get_report(voters[it]).unwrap());
    assert!(leader_report.applied_index > 200);
    let entry_count = report.last_position.index - report.applied_index;
    assert!(entry_count < 150, "{entry_count} entries are in memory");
}
