//! Converts the records of all hosts to a history, and assigns its violations to those records.
//!
//! Each path has one writer, whose mutations have increasing generations.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfs_check::find_violations;
use heronfs_check::history::{
    self, Condition, History, Interface, MAX_STALENESS, Request, Response,
};

use crate::{Event, Listing, Operation, Outcome, Record};

/// The last record of a write or a delete.
struct Mutation<'a> {
    record_index: usize,
    is_delete: bool,
    operation: &'a Operation,
}

/// The records of a run, with the mutations of each path by generation.
pub(crate) struct MergedRecords<'a> {
    records: &'a [Record],
    /// In the order of their paths. An index in this list is the `name_index` in the history.
    files: Vec<(&'a str, BTreeMap<u64, Mutation<'a>>)>,
}

fn convert_seconds(seconds: f64) -> Duration {
    Duration::try_from_secs_f64(seconds).unwrap_or_default()
}

fn get_parent(path: &str) -> &str {
    path.rsplit_once('/').unwrap_or_default().0
}

/// Each operation is a process of its own, so `record_index` also identifies its client.
fn convert_operation(
    record_index: usize,
    operation: &Operation,
    request: Request,
    response: Response,
) -> history::Operation {
    let path = &operation.path;
    let directory =
        if request == Request::List { path.trim_end_matches('/') } else { get_parent(path) };
    history::Operation {
        client_index: record_index,
        interface: Interface::Cli,
        directory_index: crate::derive_number(0, directory),
        start: convert_seconds(operation.start),
        end: convert_seconds(operation.end()),
        may_fail: true,
        max_staleness: Duration::ZERO,
        request,
        response,
    }
}

impl Mutation<'_> {
    fn to_operation(&self, name_index: usize, content_id: u64) -> history::Operation {
        let request = match self.is_delete {
            true => Request::Delete { name_index },
            false => Request::Put { name_index, content_id, condition: Condition::Always },
        };
        let response = match self.operation.outcome.clone() {
            Outcome::Ok => Response::Acknowledged,
            Outcome::NotFound => Response::NotFound,
            Outcome::Unavailable(cause) => Response::Unavailable(cause),
            Outcome::Unknown => Response::Unknown(String::new()),
            Outcome::Failed(cause) => Response::Unknown(cause),
            Outcome::Wrong(cause) => Response::Invalid(cause),
        };
        convert_operation(self.record_index, self.operation, request, response)
    }
}

impl<'a> MergedRecords<'a> {
    pub fn new(records: &'a [Record]) -> Self {
        let mut files = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (record_index, Record { event, .. }) in records.iter().enumerate() {
            if let Event::Write(operation) | Event::Delete(operation) = event {
                let is_delete = matches!(event, Event::Delete(_));
                let mutations = files.entry(operation.path.as_str()).or_default();
                mutations.insert(
                    operation.generation.unwrap_or(0),
                    Mutation { record_index, is_delete, operation },
                );
            }
        }
        Self { records, files: Vec::from_iter(files) }
    }

    /// Returns the last record of every write and delete.
    pub fn list_mutations(&self) -> impl Iterator<Item = (bool, &'a Operation)> {
        let mutations = self.files.iter().flat_map(|(_, mutations)| mutations.values());
        mutations.map(|mutation| (mutation.is_delete, mutation.operation))
    }

    /// Returns whether the records include any mutation of `path`.
    pub fn has_history(&self, path: &str) -> bool {
        self.find_name_index(path).is_some()
    }

    fn find_name_index(&self, path: &str) -> Option<usize> {
        self.files.binary_search_by_key(&path, |(path, _)| path).ok()
    }

    /// Describes the violations of each record, by its index. `clock_skew_seconds` is the largest
    /// difference between the clocks of two hosts.
    pub fn describe_violations(&self, clock_skew_seconds: f64) -> BTreeMap<usize, Vec<String>> {
        let history = History {
            operations: self.list_operations(),
            clock_skew: Some(convert_seconds(clock_skew_seconds)),
            ..History::default()
        };
        let mut descriptions = BTreeMap::<_, Vec<_>>::new();
        for violation in find_violations(&history) {
            let record_index = violation.operation.client_index;
            let path = violation.name_index.map(|index| format!("{}: ", self.files[index].0));
            let Record { host, event } = &self.records[record_index];
            let event = match event {
                Event::List(listing) => format!("List({:?})", listing.operation),
                event => format!("{event:?}"),
            };
            let text =
                format!("host {host}: {}{}: {event}", path.unwrap_or_default(), violation.cause);
            descriptions.entry(record_index).or_default().push(text);
        }
        descriptions
    }

    fn list_operations(&self) -> Vec<history::Operation> {
        let mut operations = Vec::new();
        for (name_index, (_, mutations)) in self.files.iter().enumerate() {
            // The generations give the order, even if the wall clock is rounded or has stepped back.
            let mut min_start = Duration::ZERO;
            for (&generation, mutation) in mutations {
                let mut operation = mutation.to_operation(name_index, generation);
                if operation.response == Response::Acknowledged {
                    operation.start = operation.start.max(min_start);
                    operation.end = operation.end.max(min_start);
                    min_start = operation.end + Duration::from_nanos(1);
                }
                operations.push(operation);
            }
        }
        for (index, record) in self.records.iter().enumerate() {
            operations.extend(match &record.event {
                Event::Read(read) => Some(self.convert_read(index, read, false)),
                Event::Audit(read) => Some(self.convert_read(index, read, true)),
                Event::List(listing) => self.convert_listing(index, listing),
                _ => None,
            });
        }
        operations
    }

    /// An audit must succeed and return the last acknowledged generation.
    fn convert_read(
        &self,
        record_index: usize,
        read: &Operation,
        is_audit: bool,
    ) -> history::Operation {
        let response = match (read.outcome.clone(), read.generation) {
            (Outcome::Wrong(cause) | Outcome::Failed(cause), _) => Response::Invalid(cause),
            (Outcome::NotFound, _) => Response::NotFound,
            // The bytes before a failure must be fresh too.
            (outcome, Some(generation)) if outcome.is_ok() || !is_audit => {
                Response::Found(vec![generation])
            }
            // The file is too short to contain its generation.
            (Outcome::Ok, _) => Response::Acknowledged,
            (outcome, _) => Response::Unavailable(format!("{outcome:?}")),
        };
        let name_index = self.find_name_index(&read.path).unwrap_or(self.files.len());
        let request = Request::Read { name_index, offset: 0, length: u64::MAX };
        history::Operation {
            may_fail: !is_audit,
            max_staleness: if is_audit { Duration::ZERO } else { MAX_STALENESS },
            ..convert_operation(record_index, read, request, response)
        }
    }

    fn convert_listing(
        &self,
        record_index: usize,
        listing: &Listing,
    ) -> Option<history::Operation> {
        let Listing { operation, names } = listing;
        let directory = operation.path.trim_end_matches('/');
        let indexes =
            names.iter().filter_map(|name| self.find_name_index(&format!("{directory}/{name}")));
        matches!(operation.outcome, Outcome::Ok | Outcome::NotFound).then(|| {
            convert_operation(
                record_index,
                operation,
                Request::List,
                Response::Names(indexes.collect()),
            )
        })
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
        let records = Vec::from_iter(
            history.into_iter().chain([event]).map(|event| Record { host: 0, event }),
        );
        MergedRecords::new(&records).describe_violations(0.5).into_values().flatten().count()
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
