//! CPU, memory and traffic counters from `/proc`.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::Context;
use procfs::process::{FDTarget, Process, all_processes};
use procfs::{Current, CurrentSI, KernelStats, Meminfo, WithCurrentSystemInfo};

/// The counters of one process.
pub struct ProcessCounters {
    /// The CPU time of all its threads.
    pub cpu_seconds: f64,
    /// The CPU time of the children that it has waited for.
    pub child_cpu_seconds: f64,
    /// Its resident set size.
    pub resident_bytes: u64,
    /// Its number of threads.
    pub thread_count: u64,
    /// Whether a signal has stopped it.
    pub is_paused: bool,
}

/// Reads the counters of `process_id`, or returns `None` if it has exited.
pub fn read_process_counters(process_id: u32) -> Option<ProcessCounters> {
    let stat = Process::new(process_id.try_into().ok()?).ok()?.stat().ok()?;
    let to_seconds = |tick_count: f64| tick_count / procfs::ticks_per_second() as f64;
    Some(ProcessCounters {
        cpu_seconds: to_seconds((stat.utime + stat.stime) as f64),
        child_cpu_seconds: to_seconds((stat.cutime + stat.cstime) as f64),
        resident_bytes: stat.rss_bytes().get(),
        thread_count: stat.num_threads as u64,
        is_paused: stat.state == 'T',
    })
}

/// Returns the ID of the `heronfs peer` process that has `data_directory` open, unless it is paused.
pub fn find_live_peer(data_directory: &Path) -> Option<u32> {
    let target = FDTarget::Path(data_directory.canonicalize().ok()?);
    let has_directory_open = |process: &Process| {
        process.cmdline().is_ok_and(|arguments| arguments.iter().any(|argument| argument == "peer"))
            && process.fd().into_iter().flatten().flatten().any(|file| file.target == target)
    };
    let process_id = all_processes().ok()?.flatten().find(has_directory_open)?.pid as u32;
    (!read_process_counters(process_id)?.is_paused).then_some(process_id)
}

/// Returns the host's busy and total CPU time since boot, in ticks. Stolen time counts as busy.
pub fn read_cpu_ticks() -> anyhow::Result<(u64, u64)> {
    let time = KernelStats::current()?.total;
    let other_ticks: u64 = [time.irq, time.softirq, time.steal].into_iter().flatten().sum();
    let busy_ticks = time.user + time.nice + time.system + other_ticks;
    Ok((busy_ticks, busy_ticks + time.idle + time.iowait.unwrap_or(0)))
}

/// Returns the host's memory that is in use and cannot be reclaimed.
pub fn read_used_memory_bytes() -> anyhow::Result<u64> {
    let memory = Meminfo::current()?;
    let available_bytes = memory.mem_available.context("/proc/meminfo has no MemAvailable")?;
    Ok(memory.mem_total.saturating_sub(available_bytes))
}

/// Returns the bytes read, the bytes written and the requests of the block device of `directory`,
/// or `None` if its file system has no such device.
pub fn read_disk_counters(directory: &Path) -> Option<[u64; 3]> {
    const SECTOR_BYTES: u64 = 512;
    let device = directory.metadata().ok()?.dev();
    let number = (rustix::fs::major(device) as i32, rustix::fs::minor(device) as i32);
    let disk =
        procfs::diskstats().ok()?.into_iter().find(|disk| (disk.major, disk.minor) == number)?;
    Some([
        disk.sectors_read * SECTOR_BYTES,
        disk.sectors_written * SECTOR_BYTES,
        disk.reads + disk.writes,
    ])
}

/// Returns the bytes received and sent on the interfaces that `is_selected` accepts.
pub fn read_traffic_bytes(is_selected: impl Fn(&str) -> bool) -> anyhow::Result<(u64, u64)> {
    let devices =
        procfs::net::dev_status()?.into_values().filter(|device| is_selected(&device.name));
    Ok(devices.fold((0, 0), |sum, device| (sum.0 + device.recv_bytes, sum.1 + device.sent_bytes)))
}
