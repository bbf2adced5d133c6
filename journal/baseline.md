# The baseline

**The baseline is commit 93ea6f36, release 0.3.0.** Every figure of 0.4.0 is measured against it, alternately and at least
three times each. It stores disk format 3 at feature level 3.

The baseline of 0.3.0 was commit 6a71c743, release 0.2.0, which stores disk format 3 at feature level 2.

## The baseline of 0.1.0

Commit 7315e74 was the first version that ran end to end with its real-process tests. It has the
reader swarm, but none of steps 2 to 5 of `read-scheduler.md`. Release 0.1.0 was measured against it.

Measured on an idle 32-vCPU guest, alternately with 386e6fe, seeds 1, 2 and 3. No read failed, no check was violated, and
`night` with seed 1 passed the copy-count check on both.

| figure | baseline | 386e6fe |
|---|---|---|
| `night`, p99 of the reads in the window | 1.055, 1.079, 1.137 | 1.059, 1.035, 1.041 |
| `night`, slowest read | 1.057, 1.140, 1.359 | 1.187, 1.044, 1.062 |
| `night`, core-seconds per GB | 18.6, 19.1, 18.1 | 16.5, 16.1, 16.6 |
| `flash`, p99 | 1.059, 1.056, 1.070 | 1.038, 1.036, 1.036 |
| `steady`, p99 | 1.046 (seed 1 only, on a second machine) | 1.031, 1.030, 1.040 |

The `night` ranges overlap, so three seeds do not prove that gain; the gains in `flash` and in CPU time are outside the
baseline's range.

On that second machine, built without link-time optimization, `heronfs-bench loopback --peers 8 --size 2GiB` at the tag
gave 1.83 GB/s to `/dev/null` (1.75 to 1.90), at 1.36 core-seconds per GB at the reader and 1.13 at the holders, and a
first byte after 18 ms. The figures of `loopback-roofline.md` are from the first machine, so the two do not compare.

Against 8c85dbf, alternately on seeds 1 to 3, the baseline's `night` p99 in the window was 1.153, 1.122 and 1.039 against 1.039,
1.032 and 1.034, at 16.9 to 19.1 core-seconds per GB against 11.0 to 11.7.
