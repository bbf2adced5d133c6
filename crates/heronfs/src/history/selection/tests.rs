use heronfs_proto::index::{Entry, EntryKind, Retirement, VersionId};

use super::*;

fn convert_milliseconds(text: &str) -> UnixTime {
    UnixTime(text.parse::<i64>().unwrap() * 1_000_000)
}

/// Parses `PATH CREATED_MS REMOVED_MS [ROOT[:COMMAND]], ...`. A path that ends in `/` is a directory.
/// Each file has its own content, or that of the first one if its path ends in `=`.
fn parse_removals(text: &str) -> Removals {
    let parse_removal = |(row, index): (&str, u64)| {
        let fields = Vec::from_iter(row.split_whitespace());
        let kind = if fields[0].ends_with('/') { EntryKind::Directory } else { EntryKind::File };
        let mut entry = Entry::new(VersionId(index), kind, convert_milliseconds(fields[1]));
        entry.size = if fields[0].ends_with(['/', '=']) { 0 } else { index };
        let mut numbers = fields.get(3).into_iter().flat_map(|it| it.split(':'));
        let mut parse_number = || numbers.next().map(|number| number.parse().unwrap());
        let cause = parse_number().map(NodeId).map(RetirementCause::RecursiveRemoval);
        let path = fields[0].trim_end_matches(['/', '=']).parse().unwrap();
        let cause = cause.unwrap_or(RetirementCause::Removal);
        let retirement = Retirement {
            command_id: parse_number().map(CommandId),
            ..Retirement::new(path, convert_milliseconds(fields[2]), cause)
        };
        RetiredEntry { entry, retirement, sequence: index }
    };
    text.split(',').zip(0..).map(parse_removal).collect()
}

fn select_indexes(
    removals: &Removals,
    renames: &[RenameRecord],
) -> Result<Vec<usize>, AmbiguousRemoval> {
    select_last_removal(removals, renames).map(|indexes| indexes.iter().map(|it| it.0).collect())
}

#[track_caller]
fn assert_selection(text: &str, expected: &[usize]) {
    assert_eq!(select_indexes(&parse_removals(text), &[]).as_deref(), Ok(expected), "{text}");
}

/// `expected` has the index of the first removal after each candidate time.
#[track_caller]
fn assert_refusal(text: &str, expected: &[usize]) {
    let removals = parse_removals(text);
    let describe =
        |&index: &usize| (get_time_before(&removals.get(index).unwrap()), removals.len() - index);
    let candidates = expected.iter().map(describe).collect();
    assert_eq!(select_indexes(&removals, &[]), Err(AmbiguousRemoval { candidates }), "{text}");
}

#[test]
fn sequence_of_single_removals_ends_only_at_a_long_pause() {
    assert_selection("a 0 60000, b 0 69000, c 0 69010", &[0, 1, 2]);
    assert_selection("a 0 60000, b 0 70000, c 0 70010", &[1, 2]);
    assert_selection("a 0 110, b 100 1200, c 0 1210", &[0, 1, 2]);
}

#[test]
fn commit_time_after_the_own_removal_is_no_write_between_removals() {
    assert_selection("a 0 100, b 900000 110, c 0 120", &[0, 1, 2]);
}

#[test]
fn write_between_single_removals_is_ambiguous() {
    assert_refusal("a 0 100, b 0 120, output 110 130", &[0, 1]);
    assert_refusal("log 0 100, b 0 105, log 110 130, c 120 140, d 135 150", &[0, 2, 3]);
}

#[test]
fn path_that_a_rename_has_filled_again_is_ambiguous_unless_it_is_first() {
    assert_selection("a 0 100, a 0 110, b 0 120", &[1, 2]);
    assert_refusal("b 0 90, a 0 100, a 0 110", &[0, 2]);
}

#[test]
fn restored_file_that_is_removed_again_is_not_ambiguous() {
    assert_selection("a 0 100, b 0 105, a= 110 130", &[0, 1, 2]);
}

#[test]
fn recursive_removal_excludes_earlier_removals_in_its_tree_but_not_beside_it() {
    assert_selection("t/a 0 10, t/b 0 20 1:1, t/ 0 3600000 1:1", &[1, 2]);
    assert_selection("s/ 0 10 2:2, a 0 15, t/b 0 20 1:1, t/ 0 20 1:1", &[0, 1, 2, 3]);
}

#[test]
fn repeated_removal_has_the_newest_of_the_files_that_were_rewritten_after_an_interruption() {
    assert_selection("a 0 9 1:1, b 0 9 1:1, a 30000 60000 1:2", &[1, 2]);
}

#[test]
fn repeated_removal_is_whole_although_one_file_was_restored_after_an_interruption() {
    assert_selection("a 0 9 1:1, b 0 9 1:1, a= 1000 2000 1:2", &[1, 2]);
}

#[test]
fn command_keeps_the_first_version_of_a_file_that_a_job_creates_again() {
    for time in [20, 2000, 60_000] {
        assert_selection(&format!("a 0 9 1:1, b 0 9 1:1, b 15 {time} 1:1"), &[0, 1]);
    }
}

#[test]
fn command_includes_removals_between_its_batches_except_of_temporary_files() {
    assert_selection("a 0 9 1:1, z/b 0 15, a 10 16, z/tmp 12 17, z/ 0 20 1:1", &[0, 1, 4]);
}

#[test]
fn repeated_removal_omits_a_path_that_was_emptied_after_the_interruption() {
    assert_selection("t/a 0 9 1:1, t/b 0 9 1:1, t/a= 20 30, t/ 0 40 1:2", &[1, 3]);
    let removals = parse_removals("t/a 0 9 1:1, t/b 0 9 1:1, t/c= 20 40 1:2, t/ 0 40 1:2");
    let rename = RenameRecord {
        source: "t/a".parse().unwrap(),
        destination: "t/c".parse().unwrap(),
        node_id: NodeId(2),
        is_directory: false,
        created: convert_milliseconds("20"),
        time: convert_milliseconds("30"),
        sequence: 1,
    };
    assert_eq!(select_indexes(&removals, &[rename]), Ok(vec![1, 2, 3]));
}

#[test]
fn recursive_removals_without_ids_are_whole_unless_a_file_was_written_between_them() {
    assert_selection("a 0 9 1, b 0 60000 1", &[0, 1]);
    assert_selection("a 0 9 1, b 0 9 1, a= 1000 2000 1", &[0, 1, 2]);
    assert_refusal("a 0 9 1, b 0 9 1, a 30000 60000 1", &[0, 2]);
    assert_refusal("a 0 9 1, b 0 9 1, a 30000 60000 1:2", &[0, 2]);
}
