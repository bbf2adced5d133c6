//! Stable addresses for peers that stop and restart.
//!
//! Each peer listens on its own loopback address, and all use one port. Outgoing connections have
//! the source address 127.0.0.1, so they never occupy the address of a stopped peer, and thousands
//! of peers use up no ephemeral ports.

use std::collections::BTreeSet;
use std::fs;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::Path;

use crate::LocalError;
use crate::error::IoContext;

/// Every cluster binds its port on this address, so concurrent clusters get different ports.
const RESERVATION_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 74, 0, 0);
const SEED_COUNT: usize = 5;

#[derive(Debug)]
pub(crate) struct Addresses {
    _reservation: TcpListener,
    port: u16,
}

impl Addresses {
    /// Reserves the port in the file `port_path` if it is free, and otherwise a new one.
    pub fn reserve(port_path: &Path) -> Result<Self, LocalError> {
        let saved_port = fs::read_to_string(port_path).ok().and_then(|text| text.parse().ok());
        let reservation = TcpListener::bind((RESERVATION_ADDRESS, saved_port.unwrap_or(0)))
            .or_else(|_| TcpListener::bind((RESERVATION_ADDRESS, 0)))
            .with_context("reserve a port for", port_path)?;
        let port = reservation.local_addr().with_context("reserve a port for", port_path)?.port();
        fs::write(port_path, port.to_string()).with_context("write", port_path)?;
        Ok(Self { _reservation: reservation, port })
    }

    pub fn get_address(&self, peer_index: usize) -> SocketAddr {
        let address = Ipv4Addr::from_bits(RESERVATION_ADDRESS.to_bits() + 1 + peer_index as u32);
        SocketAddr::from((address, self.port))
    }

    /// Spreads the seeds unevenly, so that neither a range of peers nor every n-th includes all.
    pub fn select_seeds(&self, peer_count: usize) -> Vec<SocketAddr> {
        let stride = peer_count / SEED_COUNT;
        let select_index = |number| number * stride.max(1) + number * number % stride.max(1);
        let indexes: BTreeSet<_> = (0..SEED_COUNT.min(peer_count)).map(select_index).collect();
        indexes.into_iter().map(|index| self.get_address(index)).collect()
    }
}
