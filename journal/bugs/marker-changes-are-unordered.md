# Changes of one directory marker were not ordered

- **Found by:** a model that tested S3 and the operator's tools.

| symptom | fix | test |
|---|---|---|
| A copy of a marker onto itself undid its delete. | `SetMarker` checks in the index whether the directory is a marker. | `test_copy_onto_its_source_undoes_no_change` |
| A delete also removed the next marker, because it took two mutations. | It takes one, `RemoveMode::Marker`. | `test_delete_of_a_marker_does_not_remove_a_later_one` |
| PutObject of a parent removed a new marker. | `RemoveMode::EmptyTree` fails for a marker. | `conditions_on_a_marker_hold_although_its_directory_keeps_its_version` |
| A marker that feature level 1 had deleted returned after `put -r`. | The creation of an implicit directory drops its metadata. | `marker_that_was_deleted_at_level_1_does_not_return_with_its_directory` |
| `cp -r` removed the markers of its destination. | A source that is no marker sets no metadata. | `test_copy_of_a_tree_keeps_the_marker_of_an_existing_directory` |

- **Cause** of the first three: a directory keeps its version when it becomes a marker or ceases to be one.
- **Failed attempt:** Serializing copies and deletes with a reserved name. Busy copiers then starved a delete for its whole timeout.
- **Limit:** The first, third and fourth need feature level 2.
- **Cost:** An endpoint asks the root index for the feature level until that is 2.
- **Regression:** A model found that at feature level 1, `cp -r` then revived a deleted marker. It now keeps only the metadata of a current one
  (`test_copy_of_a_tree_revives_no_deleted_marker`).
