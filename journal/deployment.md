# Installation from the manual

The package was installed on 10 virtual machines with one core each, following only docs/deployment.md. The machines do
not boot with systemd, so each ran a minimal Debian 12 with systemd 252, logind and polkit as PID 1 of its own PID, mount
and cgroup namespaces, on the machine's network. That cgroup had no controllers, so `CPUWeight` and `IOWeight` had no
effect there.

Four of the machines read 32 MiB files as an unprivileged user for 180 s, alternately with `cat` and through a mount, and
wrote a file after every fourth read. Measured, one run:

| step under that load | result |
|---|---|
| `systemctl restart heronfs` on each machine, 8 s apart | 0.31 to 0.53 s each |
| `systemctl poweroff` and boot of one machine | logind waited 0.2 s for the leave; the peer started at boot |
| `heronfs retire` of one machine | 0.7 s; every chunk had 6 copies again at the end |
| Reads; writes | 2,088 and 521, none failed; the slowest read took 0.98 s |

A rehearsal on five such systems on one machine, and a pass through the settings with bad values, found these faults:

- The guide listed the mount directly after starting it in the background, which failed.
- A purge left the fleet key on the machine.
- `log = "verbos"` was taken for a target and disabled the log, and `bandwidth-limit = 0` meant one byte a second.
- A zone of over 64 bytes exited with 1, which systemd retries forever.
- `index.redb` had mode 0644, which exposed file names in a data directory that existed with a wider mode.

A seed whose own name resolves to 127.0.1.1, as on a default Debian system, advertised its routable address.

## The release 0.3.0

Measured once each, with the package of 5cea9285 built without LTO, in an overlay of a Debian 12 root. No systemd ran there, so the service's restart was not tested.

| check | result |
|---|---|
| Install 0.2.0, edit `config.toml`, upgrade, downgrade and upgrade again, with standard input at `/dev/null` | No prompt; `config.toml` and `peer.pem` were unchanged. |
| `heronfs demo` outside the checkout: from the package as `nobody`, and from `cargo install --locked --git file://...` of 929c8ce3 | No failed read and no violated promise. |
| The README's `dev` session; `mount` and `umount` of an fstab line | As documented. |
| 7 peers and a mount of 0.2.0 with edited, replaced and removed files: rolling upgrade, rollback of a peer, `finalize`, `volume encrypt`, `export` | Every file was identical at each stage, and `restore` and `undelete` returned the earlier versions. |
| 87 variants of `config.toml`, the S3 key file, a credential and a token, such as CRLF and a byte order mark | None was misread, and each rejection names its cause. |
| 829 relative links in the Markdown files | One anchor was obsolete. |

The docs had these faults, which are fixed:

- The changelog finalized in step 2, and upgraded the clients in step 9. In that order, a client of 0.2.0 cannot read new files, and nothing can be rolled back.
- Its steps omitted `index.wal` in backups, the export of `/`, and the new columns of `versions` and `peers`.
- The documented downgrade left a peer stopped if its configuration had `always-on`.
- The guide and the packaged configuration said that 9 nights off override `always-on`, instead of 4.
