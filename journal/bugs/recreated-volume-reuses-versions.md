# A volume that was created again reused version numbers

- **Found by:** A model that followed leads from reading the code.
- **How it showed:** A mount served the deleted volume's bytes, and `put --if-version` overwrote another writer's file.
- **Cause:** The group accepted writes from its founding, and a later mutation of the client continued the predecessor's numbers.
- **Fix:** `FoundAfter` puts them into the first state. That state has a higher position than a plain one, so it prevails among mixed
  founders and needs no feature level.
- **Cost:** None. With a client or only founders of release 0.1.0, the numbers still follow later.
- **Test:** `first_state_continues_the_numbers_of_a_deleted_volume`,
  `volume_that_is_created_again_never_has_the_numbers_of_its_predecessor`.
