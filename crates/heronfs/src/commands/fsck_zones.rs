//! The indexes in `heronfs fsck --without-zone`.

use std::collections::BTreeSet;

use heronfs_client::{Client, Error};
use heronfs_proto::consensus::MIN_VOTER_COUNT;
use heronfs_proto::{PeerId, RingKey};
use serde_json::json;

use crate::exit::UsageError;
use crate::output::{Output, escape_text};

/// A hypothetical power failure of some zones.
pub struct ZoneOutage {
    excluded_peer_ids: BTreeSet<PeerId>,
    /// The checked indexes that would answer no request.
    pub unavailable_index_count: u64,
    /// The checked indexes that would answer reads and refuse writes.
    pub read_only_index_count: u64,
}

impl ZoneOutage {
    /// Finds the peers of `zones`. A zone without peers is an error, because a misspelled name would
    /// otherwise be reported as safe to power off.
    pub async fn find_peers(client: &Client, zones: &[String]) -> anyhow::Result<Self> {
        let crawl = client.crawl_ring().await?;
        let mut peer_zones = crawl.get_peer_zones();
        let known_zones = BTreeSet::from_iter(peer_zones.values().copied());
        if let Some(zone) = zones.iter().find(|zone| !known_zones.contains(zone.as_str())) {
            let known_zones = Vec::from_iter(known_zones);
            let cause =
                format!("no live peer is in the zone {zone:?}; the zones are {known_zones:?}");
            return Err(UsageError(cause).into());
        }
        peer_zones.retain(|_, zone| zones.iter().any(|excluded| excluded == zone));
        let excluded_peer_ids = peer_zones.into_keys().collect();
        Ok(Self { excluded_peer_ids, unavailable_index_count: 0, read_only_index_count: 0 })
    }

    /// Counts the remaining live voters of the index of `volume`, which is empty for the root index.
    /// Writes the result if the index is affected or `lists_all` is set.
    pub async fn check_index(
        &mut self,
        client: &Client,
        volume: &str,
        output: &mut Output,
        lists_all: bool,
    ) -> anyhow::Result<()> {
        let members = client.list_group_members(RingKey::from_volume_name(volume)).await?;
        let configuration = (members.iter().filter_map(|member| member.report.as_ref()))
            .map(|report| &report.configuration)
            .max_by_key(|configuration| configuration.position)
            .ok_or_else(|| {
                Error::Unavailable(format!("no reachable peer stores the index of /{volume}"))
            })?;
        let remaining_ids: BTreeSet<_> = (members.iter())
            .filter(|member| !self.excluded_peer_ids.contains(&member.contact.peer_id))
            .filter_map(|member| Some(member.report.as_ref()?.member_id))
            .filter(|member_id| configuration.is_voter(*member_id))
            .collect();
        let (voter_count, remaining_count) =
            (configuration.list_voters().count(), remaining_ids.len());
        let state = if !configuration.has_quorum(|member_id| remaining_ids.contains(&member_id)) {
            self.unavailable_index_count += 1;
            "no-quorum"
        } else if remaining_count < MIN_VOTER_COUNT {
            self.read_only_index_count += 1;
            "read-only"
        } else if lists_all {
            "healthy"
        } else {
            return Ok(());
        };
        let record = json!({
            "index": format!("/{volume}"),
            "state": state,
            "voter_count": voter_count,
            "remaining_voter_count": remaining_count,
        });
        let volume = escape_text(volume);
        let text = format_args!(
            "{state:10}  index of /{volume}: {remaining_count} of {voter_count} voters remain"
        );
        Ok(output.write_record(&record, text)?)
    }
}
