//! Decides which retired entries `undelete -r` restores.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfs_proto::index::{RetiredEntry, RetirementCause, UnixTime};

/// A pause of this length always ends a sequence of removals.
const MAX_PAUSE: Duration = Duration::from_secs(10);
/// A pause of this length separates a sequence from the cleanup of a program that wrote just before,
/// if it is [`CLEANUP_PAUSE_FACTOR`] times longer than that cleanup and than any later pause.
const MIN_CLEANUP_PAUSE: Duration = Duration::from_secs(1);
const CLEANUP_PAUSE_FACTOR: u32 = 4;
/// Removals of one cause belong to one `rm -r` if a shorter pause separates them.
const MIN_UNDO_PAUSE: Duration = Duration::from_secs(1);

/// Returns whether `retired` was removed, not replaced.
pub fn is_removal(retired: &RetiredEntry) -> bool {
    retired.retirement.cause != RetirementCause::Replacement
}

/// Returns whether `retired` was part of the tree at `time`.
pub fn existed_at(retired: &RetiredEntry, time: UnixTime) -> bool {
    retired.entry.created <= time && time < retired.retirement.time
}

fn measure_interval(start: UnixTime, end: UnixTime) -> Duration {
    Duration::from_nanos(end.0.abs_diff(start.0))
}

/// Returns whether a removal at `time` can belong to a sequence whose other removals are after `start`.
pub fn is_within_pause(time: UnixTime, start: UnixTime) -> bool {
    time >= start || measure_interval(time, start) < MAX_PAUSE
}

/// Returns whether the `rm -r` that made the last of the `earlier` removals was undone before the
/// `later` ones, `pause` after it. They then include a restored file, or repeat its last one.
fn is_undone(earlier: &[RetiredEntry], later: &[RetiredEntry], pause: Duration) -> bool {
    let Some(RetiredEntry { retirement: end, .. }) = earlier.last() else { return false };
    let is_file = |it: &&RetiredEntry| !it.entry.is_directory();
    let get_content = |RetiredEntry { entry, .. }: &RetiredEntry| {
        (entry.modified, entry.size, entry.blobs.first().map(|blob| blob.blob_id))
    };
    let new_files = later.iter().filter(is_file).filter(|it| it.entry.created > end.time);
    let new_contents = BTreeSet::from_iter(new_files.clone().map(get_content));
    let mut files = earlier.iter().filter(is_file).filter(|it| it.retirement.cause == end.cause);
    let is_repeated = |last: &RetiredEntry| {
        new_files.clone().any(|it| it.retirement.path == last.retirement.path)
    };
    pause >= MAX_PAUSE && files.clone().next_back().is_some_and(is_repeated)
        || files.any(|file| new_contents.contains(&get_content(file)))
}

/// Returns the index of the last removal before `index` that belongs to the same `rm -r`. Other
/// programs can remove files between its batches. An interrupted command has the cause of the next.
fn find_earlier_part(removals: &[RetiredEntry], index: usize) -> Option<usize> {
    let current = &removals[index].retirement;
    let RetirementCause::RecursiveRemoval(_) = current.cause else { return None };
    let measure_pause = |it: usize| measure_interval(removals[it].retirement.time, current.time);
    let earlier_index = (0..index)
        .rev()
        .take_while(|&it| it + 1 == index || measure_pause(it) < MAX_PAUSE)
        .find(|&it| removals[it].retirement.cause == current.cause)?;
    let pause = measure_pause(earlier_index);
    (pause < MIN_UNDO_PAUSE || !is_undone(&removals[..=earlier_index], &removals[index..], pause))
        .then_some(earlier_index)
}

/// Returns the index at which the last sequence of `removals` starts. They are sorted by their order.
pub fn find_sequence_start(removals: &[RetiredEntry]) -> usize {
    // The last commit of an entry in the sequence. An earlier state of the tree would lack it.
    let mut last_write = UnixTime(i64::MIN);
    let (mut longest_pause, mut paths) = (Duration::ZERO, BTreeSet::new());
    // The earliest known removal of an `rm -r` in the sequence.
    let mut command_start = removals.len();
    for index in (1..removals.len()).rev() {
        let (previous, current) = (&removals[index - 1].retirement, &removals[index].retirement);
        paths.insert(&current.path);
        // A later time is from clocks that were wrong.
        if removals[index].entry.created <= current.time {
            last_write = last_write.max(removals[index].entry.created);
        }
        if let Some(earlier_index) = find_earlier_part(removals, index) {
            command_start = command_start.min(earlier_index);
        }
        if index > command_start {
            continue;
        }
        if let RetirementCause::RecursiveRemoval(_) = current.cause {
            // The command's own directory is not listed if it is above the restored tree.
            let contains_previous = |RetiredEntry { retirement, .. }: &RetiredEntry| {
                retirement.cause == current.cause
                    && previous.path.strip_prefix(&retirement.path).is_some()
            };
            if removals[index..].iter().any(contains_previous) {
                return index;
            }
        }
        // A rename has filled the path again. Format 2 also reports that replacement as a removal.
        if paths.contains(&previous.path) {
            return index;
        }
        let pause = measure_interval(previous.time, current.time);
        let cleanup = measure_interval(last_write, previous.time);
        let pause_limit = cleanup.max(longest_pause) * CLEANUP_PAUSE_FACTOR;
        if last_write > previous.time || pause >= pause_limit.clamp(MIN_CLEANUP_PAUSE, MAX_PAUSE) {
            return index;
        }
        longest_pause = longest_pause.max(pause);
    }
    0
}

#[cfg(test)]
mod tests {
    use heronfs_proto::index::{Entry, EntryKind, NodeId, Retirement, VersionId};

    use super::super::{Selector, select_entries};
    use super::*;

    /// `times` are those of the commit and of the removal of each entry, in milliseconds.
    fn build_removals(times: &[(i64, i64)]) -> Vec<RetiredEntry> {
        let build_removal =
            |(&(created_ms, removed_ms), number): (&(i64, i64), u64)| RetiredEntry {
                entry: Entry::new(
                    VersionId(number),
                    EntryKind::File,
                    UnixTime(created_ms * 1_000_000),
                ),
                retirement: Retirement {
                    path: format!("tree/{number}").parse().unwrap(),
                    time: UnixTime(removed_ms * 1_000_000),
                    cause: RetirementCause::Removal,
                },
                sequence: 0,
            };
        times.iter().zip(0..).map(build_removal).collect()
    }

    #[test]
    fn sequence_starts_after_a_long_pause_a_write_or_a_cleanup() {
        for (case, times, expected_start) in [
            ("slow removal", [(0, 60_000), (0, 69_000), (0, 69_010)], 0),
            ("slow removal of new files", [(0, 10), (0, 2010), (0, 4010)], 0),
            ("long pause", [(0, 60_000), (0, 70_000), (0, 70_010)], 1),
            ("write in between", [(0, 100), (110, 120), (0, 130)], 1),
            ("journal of the last transaction", [(0, 110), (100, 1200), (0, 1210)], 1),
            ("commit time in the future", [(0, 100), (900_000, 110), (0, 120)], 0),
        ] {
            assert_eq!(find_sequence_start(&build_removals(&times)), expected_start, "{case}");
        }
    }

    #[test]
    fn sequence_removes_no_path_twice() {
        let mut removals = build_removals(&[(0, 60_000), (0, 60_010), (0, 60_020)]);
        removals[2].retirement.path = removals[0].retirement.path.clone();
        assert_eq!(find_sequence_start(&removals), 1);
    }

    /// The index does not know which process removed an entry.
    #[test]
    #[should_panic(expected = "the temporary file is restored")]
    fn sequence_excludes_a_temporary_file_that_was_removed_just_before_it() {
        let removals = build_removals(&[(60_000, 60_100), (0, 60_200), (0, 60_210)]);
        assert_eq!(find_sequence_start(&removals), 1, "the temporary file is restored");
    }

    #[test]
    fn recursive_removal_is_one_sequence_without_earlier_removals_in_its_tree() {
        let mut removals = build_removals(&[(0, 10), (0, 20), (0, 3_600_000)]);
        for removal in &mut removals[1..] {
            removal.retirement.cause = RetirementCause::RecursiveRemoval(NodeId(2));
        }
        assert_eq!(find_sequence_start(&removals), 0);
        removals[2].retirement.path = "tree".parse().unwrap();
        assert_eq!(find_sequence_start(&removals), 1);
    }

    /// Returns the versions that `undelete -r` selects. Each of `removals` is a name, the times of its
    /// modification and removal in milliseconds, and whether `rm -r` of an ancestor removed it. Its
    /// commit directly precedes the removal.
    fn select_versions(removals: &[(&str, i64, i64, bool)]) -> Vec<u64> {
        let times = Vec::from_iter(removals.iter().map(|it| (it.2 - 1, it.2)));
        let mut history = build_removals(&times);
        for (retired, &(name, modified_ms, _, is_recursive)) in history.iter_mut().zip(removals) {
            retired.retirement.path = format!("tree/{name}").parse().unwrap();
            retired.entry.modified = UnixTime(modified_ms * 1_000_000);
            if is_recursive {
                retired.retirement.cause = RetirementCause::RecursiveRemoval(NodeId(99));
            }
        }
        let remote = &"/data/tree".parse().unwrap();
        let selector = Selector { remote, recursive: true, at: None, since: None };
        let (_, entries) = select_entries(history, &selector).unwrap();
        entries.values().map(|entry| entry.version.0).collect()
    }

    #[test]
    fn recursive_removal_excludes_an_interrupted_one_that_was_undone() {
        let renamed =
            [("a", 1, 9, true), ("b", 2, 9, true), ("a", 3, 2000, true), ("c", 2, 2000, true)];
        assert_eq!(select_versions(&renamed), [2, 3]);
        let rewritten = [("a", 1, 9, true), ("a", 2, 60_000, true), ("b", 3, 60_000, true)];
        assert_eq!(select_versions(&rewritten), [1, 2]);
    }

    /// The index does not record which command removed an entry.
    #[test]
    #[should_panic(expected = "the older version is restored")]
    fn recursive_removal_excludes_an_interrupted_one_whose_files_were_partly_rewritten() {
        let removals = [("a", 1, 9, true), ("b", 2, 9, true), ("a", 3, 60_000, true)];
        assert_eq!(select_versions(&removals), [2], "the older version is restored");
    }

    #[test]
    #[should_panic(expected = "the removal is divided")]
    fn recursive_removal_is_whole_although_a_job_rewrites_its_last_file_much_later() {
        let removals = [("a", 1, 9, true), ("b", 2, 9, true), ("b", 3, 60_000, true)];
        assert_eq!(select_versions(&removals), [0, 1], "the removal is divided");
    }

    #[test]
    #[should_panic(expected = "the removal is divided")]
    fn recursive_removal_includes_an_interrupted_one_of_which_one_file_was_restored() {
        let removals = [("a", 1, 9, true), ("b", 2, 9, true), ("a", 1, 2000, true)];
        assert_eq!(select_versions(&removals).len(), 2, "the removal is divided");
    }

    #[test]
    fn recursive_removal_keeps_the_first_version_of_a_file_that_a_job_recreates() {
        for time in [20, 2000] {
            let removals = [("a", 1, 9, true), ("b", 2, 9, true), ("b", 15, time, true)];
            assert_eq!(select_versions(&removals), [0, 1]);
        }
    }

    #[test]
    fn recursive_removal_includes_the_removals_between_its_batches() {
        let removals = [("a", 1, 9, true), ("z/b", 2, 15, false), ("z", 3, 20, true)];
        assert_eq!(select_versions(&removals), [0, 2, 1]);
    }
}
