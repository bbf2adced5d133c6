# Reads returned zeros after another host's append

- **Found by** a model that ran everyday programs on the mount.
- **Symptom:** `tail` printed zeros instead of the new line after 17 or more of 20 appends to a cached file of 32 MiB.
- **Cause:** the cached last page is padded with zeros, and the kernel raises its length before it drops the pages.
- **Fix:** the mount moves the version, has that page dropped, raises the kernel's length, and only then reports the new length.
- **Cost:** See [mount-kernel-cache.md](../mount-kernel-cache.md).
- **Tests:** `test_cached_last_page_never_shows_zeros_for_an_append`.
