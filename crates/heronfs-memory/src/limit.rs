//! The memory that this process may use.

use std::fs::read_to_string;
use std::path::Path;
use std::sync::LazyLock;

static LIMIT_BYTES: LazyLock<u64> = LazyLock::new(|| {
    let read_file = |path| read_to_string(path).unwrap_or_default();
    let cgroups = read_file("/proc/self/cgroup");
    let limits = [
        parse_total_memory(&read_file("/proc/meminfo")),
        read_cgroup_limit(Path::new("/sys/fs/cgroup"), &cgroups),
    ];
    limits.into_iter().flatten().min().unwrap_or(0)
});

/// Returns the host's memory in bytes, or the limit of this process's cgroup if that is lower. It is 0
/// if neither is known.
pub fn get_memory_limit() -> u64 {
    *LIMIT_BYTES
}

fn parse_total_memory(meminfo: &str) -> Option<u64> {
    let line = meminfo.lines().find_map(|line| line.strip_prefix("MemTotal:"))?;
    Some(line.trim().strip_suffix(" kB")?.parse::<u64>().ok()? << 10)
}

/// Returns the lowest limit of the cgroups in `cgroups`, the text of `/proc/self/cgroup`, and of
/// their ancestors.
fn read_cgroup_limit(root: &Path, cgroups: &str) -> Option<u64> {
    let read_limits = |line: &str| {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        let names: &[_] = match controllers {
            "" => &["memory.max", "memory.high"],
            "memory" => &["memory.limit_in_bytes"],
            _ => return None,
        };
        let paths = Path::new(path).ancestors().flat_map(|directory| {
            names.iter().map(move |name| root.join(controllers).join(directory).join(name))
        });
        paths.filter_map(|path| read_to_string(path).ok()?.trim().parse::<u64>().ok()).min()
    };
    cgroups.lines().filter_map(read_limits).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn total_memory_is_in_kibibytes() {
        assert_eq!(parse_total_memory("MemTotal:       16 kB\nMemFree: 1 kB\n"), Some(16_384));
    }

    #[test]
    fn lowest_limit_of_a_cgroup_and_its_ancestors_counts() {
        let root = tempfile::tempdir().unwrap();
        std::fs::create_dir_all(root.path().join("user/job")).unwrap();
        let limits = [
            ("user/memory.max", "4096\n"),
            ("user/job/memory.max", "max\n"),
            ("user/job/memory.high", "8192\n"),
        ];
        for (path, text) in limits {
            std::fs::write(root.path().join(path), text).unwrap();
        }
        assert_eq!(read_cgroup_limit(root.path(), "0::/user/job\n"), Some(4096));
        assert_eq!(read_cgroup_limit(root.path(), "0::/\n"), None);
    }
}
