# Locks, holds, uploads and retained versions expired while renewals were refused

- **Found by:** models that checked histories, fencing and the core.
- **Symptom:** With one peer of 3 off, live locks ended after 40 s, holds after 10 minutes, and a retained file was destroyed
  while `undelete` exited with 4.
- **Cause:** Two voters committed `Maintain`, while every request needs three.
- **Fix:** The leader proposes `Maintain` only while a write quorum answers. Commands of level 2 carry the time for which that
  held, so an outage adds nothing to the clock. Renewals are accepted on full disks.
- **Attempts:** Stopping the clock on full disks was rejected: a removed file would never become discardable, so the disks would
  stay full.
- **Cost:** A dead client's records last until writes resume. At level 1 an outage still adds up to 120 s, which only the
  retention can notice. Retention still runs on full disks.
- **Test:** `nothing_expires_while_renewals_are_refused` and `outages_and_steps_take_nothing_from_a_short_retention` failed before.
