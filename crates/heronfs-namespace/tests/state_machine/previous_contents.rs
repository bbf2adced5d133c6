//! Paths that have two contents within one second.

use std::time::Duration;

use heronfs_proto::index::*;

use crate::fixture::*;

/// Applies `steps` to a volume without retention. Returns whether the index reports the second of
/// the last step as shared for `a/b/file`, a minute later.
fn is_second_shared(steps: &str) -> bool {
    let group = &mut Group::create_volume();
    group.apply_mutation(Mutation::SetRetention(Duration::ZERO)).unwrap();
    for step in steps.split("; ") {
        group.now.0 += 1000;
        let mutation = match Vec::from_iter(step.split(' '))[..] {
            ["sleep"] => {
                group.advance_time(Duration::from_secs(60));
                continue;
            }
            ["put", path, content] => {
                let blake3 = Some(build_hash(content.parse().unwrap()));
                build_commit(path, Content { blake3, ..Content::default() })
            }
            ["chmod", path] => Mutation::SetAttributes {
                path: parse_path(path),
                condition: Condition::Always,
                attributes: Attributes { mode: Some(0o600), ..Attributes::default() },
            },
            ["mv", source, destination] => build_rename(source, destination),
            ["rm", path] => build_remove(path, RemoveMode::Recursive),
            _ => panic!("unknown step {step:?}"),
        };
        group.apply_mutation(mutation).unwrap();
    }
    let second = group.now.truncate_to_second();
    group.advance_time(Duration::from_secs(60));
    // Each removal expires records of earlier seconds.
    for _ in 0..5 {
        group.put_file("temporary", 0).unwrap();
    }
    let path = parse_path("a/b/file");
    let query = Query::ListVersions { path, is_recursive: false, start_after: None, limit: 1 };
    let Ok(Reply::Versions(page)) = group.run_query(query) else { panic!("expected versions") };
    page.items[0].shared_second == Some(second)
}

#[test]
fn second_of_two_contents_of_a_path_is_shared() {
    for steps in [
        "put a/b/file 1; put a/b/file 2",
        "put a/b/file 1; put a/b/file 2; put a/b/file 2",
        "put a/b/file 1; rm a/b/file; put a/b/file 2",
        "put a/b/file 1; rm a; put a/b/file 2",
        "put a/b/file 1; mv a/b/file c; put a/b/file 2",
        "put a/b/file 1; mv a c; put a/b/file 2",
        "put a/b/file 1; sleep; chmod a/b/file; put a/b/file 2",
        "put a/b/file 1; put c/b/file 2; sleep; chmod a/b/file; mv a d; mv c a",
        "put c/b/file 1; sleep; mv c a; put a/b/file 2",
        "put c/b/file 1; put d/b/file 2; sleep; mv c a; rm a; mv d a",
    ] {
        assert!(is_second_shared(steps), "{steps}");
    }
}

#[test]
fn second_of_one_content_of_a_path_is_not_shared() {
    for steps in [
        "put a/b/file 1",
        "put a/b/file 1; put a/b/file 1",
        "put a/b/file 1; mv a/b/file c; mv c a/b/file",
        "put a/b/new 1; mv a/b/new a/b/file",
        "put a/b/file 1; put a/b/file 2; sleep; put c 1; put a/b/file 3",
        "put a/b/file 1; sleep; put c 1; mv a/b/file d; put a/b/file 2",
        "put a/b/file 1; sleep; put c 1; rm a; put a/b/file 2",
        "put a/b/file 1; put c/b/file 2; sleep; mv a d; mv c a",
    ] {
        assert!(!is_second_shared(steps), "{steps}");
    }
}
