# The spare of an upload's holder ignored zones

- **Found by:** a model that reviewed the known limits.
- **Symptom:** with two zones, replacements could move the copies of a segment from 3 and 3 towards 6 and 0. Nothing moves them back.
- **Cause:** a placement was only a ranked list, in which each spare is ranked as if all earlier candidates had a copy.
- **Fix:** the reply to a placement names the zones. The writer takes the spare whose zone has the fewest copies. It replaces a contended holder only
  if that zone would get at most its second copy, or no more than the holder's zone had.
- **Remains:** spares still ignore hosts, and a relay of release 0.1.0 drops the zones.
- **Cost (reasoned):** 20 IDs and zone names in each placement of a cluster with zones. Some contended holders stay in their chain.
- **Test:** `spares_keep_the_spread_over_zones`.
