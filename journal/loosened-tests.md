# Review of tests that were loosened

A model that had written none of these changes read each, and asked whether a broken product could pass after it but not before.

| commit | change | verdict |
|---|---|---|
| 414ec83 | The cache tests repeat a read until it hits. | Weaker: a cache that seldom hits passed. The single assertions are back, and a read is repeated only if the client has logged that it bypassed a late greeting. |
| 5ec73a6 | The test of removed voters no longer counts 9 answering members. | As strict. No founder may be listed, and the next line waits for 9 voters. |
| da90121 | The index's random test accepts a failed listing of a former voter. | As strict for voters. A removed peer has no state to compare. |
| 9333b8d, fc226cd | The simulated client plans an edit again, and a simulated peer checks a failed disk after 5 s. | Changes of the model. No assertion changed, and fc226cd added a test. |
| 8120785 | A descriptor may follow a rename and an append. | As strict as the documented model. The history now records whether an edit was an append. |
| a9f2cc5 | An open file may outlast its own unlink. | As strict. Its bytes are still checked, and only `nlink == 0` lifts the 10 s. |
| cea0f06 | A synchronous write ignores every range that a mapping ever wrote. | Weaker: it also ignored synced stores and the write's own bytes there. It now ignores only stores that are unsynced and not overwritten. 600 sequences passed. |
| 1888ef9 | Test clients get a live seed. | As strict. A client without a live seed has no promise. |
| 50a4c23 | A read's limit excludes the consumer's sleep. | As strict for the product's time. |
| 7650ed5 | The zone test has a read-ahead of 8 blocks. | Another workload with a tighter bound, 8 of 128 blocks instead of 25. |
| 2f754a7 | Only blocks after the first fetch count. | Stricter for what the test names: none instead of 3. |
| 444570c, 41478a7 | The priority test repeats its `put`; the dashboard test waits. | As strict. Each asserts the same state. |
| 56e17ee | The search omits a read whose interval contains that of an equal read. | Sound: that read can be ordered directly after the other. |
| fe9a8d3 | The risk estimate counts only lost copies. | An estimate, not a check. |
