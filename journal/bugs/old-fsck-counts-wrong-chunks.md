# The `fsck` of 0.2.0 counts the wrong chunks of an edited striped file (open)

- **Found by:** It was a known issue of release 0.3.0.
- **How it shows:** That `fsck` counts the copies of other chunks of the same blob, so it can miss a loss.
- **Cause:** It derives the chunks from a listed entry, and does not know that a striped blob is a permutation of its content.
- **Not fixed:** No code was tried. Peers deny its lookup of a packed blob, whose ID has a mark. The ID of a striped blob has none, and only the index knows the striping.
  That `fsck` sends a stat, a listing, a lookup of holders and `ConfirmCopies`, as `ls`, a read and a write of 0.2.0 do. A denial of one would stop those too.
- **Test:** None: it needs the program of 0.2.0.
