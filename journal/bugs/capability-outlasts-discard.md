# Overwritten blocks stay readable after their discard (open)

- **Found by:** a model that reviewed the known limits.
- **Symptom:** A modified client reads them for up to about an hour among 4,000 peers.
- **Cause:** Holders accept a capability from before the discard until 6 minutes after they next ask the index.
- **Fix:** None was built. A holder decides without the index, so it cannot refuse before a message tells it of the discard. Only two designs end
  the access with the discard itself:
  - The holder asks the index for each read. Every read then fails while the index has no leader, also for its holder's cached copy.
  - The discard waits until all capabilities have expired. That renames the delay, and the bytes stay readable for as long.
- **Considered:** Spreading each discard like a removed grant would shorten the delay to seconds. It would also send every commit of a database in
  a volume without retention to all peers, and void the capabilities of that volume's running reads and uploads each time.
- **Exposure:** The holder of such a capability was entitled to read and keep the same bytes until the discard.
- **Test:** `earlier_capability_ends_with_the_discard_of_its_version` is the expected failure.
