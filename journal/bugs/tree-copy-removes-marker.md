# `cp -r` removed the markers of its destination

- **Found by:** a model that tested S3 and the operator's tools.
- **Symptom:** Each directory that the source had too lost its marker and metadata.
- **Cause:** The copy replaced the metadata of an existing directory.
- **Fix:** A source that is no marker keeps the metadata of a current marker.
- **Regression:** The first form [revived deleted markers](tree-copy-revives-marker.md).
- **Cost:** One `stat` for each such directory (reasoned).
- **Test:** `test_copy_of_a_tree_keeps_the_marker_of_an_existing_directory`.
