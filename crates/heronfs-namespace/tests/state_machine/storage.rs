//! Snapshots, slots and checksums.

use std::collections::BTreeMap;

use heronfs_namespace::{Command, Namespace, Operation, StorageError};
use heronfs_proto::codec::DecodeError;
use heronfs_proto::index::*;
use heronfs_proto::{FeatureLevel, RingKey};
use redb::{ReadableDatabase, ReadableTable, TableDefinition, TableHandle};

use crate::fixture::*;

fn create_populated_volume() -> Group {
    let mut group = Group::create_volume();
    for index in 0..20 {
        group.put_file(&format!("{}/{}", index % 3, index % 4), index * CHUNK_BYTES).unwrap();
    }
    group
}

pub fn export_pages(group: &Group) -> Vec<Vec<u8>> {
    let transaction = group.database.begin_read().unwrap();
    let (mut pages, mut next) = (Vec::new(), Some(Vec::new()));
    while let Some(cursor) = next {
        let page = group.namespace.export_page(&transaction, &cursor, 1024).unwrap();
        assert!(page.data.len() <= 1024);
        pages.push(page.data);
        next = page.next;
    }
    pages
}

#[test]
fn key_ranges_that_are_split_and_imported_in_any_order_give_the_same_state() {
    let (source, mut copy) = (create_populated_volume(), Group::create_volume());
    copy.namespace = Namespace::new(RingKey(1), 1);
    let (snapshot, namespace) = (source.database.begin_read().unwrap(), &source.namespace);
    let transaction = copy.database.begin_write().unwrap();
    let (mut ranges, mut split_count) = (vec![(Vec::new(), None::<Vec<u8>>)], 0);
    while let Some((start, end)) = ranges.pop() {
        let page = namespace.export_range(&snapshot, &start, end.as_deref(), 200).unwrap();
        assert!(page.data.len() > 1, "the range from {start:?} is empty");
        copy.namespace.import_page(&transaction, &page.data).unwrap();
        let Some(next) = page.next else { continue };
        let middle = namespace.find_middle_key(&snapshot, &next, end.as_deref()).unwrap();
        ranges.push((next, middle.clone().or(end.clone())));
        split_count += usize::from(middle.is_some());
        ranges.extend(middle.map(|middle| (middle, end)));
    }
    transaction.commit().unwrap();
    assert!(split_count > 5);
    assert_eq!(export_pages(&copy), export_pages(&source));
}

#[test]
fn imported_snapshot_continues_like_its_source_and_leaves_other_slots_alone() {
    let (mut source, mut copy) = (create_populated_volume(), Group::create_volume());
    let empty_pages = export_pages(&copy);
    let empty_slot = std::mem::replace(&mut copy.namespace, Namespace::new(RingKey(1), 1));
    let transaction = copy.database.begin_write().unwrap();
    for page in export_pages(&source) {
        copy.namespace.import_page(&transaction, &page).unwrap();
    }
    transaction.commit().unwrap();

    let request = IndexRequest::Mutate {
        request_id: source.create_request_id(),
        mutations: vec![build_rename("0", "moved")],
    };
    assert_eq!(copy.apply_request(request.clone()), source.apply_request(request));
    assert_eq!(export_pages(&copy), export_pages(&source));
    copy.namespace = empty_slot;
    assert_eq!(export_pages(&copy), empty_pages);
}

#[test]
fn import_refuses_a_page_with_any_flipped_bit() {
    let group = create_populated_volume();
    let page = export_pages(&group).remove(0);
    let transaction = group.database.begin_write().unwrap();
    for index in 0..page.len() {
        let mut corrupt_page = page.clone();
        corrupt_page[index] ^= 1 << (index % 8);
        assert!(group.namespace.import_page(&transaction, &corrupt_page).is_err(), "byte {index}");
    }
}

#[test]
fn corrupt_record_is_an_error_and_never_an_answer() {
    let group = create_populated_volume();
    let transaction = group.database.begin_write().unwrap();
    let table_name = transaction.list_tables().unwrap().next().unwrap().name().to_owned();
    let mut table =
        transaction.open_table(TableDefinition::<&[u8], &[u8]>::new(&table_name)).unwrap();
    let (key, mut record) = {
        let (key, record) = table.iter().unwrap().nth(1).unwrap().unwrap();
        (key.value().to_vec(), record.value().to_vec())
    };
    record[6] ^= 1;
    table.insert(&key[..], &record[..]).unwrap();
    drop(table);
    transaction.commit().unwrap();

    let transaction = group.database.begin_read().unwrap();
    let query = Query::Stat { path: parse_path("0"), version: None };
    assert!(matches!(
        group.namespace.query(&transaction, &group.identity, &query),
        Err(StorageError::Decode(_))
    ));
    assert!(group.namespace.export_page(&transaction, &[], usize::MAX).is_err());
}

/// Returns the highest format version of a record. Release 0.2.0 reads versions up to 3.
pub fn get_max_record_version(group: &Group) -> u8 {
    let definition = TableDefinition::<&[u8], &[u8]>::new(group.namespace.table_name());
    let table = group.database.begin_read().unwrap().open_table(definition).unwrap();
    table.iter().unwrap().map(|record| record.unwrap().1.value()[0]).max().unwrap()
}

#[test]
fn records_keep_their_format_until_a_command_of_level_3_and_its_rules_then_stay() {
    let mut group = Group::create_volume();
    group.feature_level = FeatureLevel::LEVEL_2;
    let entry = group.put_file("a/file", CHUNK_BYTES).unwrap();
    assert_eq!(get_max_record_version(&group), 3);
    for level in [FeatureLevel::LEVEL_3, FeatureLevel::LEVEL_2] {
        group.feature_level = level;
        group.put_file("other", 0).unwrap();
        assert_eq!(get_max_record_version(&group), 4);
        assert_eq!(group.get_entry("a/file").unwrap(), entry);
    }
}

#[test]
fn command_with_the_rules_of_a_later_release_does_not_decode() {
    let rules = FeatureLevel(FeatureLevel::MAX.0 + 1).into();
    let payload = Group::create_volume().build_command(rules, Operation::Maintain).encode();
    assert!(matches!(Command::decode(&payload), Err(DecodeError::UnsupportedLevel(_))));
}

/// The expected pairs are those of release 0.2.0, whose voters apply the same commands.
#[test]
fn malformed_text_under_a_reserved_key_is_treated_as_in_release_0_2() {
    let mut group = Group::create_volume();
    group.feature_level = FeatureLevel::LEVEL_2;
    let build_pairs = |pairs: &[(&str, &str)]| {
        BTreeMap::from_iter(pairs.iter().map(|&(key, text)| (key.to_owned(), text.to_owned())))
    };
    let create_directory = |pairs| Mutation::CreateDirectory {
        destination: parse_path("a").into(),
        attributes: Attributes { metadata: Some(build_pairs(pairs)), ..Default::default() },
    };
    let get_pairs = |group: &Group, path| BTreeMap::from(group.get_entry(path).unwrap().metadata);
    let malformed = [("heronfs-kept", "x"), ("heronfs-moved", "x")];
    group.apply_mutation(create_directory(&malformed)).unwrap();
    assert!(group.get_entry("a").unwrap().is_plain_directory());
    group.apply_mutation(create_directory(&[("heronfs-moved", "5")])).unwrap();
    assert_eq!(get_pairs(&group, "a"), build_pairs(&malformed));

    group.apply_mutation(build_rename("a", "b")).unwrap();
    let expected = [("heronfs-kept", "x"), ("heronfs-moved", &group.now.0.to_string())];
    assert_eq!(get_pairs(&group, "b"), build_pairs(&expected));
}
