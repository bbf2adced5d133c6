"""Zarr 2 and 3 never take an error for an absent chunk. CI runs this file with both."""

import numpy
import pytest
import zarr

from local_cluster import pause_processes

ERRORS = (OSError, RuntimeError)
OPTIONS = {"shape": (4,), "chunks": (2,), "dtype": "i4"}


def test_outage_fails_each_read_and_each_partial_write(cluster, directory):
    url = f"heronfs://{directory}"
    zarr.open_group(url, mode="w")
    zarr.open_array(url, path="array", mode="w", **OPTIONS)[:] = [1, 2, 3, 4]
    # A longer timeout would only delay the errors, so the open may need several attempts.
    for _ in range(50):
        try:
            group = zarr.open_group(url, mode="r+", storage_options={"timeout": 0.3})
            array = group["array"]
            break
        except ERRORS:
            continue
    calls = [lambda: array[:], lambda: array[0], lambda: list(group.keys())]
    calls += [lambda: array.__setitem__(0, 9), lambda: group["array"]]
    with pause_processes(cluster.list_peer_process_ids()):
        for call in calls:
            with pytest.raises(ERRORS, match="unavailable"):
                call()
    assert zarr.open_array(url, path="array", mode="r")[:].tolist() == [1, 2, 3, 4]


def test_linked_chunk_fails_its_read_and_its_partial_write(cluster, directory, tmp_path):
    zarr.open_array(str(tmp_path), mode="w", **OPTIONS)[:] = [1, 2, 3, 4]
    chunk = next(tmp_path.rglob("0"))
    chunk.unlink()
    chunk.symlink_to("1")
    cluster.run("sync", tmp_path, f"heronfs:/{directory}")
    array = zarr.open_array(f"heronfs://{directory}", mode="r+")
    for call in [lambda: array[:], lambda: array.__setitem__(0, 9)]:
        with pytest.raises(ERRORS, match="link"):
            call()
    assert array[2:].tolist() == [3, 4]


@pytest.mark.parametrize("name", ["scan[1]", "scan*"])
def test_new_store_has_no_chunk_of_a_store_that_its_name_matches(directory, name):
    first = zarr.open_array(f"heronfs://{directory}/scan1", mode="w", **OPTIONS)
    first[:] = [1, 2, 3, 4]
    second = zarr.open_array(f"heronfs://{directory}/{name}", mode="w", **OPTIONS, fill_value=0)
    second[0] = 9
    numpy.testing.assert_array_equal([first[:], second[:]], [[1, 2, 3, 4], [9, 0, 0, 0]])
