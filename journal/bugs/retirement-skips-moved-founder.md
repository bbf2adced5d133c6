# `retire` skips an interrupted creation if a founder has moved

- **Found by** a model that tested `retire`. It is a remainder of [the blocked name](interrupted-creation-blocks-name.md), which 9e1822f has too.
- **Symptom:** One founder had a new address, or was off, at the first `retire`. After all were retired, the name could be neither created nor deleted.
- **Cause:** `complete_creations_of` asks each founder at its recorded address, and skips the volume if one is silent.
- **Fix:** A silent founder is looked up by its ID, at the cost of one lookup. One that is off still makes `retire` skip the volume.
- **Test:** `retirement_completes_a_creation_whose_founder_has_a_new_address`.
