# Data directories of an earlier cluster served a second index

- **Found by:** A model that tested the operator's tools.
- **How it showed:** Three machines got a new cluster's credential. Their clients read the files of the earlier cluster.
- **Cause:** A data directory did not record its cluster, and groups of the same name have the same key.
- **Fix:** The file `cluster` records it, and the peer checks that before it changes anything. A directory of release 0.1.0 holds nothing
  that names its cluster, so it adopts the first one.
- **Cost:** One fsync at the first start.
- **Test:** `data_directory_of_another_cluster_is_refused_and_left_unchanged`. Expected to fail:
  `data_directory_of_another_cluster_and_of_an_earlier_release_is_refused`.
