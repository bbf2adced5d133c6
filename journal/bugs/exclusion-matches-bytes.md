# `--exclude` missed files, which `--delete` then removed

- **Found by** a model that tested `sync` as a researcher.
- **Symptom:** `M?ller.txt` missed `Müller.txt`, `fits/**.csv` missed `fits/a/b.csv`, and `*.bak{,2}` missed `x.bak`.
- **Cause:** globset matches bytes, takes a `**` within a name for `*`, and drops empty alternatives.
- **Fix:** braces are expanded first, and each glob becomes a regular expression over characters. A pattern that cannot mean what it seems to is refused.
- **Cost:** a leading `!` and braces without a comma need a backslash.
- **Tests:** `patterns_match_names_anchored_paths_and_directories`.
