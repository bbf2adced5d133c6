//! Many volumes, each with a client that queries its index throughout an outage.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use heronfs_proto::RingKey;
use heronfs_proto::index::Query;
use heronfs_proto::path::Name;

use super::cluster::Campus;
use super::probes::{RETENTION, VOLUME_NAMES};
use crate::OperationHandle;

const QUERY_INTERVAL: Duration = Duration::from_secs(5);
/// The simulated client does not repeat a founding, which hundreds at once on 9 index peers need.
const VOLUMES_PER_CLIENT: usize = 10;

/// A query fails after the client's timeout, which is that of the commands.
struct Availability {
    has_failed: bool,
    is_available_at_end: bool,
}

pub struct Volumes {
    pub keys: Vec<RingKey>,
    is_stopped: Rc<Cell<bool>>,
    probes: Vec<OperationHandle<Availability>>,
}

impl Volumes {
    /// Creates volumes until the campus has `volume_count`, and starts to query each.
    pub fn start(campus: &mut Campus, volume_count: usize) -> Self {
        let further_names = (VOLUME_NAMES.len()..).map(|index| format!("volume-{index}"));
        let names = VOLUME_NAMES.map(str::to_owned).into_iter().chain(further_names);
        let parse_name = |name: String| name.parse().expect("the name is valid");
        let names: Vec<Name> = names.take(volume_count).map(parse_name).collect();
        let start_creations = |names: &[Name]| {
            let (client_id, names) = (campus.simulation.add_client(), names.to_vec());
            campus.simulation.start_operation(client_id, async move |io| {
                for name in &names {
                    io.create_volume(name, RETENTION).await;
                }
            })
        };
        let new_names = names.get(VOLUME_NAMES.len()..).unwrap_or_default();
        let creations = new_names.chunks(VOLUMES_PER_CLIENT).map(start_creations).collect();
        campus.wait_for_operations(creations);

        let keys = names.iter().map(|name| RingKey::from_volume_name(name.as_str())).collect();
        let is_stopped = Rc::new(Cell::new(false));
        let start_probe = |name: Name| {
            let (client_id, is_stopped) = (campus.simulation.add_client(), is_stopped.clone());
            campus.simulation.start_operation(client_id, async move |io| {
                let mut has_failed = false;
                loop {
                    let is_last = is_stopped.get();
                    let is_available = io.query(&name, Query::GetVolumeInfo).await.is_ok();
                    has_failed |= !is_available;
                    if is_last {
                        return Availability { has_failed, is_available_at_end: is_available };
                    }
                    io.sleep(QUERY_INTERVAL).await;
                }
            })
        };
        let probes = names.into_iter().map(start_probe).collect();
        Self { keys, is_stopped, probes }
    }

    /// Queries each volume once more. Returns the number of volumes of which any query has failed,
    /// and the number of those of which the last has.
    pub fn finish(self, campus: &mut Campus) -> (usize, usize) {
        self.is_stopped.set(true);
        let results = campus.wait_for_operations(self.probes);
        (
            results.iter().filter(|result| result.has_failed).count(),
            results.iter().filter(|result| !result.is_available_at_end).count(),
        )
    }
}
