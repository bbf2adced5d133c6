# `retire` skips an interrupted creation if a founder has moved (open)

- **Found by** a model that tested `retire`. It is a remainder of [the blocked name](interrupted-creation-blocks-name.md), which 9e1822f has too.
- **Symptom:** One founder had a new address, or was off, at the first `retire`. After all were retired, the name could be neither created nor deleted.
- **Cause:** `complete_creations_of` asks each founder at its recorded address, and skips the volume if one is silent.
- **Attempts:** None. A lookup of the peer's ID, as in `send_genesis_record`, should cover a new address.
- **Test:** `retirement_completes_a_creation_whose_founder_has_a_new_address`, expected to fail.
