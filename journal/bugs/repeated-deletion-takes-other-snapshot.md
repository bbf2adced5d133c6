# A repeated `snapshot delete` deleted a second snapshot

- **Found by:** a model that read the snapshot commands.
- **Symptom:** A rename had brought two snapshots of one name to one path. The repeat that follows an unknown outcome would delete the younger too.
- **Cause:** The name denotes the oldest, and passes to the next.
- **Fix:** The client refuses a name that several have, and lists each as `NAME~NUMBER`.
- **Cost:** One listing for each deletion.
- **Test:** `test_deletion_of_one_of_two_snapshots_with_one_name_can_be_repeated` failed before.
