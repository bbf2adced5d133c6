//! The faults that a scenario can inject. None checks that the cluster can tolerate it.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfs_peer::{PeerInput, RequestToken};
use heronfs_proto::control::{PeerMessage, Request};
use heronfs_proto::{ChunkId, Identity, PeerId, Role};
use heronfs_ring::ConnectionFailure;
use rand::RngExt;

use crate::event::{LocalEvent, Timer};
use crate::host::{HostState, get_address_index};
use crate::network::Firewall;
use crate::{Backup, HostId, NetworkConditions, Simulation};

/// No call has this token, so the reply is discarded.
const DISCARDED_TOKEN: RequestToken = RequestToken(0);
/// The longest times in which the daemon notices a missing file and a read-only disk.
const FILE_CHECK_PERIOD: Duration = Duration::from_secs(300);
const DISK_CHECK_PERIOD: Duration = Duration::from_secs(60);
/// It tests a failed disk at this interval.
const FAILED_DISK_CHECK_PERIOD: Duration = Duration::from_secs(5);

impl Simulation {
    /// Ends the peer process as `SIGKILL` does: its connections close and its writes survive.
    pub fn kill_peer(&mut self, host_id: HostId) {
        let Some(core) = self.get_core(host_id) else { return };
        tracing::info!(time = ?self.now, host = host_id.0, "kill");
        let neighbors: Vec<_> = core
            .view()
            .list_contacts()
            .map(|contact| self.resolve_target(contact.into()))
            .collect();
        let closes_connections = self.hosts[host_id.0].is_on_network();
        self.end_process(host_id, closes_connections);
        for neighbor in neighbors {
            if closes_connections && self.is_reachable(host_id, neighbor) {
                self.report_failure(neighbor, self.get_contact(host_id), ConnectionFailure::Reset);
            }
        }
        self.resume_host(host_id);
    }

    /// Cuts the power of a peer's host: it goes silent and loses the writes that had no fsync.
    pub fn power_off(&mut self, host_id: HostId) {
        tracing::info!(time = ?self.now, host = host_id.0, "power off");
        self.interrupt_index_disk(host_id);
        self.hosts[host_id.0].disk.lose_power(self.now);
        if self.is_running(host_id) {
            self.end_process(host_id, false);
        }
        self.resume_host(host_id);
        self.hosts[host_id.0].state = HostState::PoweredOff;
    }

    fn end_process(&mut self, host_id: HostId, closes_connections: bool) {
        self.end_pulls(host_id);
        self.data_plane.stop_peer(host_id.0);
        self.end_calls(host_id, closes_connections);
        let host = &mut self.hosts[host_id.0];
        // Dropping the service closes its database cleanly, which a killed process does not do.
        let index = host.disk.content.index.copy_written();
        host.peer = None;
        host.disk.content.index = index;
        host.disk.cancel_deletions();
        host.process_number += 1;
        host.timer = Timer::default();
    }

    /// Starts a graceful leave, as `SIGTERM` does.
    pub fn terminate_peer(&mut self, host_id: HostId) {
        tracing::info!(time = ?self.now, host = host_id.0, "terminate");
        self.queue_peer_input(host_id, PeerInput::Leave);
    }

    /// Starts or cancels the retirement of a running peer, as an administrator's call does.
    pub fn set_retiring(&mut self, host_id: HostId, is_retiring: bool) {
        tracing::info!(time = ?self.now, host = host_id.0, is_retiring, "retire");
        self.hosts[host_id.0].retirement.take_if(|_| !is_retiring);
        self.queue_admin_request(host_id, DISCARDED_TOKEN, Request::SetRetiring(is_retiring));
    }

    /// Has a running peer verify its chunks and its index, as its background scrub eventually does.
    pub fn scrub_disk(&mut self, host_id: HostId) {
        self.queue_admin_request(host_id, DISCARDED_TOKEN, Request::StartScrub);
    }

    pub(crate) fn queue_admin_request(
        &mut self,
        host_id: HostId,
        token: RequestToken,
        request: Request,
    ) {
        let identity = Identity { key_id: PeerId(0), role: Role::Admin, name: String::new() };
        self.queue_peer_input(host_id, PeerInput::Request(token, identity, request));
    }

    /// Stops the process of a peer or a client as `SIGSTOP` does. Its packets wait for it.
    pub fn pause_host(&mut self, host_id: HostId) {
        self.stop_host(host_id, HostState::Paused);
    }

    /// Suspends the machine of a peer or a client. Its packets are lost.
    pub fn suspend_host(&mut self, host_id: HostId) {
        self.stop_host(host_id, HostState::Suspended);
    }

    fn stop_host(&mut self, host_id: HostId, state: HostState) {
        let host = &mut self.hosts[host_id.0];
        if host.state == HostState::Running && (host.peer.is_some() || host.client.is_some()) {
            tracing::info!(time = ?self.now, host = host_id.0, ?state, "stop");
            host.state = state;
        }
    }

    /// Ends a pause or a suspend.
    pub fn resume_host(&mut self, host_id: HostId) {
        let host = &mut self.hosts[host_id.0];
        if matches!(host.state, HostState::Paused | HostState::Suspended) {
            tracing::info!(time = ?self.now, host = host_id.0, "resume");
            host.state = HostState::Running;
            std::mem::take(&mut host.backlog)
                .into_iter()
                .for_each(|event| self.queue.push(self.now, (host_id, event)));
        }
    }

    /// Separates `host_ids` from all other hosts, in place of an earlier partition. If
    /// `is_one_way`, they still reach the others, but receive nothing from them.
    pub fn partition_hosts(&mut self, host_ids: &[HostId], is_one_way: bool) {
        tracing::info!(time = ?self.now, ?host_ids, is_one_way, "partition");
        self.hosts.iter_mut().for_each(|host| host.side = 0);
        host_ids.iter().for_each(|host_id| self.hosts[host_id.0].side = 1);
        self.network.is_one_way = is_one_way;
    }

    /// Loses every packet from `source` to `destination`.
    pub fn cut_link(&mut self, source: HostId, destination: HostId) {
        tracing::info!(time = ?self.now, ?source, ?destination, "cut");
        self.network.cut_links.insert((source, destination));
    }

    /// Makes the firewall of a host drop or accept new inbound connections. Connections that the
    /// host dials work in both directions.
    pub fn set_firewall(&mut self, host_id: HostId, is_enabled: bool) {
        tracing::info!(time = ?self.now, host = host_id.0, is_enabled, "firewall");
        if is_enabled {
            let firewall = Firewall { enabled_at: self.now, dialed_ids: BTreeSet::new() };
            self.network.firewalls.entry(host_id).or_insert(firewall);
        } else {
            self.network.firewalls.remove(&host_id);
        }
    }

    /// Discards each one-way message for which `is_discarded(source, destination, message)`.
    pub fn set_message_filter(
        &mut self,
        is_discarded: impl FnMut(HostId, HostId, &PeerMessage) -> bool + 'static,
    ) {
        self.network.message_filter = Some(Box::new(is_discarded));
    }

    /// Ends the partition, the cuts and the message filter.
    pub fn heal_network(&mut self) {
        self.partition_hosts(&[], false);
        self.network.cut_links.clear();
        self.network.message_filter = None;
    }

    /// Sets the rates of stalls and resets.
    pub fn set_network_conditions(&mut self, conditions: NetworkConditions) {
        tracing::info!(time = ?self.now, ?conditions, "network");
        self.network.conditions = conditions;
    }

    /// Steps the wall clock of a host to `error` ahead of the true time, or behind it.
    pub fn set_clock_error(&mut self, host_id: HostId, error: Duration, is_ahead: bool) {
        tracing::info!(time = ?self.now, host = host_id.0, ?error, is_ahead, "clock step");
        self.hosts[host_id.0].wall_clock_error =
            error.as_nanos() as i64 * if is_ahead { 1 } else { -1 };
    }

    /// Returns the durable content of a peer's data directory.
    pub fn back_up_disk(&self, host_id: HostId) -> Backup {
        self.hosts[host_id.0].disk.content.clone()
    }

    /// Powers a peer off and replaces its data directory, except the identity, with `backup`.
    pub fn restore_disk(&mut self, host_id: HostId, backup: Backup) {
        self.power_off(host_id);
        tracing::info!(time = ?self.now, host = host_id.0, segment_count = backup.segments.len(), "restore");
        for &segment_id in backup.segments.keys() {
            self.register_segment_host(host_id, segment_id);
        }
        self.hosts[host_id.0].disk.restore_content(self.now, backup);
    }

    /// Powers a peer off and empties its data directory, except the identity.
    pub fn wipe_disk(&mut self, host_id: HostId) {
        self.restore_disk(host_id, Backup::default());
    }

    /// Adds a powered-off host with a copy of a peer's data directory, the identity included.
    pub fn clone_peer(&mut self, host_id: HostId) -> HostId {
        let clone_id = self.add_peer(self.hosts[host_id.0].settings.clone());
        self.hosts[clone_id.0].settings.role = self.hosts[host_id.0].settings.role;
        self.hosts[clone_id.0].contact.peer_id = self.hosts[host_id.0].peer_id();
        self.restore_disk(clone_id, self.back_up_disk(host_id));
        clone_id
    }

    /// Exchanges the addresses of two hosts. A running peer is told of its new one.
    pub fn swap_addresses(&mut self, first: HostId, second: HostId) {
        let addresses = [second, first].map(|host_id| self.get_contact(host_id).address);
        for (host_id, address) in [first, second].into_iter().zip(addresses) {
            tracing::info!(time = ?self.now, host = host_id.0, %address, "new address");
            self.hosts[host_id.0].contact.address = address;
            self.network.address_owners[get_address_index(address)] = host_id;
            self.report_host_state(host_id);
        }
    }

    /// Damages a peer's copy of `chunk_id`. The peer finds out when it reads the copy.
    pub fn corrupt_chunk(&mut self, host_id: HostId, chunk_id: ChunkId) {
        tracing::info!(time = ?self.now, host = host_id.0, %chunk_id, "corrupt chunk");
        self.hosts[host_id.0].disk.corrupt_chunk(self.now, chunk_id);
    }

    /// Gives a peer's copy of `chunk_id` other content that matches its trailer, as a reused blob ID
    /// does. Only a comparison with other hashes finds that.
    pub fn replace_chunk(&mut self, host_id: HostId, chunk_id: ChunkId) {
        tracing::info!(time = ?self.now, host = host_id.0, %chunk_id, "replace chunk");
        self.hosts[host_id.0].disk.replace_chunk(self.now, chunk_id);
    }

    /// Removes the file of a chunk, as another program could. A running peer is not told.
    pub fn remove_chunk_file(&mut self, host_id: HostId, chunk_id: ChunkId) {
        tracing::info!(time = ?self.now, host = host_id.0, %chunk_id, "remove chunk file");
        let host = &mut self.hosts[host_id.0];
        host.disk.remove_chunk_file(self.now, chunk_id);
        if let Some(peer) = &mut host.peer
            && peer.missing_chunks.insert(chunk_id)
            && peer.missing_chunks.len() == 1
        {
            self.schedule_disk_check(host_id, FILE_CHECK_PERIOD);
        }
    }

    /// Remounts a peer's file system read-only, or writable again.
    pub fn set_disk_read_only(&mut self, host_id: HostId, is_read_only: bool) {
        tracing::info!(time = ?self.now, host = host_id.0, is_read_only, "remount");
        let disk = &mut self.hosts[host_id.0].disk;
        disk.is_read_only = is_read_only;
        disk.content.index.set_full(!disk.is_writable());
        if self.is_running(host_id) {
            let period = if is_read_only { DISK_CHECK_PERIOD } else { FAILED_DISK_CHECK_PERIOD };
            self.schedule_disk_check(host_id, period);
        }
    }

    fn schedule_disk_check(&mut self, host_id: HostId, max_delay: Duration) {
        let delay = max_delay.mul_f64(self.random.random::<f64>().powi(4));
        self.schedule_local(self.now + delay, host_id, LocalEvent::CheckDisk);
    }

    /// Flips one bit of a peer's index database.
    pub fn corrupt_index(&mut self, host_id: HostId) {
        tracing::info!(time = ?self.now, host = host_id.0, "corrupt index");
        self.hosts[host_id.0].disk.content.index.flip_bit(self.random.random());
    }

    /// Fills a peer's file system from outside, or frees it. Every write to a full disk fails.
    pub fn set_disk_full(&mut self, host_id: HostId, is_full: bool) {
        let disk = &mut self.hosts[host_id.0].disk;
        if std::mem::replace(&mut disk.is_full, is_full) != is_full {
            tracing::info!(time = ?self.now, host = host_id.0, is_full, "disk");
            disk.content.index.set_full(!disk.is_writable());
            self.report_host_state(host_id);
        }
    }
}
