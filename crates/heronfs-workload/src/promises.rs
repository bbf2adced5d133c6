//! Checks reads and listings against the recorded writes and deletes.
//!
//! Each path has one writer, whose mutations have increasing generations.

use std::collections::BTreeMap;

use crate::{Event, Listing, Operation, Outcome, Record};

/// A read may return an earlier version for this many seconds after an acknowledgement.
const STALENESS_BOUND_SECONDS: f64 = 10.0;

#[derive(Clone, Copy)]
struct Mutation<'a> {
    is_delete: bool,
    operation: &'a Operation,
}

/// The mutations of one path by generation. A later record of a generation replaces the earlier.
#[derive(Default)]
struct History<'a>(BTreeMap<u64, Mutation<'a>>);

impl History<'_> {
    /// Returns whether an observer may see the file `generation`, or no file if it is `None`.
    /// It must see every mutation acknowledged before `visible_before`, and none that started
    /// after `end`.
    fn permits(&self, generation: Option<u64>, visible_before: f64, end: f64) -> bool {
        let floor = self.find_last_acknowledged(visible_before);
        let is_visible = |(number, Mutation { operation, .. }): &(&u64, &Mutation<'_>)| {
            operation.start <= end
                && match operation.outcome {
                    Outcome::Ok => Some(**number) >= floor,
                    Outcome::Unavailable(_) | Outcome::NotFound => false,
                    // It may commit after later generations.
                    Outcome::Unknown | Outcome::Failed(_) | Outcome::Wrong(_) => true,
                }
        };
        let get_result =
            |(number, mutation): (&u64, &Mutation<'_>)| (!mutation.is_delete).then_some(*number);
        (generation.is_none() && floor.is_none())
            || self.0.iter().filter(is_visible).map(get_result).any(|result| result == generation)
    }

    fn find_last_acknowledged(&self, time: f64) -> Option<u64> {
        let is_acknowledged = |mutation: &Mutation<'_>| {
            mutation.operation.outcome.is_ok() && mutation.operation.end() < time
        };
        self.0.iter().rfind(|(_, mutation)| is_acknowledged(mutation)).map(|(number, _)| *number)
    }
}

/// The histories of all paths.
pub(crate) struct Checker<'a> {
    histories: BTreeMap<&'a str, History<'a>>,
    clock_skew_seconds: f64,
}

impl<'a> Checker<'a> {
    /// `clock_skew_seconds` is the largest difference between the clocks of two hosts.
    pub fn new(records: &'a [Record], clock_skew_seconds: f64) -> Self {
        let mut histories: BTreeMap<_, History<'_>> = BTreeMap::new();
        for record in records {
            if let Event::Write(operation) | Event::Delete(operation) = &record.event {
                let mutation =
                    Mutation { is_delete: matches!(record.event, Event::Delete(_)), operation };
                let history = histories.entry(operation.path.as_str()).or_default();
                history.0.insert(operation.generation.unwrap_or(0), mutation);
            }
        }
        Self { histories, clock_skew_seconds }
    }

    /// Returns the last record of every write and delete.
    pub fn list_mutations(&self) -> impl Iterator<Item = (bool, &'a Operation)> {
        let mutations = self.histories.values().flat_map(|history| history.0.values());
        mutations.map(|mutation| (mutation.is_delete, mutation.operation))
    }

    /// Returns whether the records include any mutation of `path`.
    pub fn has_history(&self, path: &str) -> bool {
        self.histories.contains_key(path)
    }

    /// Describes each promise that `record` violates.
    pub fn find_violations(&self, record: &Record) -> Vec<String> {
        let (operation, causes) = match &record.event {
            Event::Read(read) => {
                (read, Vec::from_iter(self.check_read(read, STALENESS_BOUND_SECONDS)))
            }
            Event::Audit(read) => (read, Vec::from_iter(self.check_audit(read))),
            Event::List(listing) => (&listing.operation, self.check_listing(listing)),
            Event::Write(write @ Operation { outcome: Outcome::Wrong(cause), .. }) => {
                (write, vec![cause.clone()])
            }
            _ => return Vec::new(),
        };
        let (host, path, start) = (record.host, &operation.path, operation.start);
        causes.iter().map(|cause| format!("host {host} at {start:.3}: {path}: {cause}")).collect()
    }

    fn check_audit(&self, read: &Operation) -> Option<String> {
        match &read.outcome {
            Outcome::Ok | Outcome::NotFound | Outcome::Wrong(_) => self.check_read(read, 0.0),
            outcome => Some(format!("unreadable in the audit: {outcome:?}")),
        }
    }

    fn check_read(&self, read: &Operation, staleness_seconds: f64) -> Option<String> {
        let generation = match &read.outcome {
            Outcome::Wrong(cause) => return Some(cause.clone()),
            Outcome::Failed(cause) => {
                return Some(format!("not a clear unavailable error: {cause}"));
            }
            Outcome::NotFound => None,
            _ => Some(read.generation?),
        };
        let history = self.histories.get(read.path.as_str())?;
        let visible_before = read.start - staleness_seconds - self.clock_skew_seconds;
        if history.permits(generation, visible_before, read.end() + self.clock_skew_seconds) {
            return None;
        }
        let floor = history.find_last_acknowledged(visible_before);
        let expected = floor.map_or("none".to_owned(), |floor| floor.to_string());
        Some(match generation {
            None => format!("not found, but generation {expected} was acknowledged"),
            Some(generation) => format!(
                "generation {generation} is stale, refused or unwritten; \
                 the last acknowledged one is {expected}"
            ),
        })
    }

    /// A listing never comes from a cache, so it must include every acknowledged mutation.
    fn check_listing(&self, Listing { operation, names }: &Listing) -> Vec<String> {
        let prefix = format!("{}/", operation.path.trim_end_matches('/'));
        let visible_before = operation.start - self.clock_skew_seconds;
        let end = operation.end() + self.clock_skew_seconds;
        let check_entry = |(path, history): (&&str, &History<'_>)| {
            let name = path.strip_prefix(&prefix).filter(|name| !name.contains('/'))?;
            if names.iter().any(|listed| listed == name) {
                let permits = |number: &u64| history.permits(Some(*number), visible_before, end);
                (!history.0.keys().any(permits))
                    .then(|| format!("deleted or refused file {name} is listed"))
            } else {
                (!history.permits(None, visible_before, end))
                    .then(|| format!("acknowledged file {name} is not listed"))
            }
        };
        let is_answered = matches!(operation.outcome, Outcome::Ok | Outcome::NotFound);
        self.histories.iter().filter(|_| is_answered).filter_map(check_entry).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_operation(start: f64, generation: Option<u64>, outcome: Outcome) -> Operation {
        let path = "/data/a".to_owned();
        Operation { path, start, seconds: 1.0, generation, outcome, ..Operation::default() }
    }

    fn count_violations(event: Event) -> usize {
        let history = [
            Event::Write(build_operation(0.0, Some(0), Outcome::Ok)),
            Event::Write(build_operation(100.0, Some(1), Outcome::Unknown)),
            Event::Write(build_operation(100.0, Some(1), Outcome::Ok)),
            Event::Write(build_operation(200.0, Some(2), Outcome::Unavailable(String::new()))),
            Event::Delete(build_operation(300.0, Some(3), Outcome::Ok)),
            Event::Write(build_operation(400.0, Some(4), Outcome::Unknown)),
        ];
        let records = history.map(|event| Record { host: 0, event });
        Checker::new(&records, 0.5).find_violations(&Record { host: 1, event }).len()
    }

    #[test]
    fn reads_may_return_only_recent_or_concurrent_generations() {
        let cases = [
            (50.0, Some(0), 0),
            (50.0, Some(1), 1),
            (50.0, None, 1),
            (110.0, Some(0), 0),
            (112.0, Some(0), 1),
            (250.0, Some(1), 0),
            (250.0, Some(2), 1),
            (300.5, None, 0),
            (350.0, Some(1), 1),
            (450.0, None, 0),
            (450.0, Some(4), 0),
            (450.0, Some(9), 1),
        ];
        for (start, generation, expected) in cases {
            let outcome = if generation.is_some() { Outcome::Ok } else { Outcome::NotFound };
            let read = Event::Read(build_operation(start, generation, outcome));
            assert_eq!(count_violations(read), expected, "{generation:?} at {start}");
        }
    }

    #[test]
    fn unavailable_violates_only_an_audit() {
        let read = build_operation(50.0, None, Outcome::Unavailable(String::new()));
        assert_eq!(count_violations(Event::Read(read.clone())), 0);
        assert_eq!(count_violations(Event::Audit(read)), 1);
        let wrong = build_operation(50.0, Some(0), Outcome::Wrong(String::new()));
        assert_eq!(count_violations(Event::Read(wrong)), 1);
    }

    #[test]
    fn listings_include_acknowledged_files_and_omit_deleted_ones() {
        for (start, is_listed, expected) in
            [(5.0, true, 0), (5.0, false, 1), (302.0, true, 1), (302.0, false, 0)]
        {
            let operation =
                Operation { path: "/data".into(), ..build_operation(start, None, Outcome::Ok) };
            let names = Vec::from_iter(is_listed.then(|| "a".to_owned()));
            assert_eq!(count_violations(Event::List(Listing { operation, names })), expected);
        }
    }
}
