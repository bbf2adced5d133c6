# A lost notice of a move left 5 copies

- **Found by** a model that repeated recorded bugs.
- **Symptom:** after growth with reset connections, 2 to 26 of 3,000 segments stayed at 5 copies.
- **Cause:** the mover deleted its copy and sent `Moved` once. Without it no holder started filling until the absence timeout.
- **Fix:** the witness request says that it is for a move. For 90 s, or until `Moved`, a witness then starts filling when it sees a shortage without a mark.
- **Rejected:** filling from the request on. A witness that has not heard of the mark sees 6 copies, and ends the filling after 1 s.
- **Cost:** a holder that leaves within 90 s of a failed move is replaced at once.
- **Test:** `move_is_refilled_although_its_notice_is_lost`.
