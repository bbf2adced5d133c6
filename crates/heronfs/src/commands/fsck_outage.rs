//! `heronfs fsck --without-zone` and `--only-always-on`.

use std::collections::BTreeSet;
use std::sync::Arc;

use clap::Args;
use heronfs_client::{Client, Error};
use heronfs_proto::consensus::MIN_VOTER_COUNT;
use heronfs_proto::control::Holder;
use heronfs_proto::{PeerId, RingKey};
use serde_json::{Value, json};

use crate::exit::UsageError;
use crate::output::{Output, escape_text};

#[derive(Args)]
pub struct OutageArguments {
    /// Report the files and indexes as if every peer of this zone had powered off; repeatable
    #[arg(long = "without-zone", value_name = "NAME")]
    excluded_zones: Vec<String>,
    /// Report them as if only the peers of the tiers always-on and rarely-off were on, as on a weekend
    #[arg(long)]
    only_always_on: bool,
}

/// A hypothetical power failure of some peers.
pub struct Outage {
    arguments: OutageArguments,
    remaining_peer_ids: Arc<BTreeSet<PeerId>>,
    /// Whether a part of the remaining ring would have too few peers that accept uploads.
    pub lacks_space: bool,
    /// The checked indexes that would answer no request.
    unavailable_index_count: u64,
    /// The checked indexes that would answer reads and refuse writes.
    read_only_index_count: u64,
}

impl Outage {
    /// Finds the peers that stay on, unless `arguments` describe no outage. A zone without peers is an
    /// error, because a misspelled name would otherwise be reported as safe to power off.
    pub async fn find_peers(
        client: &Client,
        arguments: OutageArguments,
    ) -> anyhow::Result<Option<Self>> {
        let OutageArguments { excluded_zones, only_always_on } = &arguments;
        if excluded_zones.is_empty() && !only_always_on {
            return Ok(None);
        }
        let crawl = client.crawl_ring().await?;
        let mut peers = crawl.get_summaries();
        let known_zones = BTreeSet::from_iter(peers.values().map(|peer| &peer.zone));
        if let Some(zone) = excluded_zones.iter().find(|zone| !known_zones.contains(zone)) {
            let known_zones = Vec::from_iter(known_zones);
            let cause =
                format!("no live peer is in the zone {zone:?}; the zones are {known_zones:?}");
            return Err(UsageError(cause).into());
        }
        peers.retain(|_, peer| !only_always_on || peer.get_availability_tier().stays_on());
        if peers.is_empty() {
            let cause = "no live peer is in the tier always-on or rarely-off; start the peers that \
                         stay on with --always-on";
            return Err(UsageError(cause.to_owned()).into());
        }
        peers.retain(|_, peer| !excluded_zones.contains(&peer.zone));
        // The summary of a peer that does not answer is its neighbors' memory.
        let responsive_peers = crawl.peers.iter().map(|status| &status.summary);
        let receivers = responsive_peers.filter(|it| peers.contains_key(&it.contact.peer_id));
        Ok(Some(Self {
            lacks_space: !Client::can_store_uploads(receivers),
            remaining_peer_ids: Arc::new(peers.into_keys().collect()),
            arguments,
            unavailable_index_count: 0,
            read_only_index_count: 0,
        }))
    }

    /// Returns whether a holder stays on.
    pub fn build_holder_filter(&self) -> Arc<dyn Fn(&Holder) -> bool + Send + Sync> {
        let peer_ids = self.remaining_peer_ids.clone();
        Arc::new(move |it| peer_ids.contains(&it.contact.peer_id))
    }

    /// Returns the number of checked indexes that would be unavailable or read-only.
    pub fn count_affected_indexes(&self) -> u64 {
        self.unavailable_index_count + self.read_only_index_count
    }

    /// Adds the outage and its indexes to the totals of the files, `record` and `text`.
    pub fn extend_totals(&self, record: &mut Value, text: &mut String) {
        let Self { arguments, unavailable_index_count, read_only_index_count, .. } = self;
        record["without_zones"] = arguments.excluded_zones.as_slice().into();
        record["only_always_on"] = arguments.only_always_on.into();
        record["remaining_peer_count"] = self.remaining_peer_ids.len().into();
        record["unavailable_index_count"] = (*unavailable_index_count).into();
        record["read_only_index_count"] = (*read_only_index_count).into();
        record["lacks_space"] = self.lacks_space.into();
        let habits = arguments.only_always_on.then_some("the peers that are not always on");
        let excluded = arguments.excluded_zones.iter().map(String::as_str).chain(habits);
        *text = format!(
            "Without {}:\n{text}\n\
             {unavailable_index_count} indexes without a quorum, {read_only_index_count} read-only",
            escape_text(&Vec::from_iter(excluded).join(", "))
        );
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
            .filter(|member| self.remaining_peer_ids.contains(&member.contact.peer_id))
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
