# One cut link kept chunks at 7 copies

- **Found by** a model that repeated recorded bugs.
- **Symptom:** 17 of 100 chunks still had 7 copies after 880 s.
- **Cause:** only the worst holder drops, and it needs all 6 others as witnesses. Behind a cut link it lacks one, or sees no surplus at all.
- **Fix:** each holder times the surplus. After 3 minutes the next worst tries, and each better one 45 s later. Safety never depended on the rank.
- **Remains:** if no holder reaches 6 others the surplus stays, because a drop without witnesses could reach zero copies.
- **Cost:** a drop that waits in a queue for over 3 minutes can be made by a better holder.
- **Test:** `surplus_is_dropped_although_one_holder_reaches_no_sixth_witness`.
