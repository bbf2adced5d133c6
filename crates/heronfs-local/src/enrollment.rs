//! Gives the peers of a local cluster their own certificates.

use std::thread;
use std::time::{Duration, Instant};

use crate::{LocalCluster, LocalError};

const JOIN_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl LocalCluster {
    /// Enrolls the peers at `indexes` under the names `peer-INDEX`. A running peer hands over its index
    /// roles, and keeps the fleet credential until its next start. The index must be founded.
    pub fn enroll_peers(
        &self,
        indexes: &[usize],
        certificate_lifetime: Duration,
    ) -> Result<(), LocalError> {
        if indexes.is_empty() {
            return Ok(());
        }
        let token = self.run_setup_command(&[
            "credential",
            "token",
            &format!("--uses={}", indexes.len()),
            &format!("--certificate-lifetime={}", certificate_lifetime.as_secs()),
        ])?;
        for &index in indexes {
            let mut command = self.build_client_command();
            command.env("HERONFS_TOKEN", &token);
            command.env("HERONFS_DATA_DIR", self.peers()[index].data_directory());
            command.envs(self.get_zone(index).map(|zone| ("HERONFS_ZONE", zone)));
            self.run_command(command, &["enroll", &format!("--name=peer-{index}")])?;
        }
        Ok(())
    }

    /// Returns the peers that are not enrolled, except for `index_peer_count` that include the seeds.
    pub fn list_unenrolled_peers(&self, index_peer_count: usize) -> Vec<usize> {
        let peers = self.peers().iter().enumerate();
        let selected = peers
            .filter(|(_, peer)| !peer.is_enrolled() && !self.seeds().contains(&peer.address()));
        let skipped_count = index_peer_count.saturating_sub(self.seeds().len());
        selected.skip(skipped_count).map(|(index, _)| index).collect()
    }

    /// Waits until every peer answers, and none that is enrolled has an index role.
    pub fn wait_for_roles(&self) -> Result<(), LocalError> {
        let deadline = Instant::now() + JOIN_TIMEOUT;
        let enrolled_count = self.peers().iter().filter(|peer| peer.is_enrolled()).count();
        let has_roles = |output: String| {
            output.contains(&format!("\"peer_count\":{},", self.peers().len()))
                && output.matches("\"role\":\"storage\"").count() == enrolled_count
        };
        while !has_roles(self.run_setup_command(&["peers", "--json"])?) {
            if Instant::now() > deadline {
                let cause =
                    format!("they have not all joined as storage peers in {JOIN_TIMEOUT:?}");
                return Err(LocalError::Process {
                    process: "the enrolled peers".to_owned(),
                    cause,
                });
            }
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Enrolls and restarts the peers that are not index peers, if the options ask for that.
    pub(crate) fn migrate_peers(&self) -> Result<(), LocalError> {
        let Some(lifetime) = self.options().certificate_lifetime else { return Ok(()) };
        let indexes = self.list_unenrolled_peers(self.options().index_peer_count);
        self.enroll_peers(&indexes, lifetime)?;
        self.wait_for_roles()?;
        self.kill_peers(&indexes);
        self.restart_peers(&indexes)?;
        self.wait_for_roles()
    }
}
