# The documented downgrade stopped at a prompt

- **Found by:** a model that tested the packages under systemd. It is a regression of [the fix of the upgrade](package-upgrade-prompts.md).
- **Symptom:** On a machine whose first package was 0.2.0, `apt-get install -y` of 0.1.0 exited 100 at a conffile prompt, and the peer kept running 0.2.0.
- **Cause:** 0.1.0 ships `config.toml` as a conffile, and dpkg does not know the file there.
- **Fix:** The earlier package cannot be changed, so the manual gives the command with `--allow-downgrades` and `--force-confold`.
- **Cost:** A downgrade needs that option.
- **Test:** `test_documented_downgrade_keeps_the_configuration_without_a_prompt`. Without the option it fails at the prompt.
