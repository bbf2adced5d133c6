//! Replica control on a small cluster in virtual time, with exact ring views.

mod batches;
mod capacity;
mod claims;
mod cluster;
mod content;
mod drops;
mod eviction;
mod false_gossip;
mod fill;
mod gossip;
mod lag;
mod merges;
mod moves;
mod packs;
mod rank;
mod reclaim;
mod repair;
mod returns;
mod slow_links;
mod spread;
mod tiers;
