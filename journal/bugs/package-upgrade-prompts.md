# The package did not upgrade a configured machine

- **Found by:** A model that tested upgrades.
- **How it showed:** `apt-get install -y` exited 100 at a conffile prompt, with the new binary in place and the peer not restarted. The
  recipe for another disk did not move the data.
- **Cause:** Every site replaces `config.toml`, which was a conffile.
- **Fix:** The package has it in `/usr/share`, and `postinst` copies it if there is none. `apt-get` then upgraded a package of the first
  release without a prompt. The recipe moves the directory.
- **Cost:** None.
- **Test:** `test_package.py`.
- **Regression:** A [downgrade](package-downgrade-prompts.md) then stopped at the same prompt.
