# Control characters of names reached the terminal

- **Found by** a model that tested the access controls, in `checksum`, the volume commands and the mount's log.
- **Cause:** each command escaped names by itself, and these did not.
- **Fix:** the one function that writes results escapes them for a terminal, and the one for messages always does. A manifest in a pipe keeps its bytes, which `b3sum` needs. The log quotes the path.
- **Tests:** `tests/test_control_characters.py`.
