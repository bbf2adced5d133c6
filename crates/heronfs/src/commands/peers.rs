//! `heronfs peers`

use std::collections::BTreeMap;
use std::net::SocketAddr;

use heronfs_client::RingCrawl;
use serde::Serialize;

use crate::context::Context;
use crate::output::escape_text;
use crate::units::Size;

const COLUMN_NAMES: [&str; 11] = [
    "ADDRESS",
    "ZONE",
    "STATE",
    "ROLE",
    "RELEASE",
    "CREDENTIAL",
    "USED",
    "CAPACITY",
    "HOST",
    "TIER",
    "WARNINGS",
];

/// An unreachable peer has only the fields that its neighbors know.
#[derive(Serialize)]
struct PeerRecord<'a> {
    peer_id: String,
    address: SocketAddr,
    zone: &'a str,
    host: &'a str,
    tier: Option<&'static str>,
    state: &'static str,
    role: Option<&'static str>,
    version: Option<&'a str>,
    credential_name: Option<&'a str>,
    issuer_name: Option<&'a str>,
    used_bytes: Option<u64>,
    capacity_bytes: Option<u64>,
    warnings: &'a [String],
}

impl PeerRecord<'_> {
    fn format_cells(&self) -> [String; COLUMN_NAMES.len()] {
        let format_text = |text: Option<&str>| {
            escape_text(text.filter(|text| !text.is_empty()).unwrap_or("-")).into_owned()
        };
        let format_size =
            |bytes: Option<u64>| bytes.map_or("-".to_owned(), |bytes| Size(bytes).to_string());
        [
            self.address.to_string(),
            format_text(Some(self.zone)),
            self.state.to_owned(),
            format_text(self.role),
            format_text(self.version),
            format_text(self.credential_name),
            format_size(self.used_bytes),
            format_size(self.capacity_bytes),
            format_text(Some(self.host)),
            format_text(self.tier),
            escape_text(&self.warnings.join("; ")).into_owned(),
        ]
    }
}

/// Except for `unreachable_peer_count`, these cover the peers that answered.
#[derive(Default, Serialize)]
struct Totals<'a> {
    peer_count: usize,
    unreachable_peer_count: usize,
    warning_peer_count: usize,
    used_bytes: u64,
    capacity_bytes: u64,
    /// The bytes of files that can still be stored with all their copies.
    usable_bytes: u64,
    peers_by_version: BTreeMap<&'a str, usize>,
    /// The peers that have a fleet credential.
    peers_by_credential: BTreeMap<&'a str, usize>,
    /// The enrolled machines, by the fleet credential that has issued their certificates.
    peers_by_issuer: BTreeMap<&'a str, usize>,
    peers_by_zone: BTreeMap<&'a str, usize>,
    peers_by_tier: BTreeMap<&'a str, usize>,
    peers_by_role: BTreeMap<&'a str, usize>,
    /// The warnings about the whole cluster.
    cluster_warnings: Vec<String>,
}

impl<'a> Totals<'a> {
    fn from_crawl(crawl: &'a RingCrawl) -> Self {
        let mut totals = Self {
            peer_count: crawl.peers.len(),
            unreachable_peer_count: crawl.unreachable_peers.len(),
            ..Self::default()
        };
        for peer in &crawl.peers {
            totals.warning_peer_count += usize::from(!peer.warnings.is_empty());
            totals.used_bytes = totals.used_bytes.saturating_add(peer.summary.used_bytes);
            totals.capacity_bytes =
                totals.capacity_bytes.saturating_add(peer.summary.capacity_bytes);
            *totals.peers_by_version.entry(&peer.version).or_default() += 1;
            match &peer.issuer_name {
                Some(name) => *totals.peers_by_issuer.entry(name).or_default() += 1,
                None => *totals.peers_by_credential.entry(&peer.credential_name).or_default() += 1,
            }
            *totals.peers_by_zone.entry(&peer.summary.zone).or_default() += 1;
            let tier = peer.summary.get_availability_tier().get_name();
            *totals.peers_by_tier.entry(tier).or_default() += 1;
            *totals.peers_by_role.entry(RingCrawl::describe_role(peer)).or_default() += 1;
        }
        totals.cluster_warnings = crawl.list_cluster_warnings();
        totals
    }

    fn format_text(&self) -> String {
        let format_counts = |counts: &BTreeMap<&str, usize>| {
            let items = counts.iter().map(|(name, count)| {
                format!("{} ({count})", escape_text(if name.is_empty() { "-" } else { name }))
            });
            if counts.is_empty() { "-".to_owned() } else { Vec::from_iter(items).join(", ") }
        };
        let warnings = self.cluster_warnings.iter().map(|it| format!("\nwarning: {it}"));
        format!(
            "\n{} peers answered, {} with warnings; {} unreachable\n\
             space: {} of {} used; {} more of files fit\nreleases: {}\nroles: {}\ncredentials: {}\nenrolled by: {}\n\
             zones: {}\ntiers: {}{}",
            self.peer_count,
            self.warning_peer_count,
            self.unreachable_peer_count,
            Size(self.used_bytes),
            Size(self.capacity_bytes),
            Size(self.usable_bytes),
            format_counts(&self.peers_by_version),
            format_counts(&self.peers_by_role),
            format_counts(&self.peers_by_credential),
            format_counts(&self.peers_by_issuer),
            format_counts(&self.peers_by_zone),
            format_counts(&self.peers_by_tier),
            String::from_iter(warnings),
        )
    }
}

fn list_records(crawl: &RingCrawl) -> Vec<PeerRecord<'_>> {
    let summaries = crawl.get_summaries();
    let answered = crawl.peers.iter().map(|status| (status.summary.contact, Some(status)));
    let peers = answered.chain(crawl.unreachable_peers.iter().map(|contact| (*contact, None)));
    let mut records = Vec::from_iter(peers.map(|(contact, status)| PeerRecord {
        peer_id: contact.peer_id.to_string(),
        address: contact.address,
        zone: summaries.get(&contact.peer_id).map_or("", |it| &it.zone),
        host: summaries.get(&contact.peer_id).map_or("", |it| &it.host_name),
        tier: summaries.get(&contact.peer_id).map(|it| it.get_availability_tier().get_name()),
        state: RingCrawl::describe_state(status),
        role: status.map(RingCrawl::describe_role),
        version: status.map(|status| status.version.as_str()),
        credential_name: status.map(|status| status.credential_name.as_str()),
        issuer_name: status.and_then(|status| status.issuer_name.as_deref()),
        used_bytes: status.map(|status| status.summary.used_bytes),
        capacity_bytes: status.map(|status| status.summary.capacity_bytes),
        warnings: status.map_or(&[], |status| &status.warnings),
    }));
    records.sort_by_key(|record| (record.zone, record.address));
    records
}

pub async fn run(context: &Context) -> anyhow::Result<()> {
    let client = context.connect().await?;
    let crawl = client.crawl_ring().await?;
    let records = list_records(&crawl);
    let header = COLUMN_NAMES.map(str::to_owned);
    let rows = Vec::from_iter(records.iter().map(PeerRecord::format_cells));
    let widths = rows.iter().chain([&header]).fold([0; COLUMN_NAMES.len()], |widths, row| {
        std::array::from_fn(|index| widths[index].max(row[index].chars().count()))
    });
    let format_row = |row: &[String]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}"));
        Vec::from_iter(cells).join("  ").trim_end().to_owned()
    };
    let mut output = context.open_output();
    if !context.is_json {
        output.write_record(&(), format_row(&header))?;
    }
    for (record, row) in records.iter().zip(&rows) {
        output.write_record(record, format_row(row))?;
    }
    let usable_bytes = client.estimate_usable_bytes(crawl.peers.iter().map(|it| &it.summary));
    let totals = Totals { usable_bytes, ..Totals::from_crawl(&crawl) };
    output.write_record(&totals, totals.format_text())?;
    Ok(output.finish()?)
}
