# Enrollment

Every peer held the fleet key, so the theft of one laptop meant a new key on 4,000 machines. The goal was a certificate for each
machine, which one command installs, which needs no later attention, and which can be revoked alone.

## Who signs

| option | verdict |
|---|---|
| The CA key, on the administrator's machine | It would have to be online for every renewal. |
| A new intermediate CA with a new DNS name for the role | Release 0.2.0 refuses such a chain, so every old client would fail at the first enrolled holder. |
| The existing fleet certificate, with the machine's claims in an X.509 extension | Chosen. The chain has the shape that peers always had. An old client sees an ordinary peer of the fleet. |

The claims are the serial number, the name, the host, the zone, the role and the limit on ring positions. They have the encoding of
messages, so a later release can add a field, and refuses a role that it does not know. This release acts only on the serial and the name.

`Identity` is part of every log entry, so it got no field. A machine's name is `NAME#SERIAL` instead. No credential name has a `#`, so
the index, a relayed query and every existing revocation check tell the two apart.

## The token

The first sketch sent a secret inside TLS, once the issuer had matched the CA fingerprint in the token. Whoever had a revoked fleet key
and could intercept a new machine, which knows no revocations, would then have collected a token with hundreds of uses. The token is now an
Ed25519 seed. The machine signs its own key and profile with it, and the root group stores a hash of the public key. That took the same
amount of code, and the secret appears in no message, log or index.

The root group keys a machine's record by its peer ID, and spends a use only when it creates one. So a lost reply, a repeated
`heronfs enroll` and two issuers that handle one machine all spend one use. An issuer first reads the token, so made-up tokens write nothing.

## Revocation without a limit

| option | size after 40,000 enrollments, all revoked | verdict |
|---|---|---|
| Names in the existing list | 400 KB or more, sent to every client on every connection (computed) | It only moves the limit. |
| Entries that expire with the machine's last certificate | Small | Safety would depend on clocks: a peer whose clock is behind accepts the expired certificate after others have dropped the entry. Each renewal would also have to be logged, and a burst needs a limit again. |
| A 64-bit hash of each key | 320 KB (computed) | Grows 64 times faster than the next option. |
| One bit for each serial number, permanent | Under 8 KiB (asserted by a unit test) | Chosen. Merging is a bitwise OR, and no clock or expiry is involved. |

A cluster can issue 4,194,303 serials, which is a campus of 4,000 enrolled anew a thousand times, and the set then has under 1 MiB.

The limit of 2,048 remains for the names of credential *files*. Those are created offline and last for years, so they have no serial, and
an exact set of them grows without bound. Two ways around that were rejected. Dropping a revoked name once its grants are removed would
readmit an administrator's file of the same name. A Bloom filter of fixed size would refuse an innocent name unless each handshake could ask the root group.

## Renewal

A machine proves its key in the TLS handshake, and the issuer reads its record. The old certificate is not needed, so one path covers an
ordinary renewal, an expiry after six months, and a revoked fleet credential. A renewal writes nothing.

The first design always required the root group. Enrolled machines can be its voters, so a cluster that had been off for longer than a
certificate lasts would never have started again. If the root group does not answer, an issuer therefore renews from the old certificate, for
one day. That is safe because the serial stays the same, and its revocation is permanent.

A machine renews at each start and then daily, by the boot clock. Renewing at a fraction of the remaining validity would never happen on a
clock that is behind, and would take 60 days to move the machines to a new fleet credential. 4,000 daily renewals are one read of the root group every 16 s (computed).

The same cycle exists if a fleet credential is revoked, and there the old certificate proves nothing, because the thief of the fleet key can
forge one. `credential revoke` therefore refused, even with `--force`, while most root voters had certificates from that fleet. That check was
removed when [machines stopped voting](index-peers.md).

A fleet peer concludes from a `certificate_revoked` alert that it is revoked, and spreads that. A machine must not: release 0.2.0 sends this
alert when the *issuing* fleet is revoked, and the machine would revoke itself for good. It asks an issuer instead.

## Measurements

Single runs on loopback, with a development build on a shared machine.

| run | result |
|---|---|
| `heronfs dev --peers 60 --enroll`; 2,200 `enroll` commands with one token, 32 at a time, from one address | 13.4 s. The limit of 40 a second for one source at each of 5 seeds permits 11 s. |
| All 2,200 revoked, and then one live peer | The file of revoked machines had 399 bytes. All 60 peers had stored the last revocation 0.2 s after the command started. |
| 10 peers of release 0.2.0, upgraded, and 7 of them enrolled as the manual describes | No chunk file changed its peer. A client of 0.2.0 read and wrote afterwards. |
| `heronfs-bench faults --seed 5 --peers 16 --duration 90s --partitions --certificate-lifetime 20s` | 4,882 operations, no violation. The seed drew kills, rollbacks and a corruption, but no partition. |
| The fuzz target `enrollment`, for 10 minutes | 382,763 inputs, no failure. |

The spread through 4,000 peers was not measured, and the unit file was not run under systemd.

## A replaced credential file

A mount kept its first credential, and failed at that one's expiry although the file had been renewed. The first fix switched to the new
file's key and closed the open connections. Reading the index showed why that is wrong: it stores pending uploads, locks and the outcomes
of requests by key, so a retry under the new key could apply a mutation twice, or report an applied one as aborted.

| option | verdict |
|---|---|
| Bind all of those to the name instead | Changes stored records, and works only at a new feature level. |
| Derive a user's key from the CA key and the name | A leaked key would become valid again with each renewal, and existing files have random keys. |
| Keep the first key, and let the new key sign the first certificate | Chosen. The identity of a process is constant, so nothing above the transport changes. |

## An independent review

The review read the use of cryptography and the role checks against the design, and found no way to forge, extend or misuse a certificate,
a token or a signature. Each kind of signature has its own context, and claims that do not decode invalidate a certificate. The faults
below were reproduced on a local cluster, except where a row says otherwise.

| fault | fix |
|---|---|
| After the root voters were restored from images, a new machine got the serial of a lost one. Revoking either excluded both. | A random start in each generation. |
| A forced recovery could return the uses of a token, or undo its cancellation (reproduced only in the state machine). | It cancels all tokens. A restore from images looks like a restart, so there the manual asks for a check. |
| `revoke ws123` printed "Revoked ws123." and left `ws123.example.org` valid. Another letter case did the same, and so would a lost record. | It fails and names the machine. A name that resembles none still succeeds, because the cluster does not know the names of files, and says that it covers no machine. |
| `revoke peer-6#1 --force` revoked `peer-5#1`, although the root group was available. | It checks the serial if the root group answers within 3 s. |
| 20 requests with an expired token wrote 20 entries to the root log. | The query ignores a token that had expired at the last command, so at most the first requests write one. The same run then wrote none. |
| A process that was suspended through the last day of its first certificate presented no extension until its next reload, up to 10 s later (reproduced only in a unit test). | Each connection and signature selects the chain by the clock. |

### Serials after a lost log

| option | verdict |
|---|---|
| The issuer sends a minimum above the revoked serials that it knows (the first design) | It covered only revoked machines, and led straight to the lost serial after the highest revoked one. Removed. |
| A fixed gap in each generation | Two states that continue one image take the same gap. |
| A gap in proportion to the time, as for blob IDs | At the 320 enrollments a second that one issuer permits, 22 bits last under 4 hours. |
| An issuer recreates a lost record from the machine's certificate | It comes too late for a machine that is off, and the thief of a fleet key could create permanent records without a token. |
| A random start in each generation, and a search for the next free serial | Chosen. The bitmap is sparse, so each generation adds about one word. With 200 lost and 4,000 new machines the ranges overlap with a probability of 0.1% (computed). Serials now have up to 7 digits. |

### Mutation tests

Each guard was removed alone.

| guard | tests that failed |
|---|---|
| The token's signature | 1 unit test |
| Its uses; its expiry | 1 test of the state machine each |
| The revocation at a renewal, from the record; from the issuer's list | 1 protocol test each |
| The fingerprint of the CA | 1 protocol test |
| The issuer's chain | 1 protocol test, but only through a revoked fleet. A new unit test presents the true CA after a foreign chain. |
| The issuer's role | None, because an unmodified machine does not offer the endpoint. The new unit test fails. |
| Only a fleet credential sends `Enroll` | 1 test of the state machine |

### What held

Single runs on loopback, with a development build on a loaded machine.

| run | result |
|---|---|
| A `put` and a `cat` of 200 MiB over 40 s, with machine certificates of 8 s and a user credential that expired and was replaced | Both succeeded, with the right bytes. |
| The same transfers while 4 of 9 peers were revoked; and while the volume's leader was revoked twice, among 12 peers | Both succeeded. |
| All issuers paused for 25 s, with certificates of 10 s | A write succeeded 6.3 s after they resumed, and all 9 peers returned. |
| The root group without a quorum for 30 s, with certificates of 10 s | The machine kept renewing. |
| 4 tokens of 40 uses, each with 80 `enroll` commands, while one or all of the 3 root voters were killed | Exactly 40 succeeded each time, with distinct serials. |
| 20 peers killed for longer than their certificates last; the 17 machines started first, and then one seed | A read succeeded 20 s after that seed's start. A machine that had been revoked exited. |
| A revoked machine and a seed that had both missed the revocation ran alone | The machine ran until the others returned, and exited 0.1 s later. No other peer did. |
| 2,676 sessions with random requests of up to 60 KB at one issuer in 25 s; and 22,000 failed connections from 20 addresses | Its memory grew by under 1 MB, the root log did not grow, and a write through it succeeded. |
| 10 variants of a token file, such as CRLF and a byte order mark; UTF-16; `/dev/zero`; durations and zones beyond their limits; a damaged `machine.pem` or `identity` | Each worked, or failed at once with its cause. |
| The manual from `init` to `retire`, without systemd, and then a forced recovery of `/` | It worked as written. |

The limit of 2,048 names remains. A process could ask the root group about a name instead of holding the list, but then no user could connect while that group is down.
