//! Measures the CPU cost of process start, handshakes, capabilities and bulk transfer on loopback.

use std::error::Error;
use std::time::Duration;

use heronfs_net::{ConnectionKind, Credential, Listener, Network, create_cluster};
use heronfs_proto::{
    Access, BLOCK_BYTES, BlobId, CapabilityTerms, ClusterParameters, Role, VolumeId,
};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Runtime};

const HANDSHAKE_COUNT: u32 = 500;
const BULK_BYTES: usize = 4_000_000_000;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

/// Returns the result of `function` and the CPU time that this thread spent in it.
fn measure_cpu<T>(function: impl FnOnce() -> T) -> (T, Duration) {
    let read_clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let start = read_clock();
    (function(), read_clock() - start)
}

fn build_runtime() -> Runtime {
    Builder::new_current_thread().enable_all().build().expect("cannot start a runtime")
}

fn report_bulk_cost(role: &str, cpu_time: Duration) {
    println!("{role}: {:.3} core-s/GB", cpu_time.as_secs_f64() * 1e9 / BULK_BYTES as f64);
}

fn run_server(runtime: Runtime, mut listener: Listener, payload_bytes: usize) -> Result<()> {
    let ((), cpu_time) = measure_cpu(|| {
        (0..HANDSHAKE_COUNT).for_each(|_| drop(runtime.block_on(listener.accept())));
    });
    println!("handshake, server: {:?}", cpu_time / HANDSHAKE_COUNT);
    let payload = vec![7; payload_bytes];
    let (result, cpu_time) = measure_cpu(|| {
        runtime.block_on(async {
            let mut connection = listener.accept().await;
            for index in 0..BULK_BYTES / payload_bytes {
                connection.write_frame_with_payload(&index, &payload).await?;
            }
            Ok(())
        })
    });
    report_bulk_cost("sender", cpu_time);
    result
}

fn main() -> Result<()> {
    let payload_bytes = std::env::args().nth(1).map_or(Ok(BLOCK_BYTES), |text| text.parse())?;
    let (cluster, cpu_time) = measure_cpu(|| create_cluster(ClusterParameters::default()));
    println!("create a cluster, with the first use of the random generator: {cpu_time:?}");
    let cluster = cluster?;
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("user.pem");
    cluster.admin.issue(Role::User, "analyst")?.save(&path)?;
    let (user, cpu_time) = measure_cpu(|| Network::new(&Credential::load(&path)?));
    println!("load a credential and configure TLS: {cpu_time:?}");
    let (user, peer) = (user?, Network::new(&cluster.peer)?);

    let blob_id = BlobId { volume_id: VolumeId::new("data", 1), epoch: 0, sequence: 1 };
    let terms = CapabilityTerms {
        blob_ids: vec![blob_id],
        access: Access::Read,
        sequence: 1,
        restrictions: Vec::new(),
        limit_bytes: 0,
    };
    let (capability, cpu_time) = measure_cpu(|| peer.issue_capability(user.identity(), &terms));
    println!("issue a capability of {} bytes: {cpu_time:?}", capability.0.len());
    for attempt in ["first", "second"] {
        let (result, cpu_time) = measure_cpu(|| {
            peer.verify_capability(&capability, user.identity(), blob_id, Access::Read)
        });
        result?;
        println!("verify it, {attempt} time: {cpu_time:?}");
    }

    let server_runtime = build_runtime();
    let listener = server_runtime.block_on(async { peer.listen(([127, 0, 0, 1], 0).into()) })?;
    let target = listener.local_address().into();
    let server = std::thread::spawn(move || run_server(server_runtime, listener, payload_bytes));
    let runtime = build_runtime();
    let (result, cpu_time) = measure_cpu(|| {
        (0..HANDSHAKE_COUNT).try_for_each(|_| {
            runtime.block_on(user.connect(target, ConnectionKind::Read)).map(drop)
        })
    });
    result?;
    println!("handshake, client: {:?}", cpu_time / HANDSHAKE_COUNT);
    let (result, cpu_time) = measure_cpu(|| {
        runtime.block_on(async {
            let (mut reader, _writer) =
                user.connect(target, ConnectionKind::Read).await?.into_split();
            for _ in 0..BULK_BYTES / payload_bytes {
                reader.read_frame::<usize>().await?;
                reader.read_payload(payload_bytes).await?;
            }
            Result::Ok(())
        })
    });
    report_bulk_cost("receiver", cpu_time);
    result.and(server.join().expect("the server thread panicked"))
}
