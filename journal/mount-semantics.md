# When a mount commits

[mount-file-model.md](mount-file-model.md) has replaced this rule, which lost writes.

**Problem.** `close` must commit and report failure, and no other client may see half a file. FUSE sends a flush for every
`close`, also of a duplicate, and sends the release after `close` has returned. `cmd > file` closes a duplicate before its first
write, and so does every child that a writing Python process starts.

| option | why not |
|---|---|
| Commit at every flush | Publishes an empty file for each redirection, and half a file at each `subprocess.run`. |
| Commit at the release | `close` cannot fail, and a command can exit before its file exists. |
| Skip a flush without writes, or from another process | `touch` and `: > file` return before the commit; `{ a; b; } > file` still publishes after `a`. |
| **Skip a flush while `/proc/PID/fdinfo` shows a duplicate** | Chosen. The kernel removes the descriptor before it flushes. |

The opener, the last writer and the closer are searched. If `/proc` cannot tell, or a second handle makes it ambiguous, the flush
commits. Five shell idioms are tested to make exactly one version. The first three options were reasoned about, not built.

**Streaming and random writes.** A program that streams and then rewrites its header needs the earlier bytes, and an uncommitted
blob has no version to open. So sequential writes go to the upload and to the spool, until the spool is full. The cost is one more
copy into the page cache. [mount-edits.md](mount-edits.md) describes how the header then follows the upload.

**A killed writer commits what it wrote.** The daemon could detect the signal and discard. It does not: a replaced version is
retained and can be restored, while the discarded log of a killed job cannot.

**What failed.** The daemon first kept directory attributes for 1 s. `rsync -a` set a directory's time, created children, saw the
cached time, and did not set it again. `stat` of a directory now always asks the index, and only its name is cached.
