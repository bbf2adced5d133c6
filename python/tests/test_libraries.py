"""Analysis libraries give the results of a local directory."""

import dask.array
import dask.dataframe
import distributed
import h5py
import numpy
import pandas
import pyarrow.parquet
import pytest
import xarray
import zarr

VALUES = numpy.random.default_rng(1).normal(size=(200, 300))
FRAME = pandas.DataFrame({"run": numpy.arange(60_000) % 3, "value": VALUES.ravel()})


@pytest.fixture
def roots(directory, tmp_path):
    return f"heronfs://{directory}", str(tmp_path)


def assert_same_names(fs, directory, local_directory):
    local_files = [it for it in local_directory.rglob("*") if it.is_file()]
    expected = sorted(f"{directory}/{it.relative_to(local_directory)}" for it in local_files)
    assert fs.find(directory) == expected


@pytest.mark.filterwarnings("ignore:Consolidated metadata")
@pytest.mark.parametrize("zarr_format", [2, 3])
def test_xarray_writes_and_reads_nested_zarr_groups(fs, directory, tmp_path, roots, zarr_format):
    dataset = xarray.Dataset({"signal": (("t", "x"), VALUES)}, attrs={"unit": "V"}).chunk(t=50)
    for root in roots:
        options = {"store": f"{root}/run.zarr", "zarr_format": zarr_format}
        (dataset * 0).to_zarr(group="a/b", **options)
        dataset.to_zarr(group="a/b", mode="w", **options)
        dataset.to_zarr(group="a/b", append_dim="t", **options)
        (dataset + 1).to_zarr(group="a/c/d", **options)
    assert_same_names(fs, directory, tmp_path)
    for is_consolidated in [True, False]:
        options = {"engine": "zarr", "consolidated": is_consolidated}
        trees = [xarray.open_datatree(f"{root}/run.zarr", **options).load() for root in roots]
        xarray.testing.assert_identical(*trees)
        numpy.testing.assert_array_equal(trees[0]["a/b/signal"], numpy.vstack([VALUES, VALUES]))


def test_zarr_reads_parts_of_shards_and_fills_absent_chunks(roots):
    options = {"shape": (400, 300), "chunks": (20, 30), "shards": (100, 300), "dtype": "f8"}
    zarr.create_array(roots[0], fill_value=7, **options)[:200] = VALUES
    array = zarr.open_array(roots[0], mode="r")
    numpy.testing.assert_array_equal(array[35:170, 40:70], VALUES[35:170, 40:70])
    assert (array[200:] == 7).all()


def test_pandas_writes_and_reads_parquet_and_csv(roots):
    results = []
    for root in roots:
        FRAME.to_parquet(f"{root}/frame.parquet", row_group_size=7000)
        FRAME.to_parquet(f"{root}/partitions", partition_cols=["run"])
        FRAME.to_csv(f"{root}/frame.csv.gz")
        FRAME.to_csv(f"{root}/frame.csv.gz", mode="a", header=False)
        whole = pandas.read_parquet(f"{root}/frame.parquet")
        filtered = pandas.read_parquet(f"{root}/partitions", filters=[("run", "=", 1)])
        results.append([whole, filtered, pandas.read_csv(f"{root}/frame.csv.gz")])
    assert [len(frame) for frame in results[0]] == [60_000, 20_000, 120_000]
    for frames in zip(*results, strict=True):
        pandas.testing.assert_frame_equal(*frames)


def test_pyarrow_uses_the_file_system(fs, path):
    table = pyarrow.Table.from_pandas(FRAME)
    pyarrow.parquet.write_table(table, path, filesystem=fs)
    assert pyarrow.parquet.read_table(path, filesystem=fs).equals(table)


def test_h5py_reads_slices(fs, path, tmp_path):
    with h5py.File(tmp_path / "run.h5", "w") as file:
        file.create_dataset("a/chunked", data=VALUES, chunks=(16, 16), compression="gzip")
        file.create_dataset("contiguous", data=VALUES).attrs["unit"] = "V"
    fs.put(tmp_path / "run.h5", path)
    with fs.open(path) as source, h5py.File(source) as file:
        numpy.testing.assert_array_equal(file["a/chunked"][17:150:3, 40], VALUES[17:150:3, 40])
        numpy.testing.assert_array_equal(file["contiguous"], VALUES)
        assert file["contiguous"].attrs["unit"] == "V"


def test_dask_workers_use_pickled_file_systems_and_files(fs, path, roots):
    fs.pipe_file(path, b"header,content")
    options = {"n_workers": 2, "host": "127.0.0.1", "dashboard_address": None}
    with distributed.LocalCluster(**options) as workers, distributed.Client(workers) as client:
        results = []
        for root in roots:
            dask.dataframe.from_pandas(FRAME, npartitions=6).to_parquet(f"{root}/frame")
            dask.array.from_array(VALUES, chunks=50).to_zarr(f"{root}/array")
            sums = dask.dataframe.read_parquet(f"{root}/frame").groupby("run").value.sum()
            results.append((sums.compute(), dask.array.from_zarr(f"{root}/array").compute()))
        with fs.open(path) as file:
            file.seek(7)
            assert client.submit(lambda it: it.read(), file).result() == b"content"
    pandas.testing.assert_series_equal(results[0][0], results[1][0])
    numpy.testing.assert_array_equal(results[0][1], VALUES)
