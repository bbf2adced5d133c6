# Data directories of an earlier cluster served a second index

- **Found by:** A model that tested the operator's tools.
- **How it showed:** Three machines got a new cluster's credential. Their clients read the files of the earlier cluster.
- **Cause:** A data directory did not record its cluster, and groups of the same name have the same key.
- **Fix:** The file `cluster` records it, and the peer checks that before it changes anything. A directory of release 0.1.0 holds nothing
  that names its cluster, which a model that tested the fix showed with the same loss. But its peer and volume IDs are random. So before it
  opens such a directory, the peer asks the seeds' root group under a temporary identity, and exits if that knows none of them.
- **Fix without a root group:** Until 0.4.0 the directory then adopted the cluster. Now the peer exits, unless the operator sets `adopt-data-dir`.
  The exit code is 1, so the service retries, and starts once a root group knows the directory. `heronfs dev` sets it for the directories that it reopens.
- **Why it needs the operator:** Three such directories start while no other peer answers. In one run they are the whole cluster after an upgrade, and
  must serve. In another they have the credential of a cluster that is off. The files and the messages are the same, and nothing in the files
  derives from a credential.
- **Rejected:** Marking the credentials that this release creates, and refusing every unbound directory with them: peers of 0.1.0 can use such a
  credential, and one lost `cluster` file would stop its peer. Comparing the age of the directory with that of the credential: a wrong clock would
  then refuse a cluster's own peers.
- **Cost:** One fsync, and one lookup of up to 2 s, at the first start. An upgrade from 0.1.0 needs the setting, and so does a peer that
  has lost its `cluster` file if the root group cannot be found without it.
- **Test:** `data_directory_of_another_cluster_is_refused_and_left_unchanged`,
  `data_directory_of_another_cluster_and_of_an_earlier_release_is_refused`, `data_directory_of_an_earlier_release_starts_in_its_own_cluster`,
  `data_directory_of_an_earlier_release_is_refused_while_the_other_cluster_is_off`, `whole_cluster_of_an_earlier_release_starts_with_adopt_data_dir`,
  `adopt_data_dir_does_not_override_the_root_index_of_another_cluster`.
