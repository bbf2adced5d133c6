# Concurrent creations of one volume left peers in a busy loop

- **Found by:** A model that tested the index.
- **How it showed:** Each peer used a whole core until it restarted.
- **Cause:** A second reservation replaced the group of the first, whose deadline stayed in the past.
- **Fix:** The service removes that group, which also answers its caller.
- **Cost:** None.
- **Test:** `reservation_that_another_one_displaces_gets_a_reply`.
