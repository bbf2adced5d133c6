# An import overlooked later logs on storage peers, which then deleted them

- **Found by:** A model that tested the operator's tools.
- **How it showed:** All voters lost `peer.pem` before their handover. `volume import` exited 0, and within 5 s they deleted their databases.
- **Cause:** A storage peer registers no group, so the check never asked it. It then took any leader without it for the successor of its log.
- **Fix:** Its status lists its logs, and `volume import` and `volume recover --force` crawl the ring for a later one. It deletes a log only if the leader's has its
  last write, or the recovery is confirmed. The root index has no confirmation, so its log stays only as long as that of any volume.
- **Cost:** Both commands crawl the ring, and wait up to 3 s for a silent peer.
- **Test:** `storage_peers_with_a_later_log_stop_an_import_and_keep_that_until_it_is_confirmed`.
