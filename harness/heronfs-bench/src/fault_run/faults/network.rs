//! Partitions between peers, by nftables rules in a private network namespace.
//!
//! All connections have the source address 127.0.0.1, so a rule identifies the peer that dialed
//! by its group ID. Clients reach both sides, which lets them ask a deposed leader.

use std::process::Command;

use anyhow::{Result, ensure};
use heronfs_local::LocalCluster;

pub(crate) const FIRST_GROUP_ID: u32 = 47_000;
const TABLE: &str = "ip heronfs_history";

fn run_nft(script: &str) -> Result<()> {
    let output = Command::new("nft").arg(script).output()?;
    ensure!(output.status.success(), "nft {script:?}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

/// Stalls every connection between the peers at `indexes` and the other peers.
pub(super) fn start_partition(cluster: &LocalCluster, indexes: &[usize]) -> Result<()> {
    let others: Vec<_> =
        (0..cluster.peers().len()).filter(|peer| !indexes.contains(peer)).collect();
    let mut script = format!(
        "add table {TABLE}; add chain {TABLE} input {{ type filter hook input priority 0; }}; \
         add chain {TABLE} output {{ type filter hook output priority 0; }}; \
         add rule {TABLE} input meta mark 1 drop"
    );
    for (sources, destinations) in [(indexes, &others[..]), (&others[..], indexes)] {
        let group_ids = sources.iter().map(|index| (FIRST_GROUP_ID + *index as u32).to_string());
        let addresses =
            destinations.iter().map(|index| cluster.peers()[*index].address().ip().to_string());
        // A packet that is dropped on input is lost silently, as on a real network.
        script += &format!(
            "; add rule {TABLE} output meta skgid {{ {} }} ip daddr {{ {} }} meta mark set 1",
            Vec::from_iter(group_ids).join(","),
            Vec::from_iter(addresses).join(","),
        );
    }
    run_nft(&script)
}

pub(super) fn end_partition() -> Result<()> {
    run_nft(&format!("delete table {TABLE}"))
}
