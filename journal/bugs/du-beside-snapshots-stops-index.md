# One `du` beside many snapshots stopped every volume on the voters

- **Found by:** A model that tested the index.
- **How it showed:** With 1,000 snapshots of the root and 9,000 removed files, `du` of a directory with one file exited 4, and other volumes waited for 22 s.
- **Cause:** For each preserved entry of the volume, the query rejected every other snapshot through every state of each ancestor. Its page counted only entries.
- **Fix:** The search narrows each lifetime to the selected snapshots, and remembers its results. The state counts the records that a query reads, and a page of
  preserved files or of a listing ends after 32,768. A job leaves the thread of the service after 2 ms, so heartbeats continue.
- **Cost:** Such a page can be short or empty.
- **Test:** `page_of_preserved_files_reads_a_bounded_number_of_records`.
