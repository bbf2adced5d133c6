# An `rm -r` that was refused for a protected file had removed 1,024 others

- **Found by** a model that tested the namespace.
- **Symptom:** exit code 6, and 1,024 of 1,503 entries were gone.
- **Cause:** the index removes a large tree in steps, and checks each file only in its own.
- **Fix:** below a protection the client first checks the oldest file. A refusal that still follows a step has exit code 1, and says how many entries are gone.
- **Cost:** two more queries for each `rm -r`, and a listing below a protection.
- **Tests:** `test_recursive_removal_of_a_protected_file_removes_no_other`.
