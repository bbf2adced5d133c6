# SQLite called a database malformed during an outage

- **Found by** `audit locks`, once in 20 minutes on 3 peers, while a mount was cut off for 40 s.
- **Symptom:** `database disk image is malformed` for an intact database.
- **Cause:** a read that reaches `--timeout` got `EIO`, which SQLite reports as corruption. [The earlier fix](lost-lock-reported-as-corruption.md) covered only a lost lock.
- **Fix:** such a read gets `ESTALE` if its process or its file has an `fcntl` lock. The process counts because of the journal, which has no lock.
- **Cost:** Other programs with such a lock get `ESTALE` instead of `EIO` too.
- **Test:** `test_sqlite_reports_an_outage_as_an_io_error`.
