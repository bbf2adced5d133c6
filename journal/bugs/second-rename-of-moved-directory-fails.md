# A moved directory still got `ESTALE` from a later `rename`

- **Found by** a model that tested [the alias for a moved directory](moved-directory-keeps-old-parent.md), before its release.
- **Symptom:** a `rename` by bare names failed beside unrelated renames, or after an earlier one that had used the alias.
- **Cause:** the inode table had the new parent as soon as a reply was sent, although the kernel can discard that reply. Later lookups then saw no move.
- **Fix:** the directory stays marked until the watchdog's lookup succeeds, and each lookup of a marked directory by a program is treated like the first. With only renames treated so, the finder's script still failed in 1 of 2 runs.
- **Cost:** None known; not measured.
- **Test:** `test_moved_directory_can_be_renamed_repeatedly_by_bare_names`.
