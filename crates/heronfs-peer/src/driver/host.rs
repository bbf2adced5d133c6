//! Facts about the host: its addresses, its identity and its interface counters.

use std::fs::File;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::os::unix::fs::FileExt;
use std::time::{SystemTime, UNIX_EPOCH};

use heronfs_net::find_source_ip;

use crate::repair_rate::LinkCounters;

/// The number of addresses kept for one seed name.
const MAX_ADDRESSES_PER_SEED: usize = 8;

/// Returns the seconds since the Unix epoch.
pub(super) fn get_unix_seconds() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}

/// Resolves the seeds, which can block. A name that does not resolve is skipped, and logged if
/// `logs_failures`.
pub(super) fn resolve_seeds(seeds: &[String], logs_failures: bool) -> Vec<SocketAddr> {
    let resolve_seed = |seed: &String| match seed.to_socket_addrs() {
        Err(error) if logs_failures => {
            tracing::warn!(seed, %error, "cannot resolve a seed; the peer keeps trying");
            None
        }
        result => result.ok(),
    };
    let addresses = seeds.iter().filter_map(resolve_seed);
    addresses.flat_map(|addresses| addresses.take(MAX_ADDRESSES_PER_SEED)).collect()
}

/// Resolves the `advertise` setting `name`, which can block.
pub(super) fn resolve_advertised_name(
    name: &str,
    bound_address: SocketAddr,
) -> Result<Option<SocketAddr>, io::Error> {
    Ok(select_resolved_address(name, name.to_socket_addrs()?, bound_address))
}

/// Returns `None` if `addresses` has none that another host could use. Debian maps a machine's own
/// name to 127.0.1.1, so a loopback address is used only if the settings ask for one.
fn select_resolved_address(
    name: &str,
    addresses: impl Iterator<Item = SocketAddr>,
    bound_address: SocketAddr,
) -> Option<SocketAddr> {
    let is_loopback_intended = bound_address.ip().is_loopback()
        || name.parse::<SocketAddr>().is_ok()
        || name.starts_with("localhost:");
    let addresses = addresses.filter(|address| is_loopback_intended || !address.ip().is_loopback());
    addresses.min_by_key(SocketAddr::is_ipv6)
}

/// Returns the bound address or, for a peer that is bound to all interfaces, the source address of
/// its route to one of `remotes`. IPv4 comes first, because more hosts can reach it.
pub(super) fn find_local_address(
    bound_address: SocketAddr,
    remotes: &[SocketAddr],
) -> Option<SocketAddr> {
    if !bound_address.ip().is_unspecified() {
        return Some(bound_address);
    }
    let routed_ips = remotes.iter().filter_map(|remote| find_source_ip(*remote));
    let interfaces = if_addrs::get_if_addrs().unwrap_or_default();
    let interface_ips =
        interfaces.iter().filter(|each| !each.is_link_local()).map(|each| (each.ip(), false));
    let (ip, _) = (routed_ips.map(|ip| (ip, true)).chain(interface_ips))
        .filter(|(ip, _)| bound_address.is_ipv6() || ip.is_ipv4())
        .min_by_key(|(ip, is_routed)| (ip.is_loopback(), !is_routed, ip.is_ipv6()))?;
    Some(SocketAddr::new(ip, bound_address.port()))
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
    fn host_name_that_resolves_to_loopback_is_not_advertised() {
        let select = |name, addresses: &[&str]| {
            let addresses = addresses.iter().map(|address| address.parse().unwrap());
            select_resolved_address(name, addresses, "[::]:1".parse().unwrap())
                .map(|address| address.to_string())
        };
        assert_eq!(select("ws1.example.org:1", &["127.0.1.1:1"]), None);
        let addresses = ["127.0.1.1:1", "[2001:db8::1]:1", "192.0.2.1:1"];
        assert_eq!(select("ws1.example.org:1", &addresses).unwrap(), "192.0.2.1:1");
        assert_eq!(select("localhost:1", &["127.0.0.1:1"]).unwrap(), "127.0.0.1:1");
        assert_eq!(select("127.0.0.2:1", &["127.0.0.2:1"]).unwrap(), "127.0.0.2:1");
    }

    #[test]
    fn peer_on_all_interfaces_advertises_a_specific_address_with_its_port() {
        let bound_address = "0.0.0.0:7400".parse().unwrap();
        let address = find_local_address(bound_address, &[]).unwrap();
        assert!(address.is_ipv4() && !address.ip().is_unspecified() && address.port() == 7400);
    }
}
