//! Facts about the host: its addresses, its identity and its interface counters.

use std::fs::{self, File};
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::{SystemTime, UNIX_EPOCH};

use heronfs_net::find_source_ip;
use heronfs_proto::RingKey;

use crate::PeerConfig;
use crate::storm_control::LinkCounters;

/// The number of addresses kept for one seed name.
const MAX_ADDRESSES_PER_SEED: usize = 8;

/// Returns the seconds since the Unix epoch.
pub(super) fn get_unix_seconds() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}

/// Returns a value that is equal for the peers of one running kernel and network namespace. The
/// boot ID is used because cloned disk images share a machine ID.
pub(super) fn get_host_id() -> Option<u64> {
    let boot_id = fs::read("/proc/sys/kernel/random/boot_id").ok()?;
    let namespace = fs::metadata("/proc/self/ns/net").ok()?.ino();
    Some(RingKey::from_parts(&[&boot_id, &namespace.to_be_bytes()]).0)
}

/// Resolves the seeds, which can block. A name that does not resolve is skipped.
pub(super) fn resolve_seeds(seeds: &[String]) -> Vec<SocketAddr> {
    let resolve_seed = |seed: &String| {
        let result = seed.to_socket_addrs();
        result.inspect_err(|error| tracing::warn!(seed, %error, "cannot resolve a seed")).ok()
    };
    let addresses = seeds.iter().filter_map(resolve_seed);
    addresses.flat_map(|addresses| addresses.take(MAX_ADDRESSES_PER_SEED)).collect()
}

/// Returns the address to advertise, which can block, or `None` if there is none now. A peer that
/// is bound to all interfaces advertises the source address of its route to one of `remotes`.
pub(super) fn find_advertised_address(
    config: &PeerConfig,
    bound_address: SocketAddr,
    remotes: &[SocketAddr],
) -> Option<SocketAddr> {
    let is_usable = |ip: IpAddr| bound_address.is_ipv6() || ip.is_ipv4();
    if let Some(name) = &config.advertised_address {
        return name.to_socket_addrs().ok()?.min_by_key(|address| !is_usable(address.ip()));
    }
    if !bound_address.ip().is_unspecified() {
        return Some(bound_address);
    }
    let routed_ips = remotes.iter().filter_map(|remote| find_source_ip(*remote));
    let interfaces = if_addrs::get_if_addrs().unwrap_or_default();
    let interface_ips =
        interfaces.iter().filter(|each| !each.is_link_local()).map(|each| each.ip());
    let ips = routed_ips.chain(interface_ips).filter(|ip| is_usable(*ip));
    ips.min_by_key(IpAddr::is_loopback).map(|ip| SocketAddr::new(ip, bound_address.port()))
}

/// The byte counters of one network interface.
#[derive(Debug)]
pub(super) struct Interface {
    name: String,
    /// `/proc/net/dev`, which unlike sysfs follows the network namespace of the process.
    table: File,
    buffer: Vec<u8>,
}

impl Interface {
    /// Returns the name of the interface that has `ip`, or `None` for loopback or another host.
    pub(super) fn find_name(ip: IpAddr) -> Option<String> {
        let mut interfaces = if_addrs::get_if_addrs().ok()?.into_iter();
        let interface = interfaces.find(|each| each.ip() == ip && !each.is_loopback())?;
        interface.name.split(':').next().map(str::to_owned)
    }

    pub(super) fn open(name: String) -> Option<Self> {
        Some(Self { name, table: File::open("/proc/net/dev").ok()?, buffer: Vec::new() })
    }

    pub(super) fn name(&self) -> &str {
        &self.name
    }

    pub(super) fn read_counters(&mut self) -> Option<LinkCounters> {
        self.buffer.clear();
        let mut page = [0; 4096];
        loop {
            match self.table.read_at(&mut page, self.buffer.len() as u64).ok()? {
                0 => return parse_counters(str::from_utf8(&self.buffer).ok()?, &self.name),
                length => self.buffer.extend_from_slice(&page[..length]),
            }
        }
    }
}

fn parse_counters(table: &str, name: &str) -> Option<LinkCounters> {
    let row =
        table.lines().find_map(|line| line.trim_start().strip_prefix(name)?.strip_prefix(':'));
    let mut fields = row?.split_whitespace();
    let received_bytes = fields.next()?.parse().ok()?;
    Some([fields.nth(7)?.parse().ok()?, received_bytes])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counters_come_from_the_row_of_the_named_interface() {
        let table = " face |bytes packets errs drop fifo frame compressed multicast|bytes\n\
            eth01: 1 0 0 0 0 0 0 0 2 0 0 0 0 0 0 0\n  eth0:123456 9 0 0 0 0 0 0 777 5 0 0 0 0 0 0\n";
        assert_eq!(parse_counters(table, "eth0"), Some([777, 123_456]));
        assert_eq!(parse_counters(table, "eth"), None);
    }

    #[test]
    fn peer_on_all_interfaces_advertises_a_specific_address_with_its_port() {
        let bound_address = "0.0.0.0:7400".parse().unwrap();
        let config = PeerConfig::new("".into(), "".into(), bound_address);
        let address = find_advertised_address(&config, bound_address, &[]).unwrap();
        assert!(address.is_ipv4() && !address.ip().is_unspecified() && address.port() == 7400);
    }
}
