//! CPU, memory and traffic counters from `/proc`.

use std::fs;
use std::path::Path;

use anyhow::Context;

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
    let text = fs::read_to_string(format!("/proc/{process_id}/stat")).ok()?;
    let fields = Vec::from_iter(text.rsplit_once(')')?.1.split_whitespace());
    // proc_pid_stat(5) numbers the fields from 1, and the state is field 3.
    let get_field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    let add_ticks = |first| {
        Some(
            (get_field(first)? + get_field(first + 1)?) as f64
                / rustix::param::clock_ticks_per_second() as f64,
        )
    };
    Some(ProcessCounters {
        cpu_seconds: add_ticks(14)?,
        child_cpu_seconds: add_ticks(16)?,
        resident_bytes: get_field(24)? * rustix::param::page_size() as u64,
        thread_count: get_field(20)?,
        is_paused: fields[0] == "T",
    })
}

/// Returns the ID of the `heronfs peer` process that has `data_directory` open, unless it is paused.
pub fn find_live_peer(data_directory: &Path) -> Option<u32> {
    let data_directory = data_directory.canonicalize().ok()?;
    let has_directory_open = |process_id: &u32| {
        let command_line = fs::read(format!("/proc/{process_id}/cmdline")).unwrap_or_default();
        let descriptors =
            || fs::read_dir(format!("/proc/{process_id}/fd")).into_iter().flatten().flatten();
        command_line.split(|byte| *byte == 0).any(|argument| argument == b"peer")
            && descriptors()
                .any(|entry| fs::read_link(entry.path()).is_ok_and(|path| path == data_directory))
    };
    let entries = fs::read_dir("/proc").ok()?.flatten();
    let process_id = entries
        .filter_map(|entry| entry.file_name().to_str()?.parse().ok())
        .find(has_directory_open)?;
    (!read_process_counters(process_id)?.is_paused).then_some(process_id)
}

/// Returns the numbers on each line of `path` whose first word `is_selected` accepts.
fn read_rows(path: &str, is_selected: impl Fn(&str) -> bool) -> anyhow::Result<Vec<Vec<u64>>> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {path}"))?;
    let rows = text.lines().filter_map(|line| line.trim_start().split_once([':', ' ']));
    let parse_numbers =
        |rest: &str| rest.split_whitespace().map_while(|word| word.parse().ok()).collect();
    Ok(rows.filter(|(name, _)| is_selected(name)).map(|(_, rest)| parse_numbers(rest)).collect())
}

fn sum_column(rows: &[Vec<u64>], index: usize) -> u64 {
    rows.iter().filter_map(|row| row.get(index)).sum()
}

/// Returns the host's busy and total CPU time since boot, in ticks. Stolen time counts as busy.
pub fn read_cpu_ticks() -> anyhow::Result<(u64, u64)> {
    let rows = read_rows("/proc/stat", |name| name == "cpu")?;
    let total_ticks: u64 = (0..8).map(|index| sum_column(&rows, index)).sum();
    Ok((total_ticks - sum_column(&rows, 3) - sum_column(&rows, 4), total_ticks))
}

/// Returns the host's memory that is in use and cannot be reclaimed.
pub fn read_used_memory_bytes() -> anyhow::Result<u64> {
    let rows = read_rows("/proc/meminfo", |name| matches!(name, "MemTotal" | "MemAvailable"))?;
    let (total, available) = rows.split_at_checked(1).context("/proc/meminfo has no MemTotal")?;
    Ok(sum_column(total, 0).saturating_sub(sum_column(available, 0)) << 10)
}

/// Returns the bytes received and sent on the interfaces that `is_selected` accepts.
pub fn read_traffic_bytes(is_selected: impl Fn(&str) -> bool) -> anyhow::Result<(u64, u64)> {
    let rows = read_rows("/proc/net/dev", is_selected)?;
    Ok((sum_column(&rows, 0), sum_column(&rows, 8)))
}
