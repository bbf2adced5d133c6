"""Seeded sequences of calls of Zarr, xarray, pandas and dask give the results of a local directory.

The names include wildcards that match each other. Steps also run in threads and forked children,
and are interrupted. `HERONFS_TEST_SEED_COUNT` selects the number of sequences.
"""

import errno
import os
import random
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import dask
import dask.dataframe
import fsspec
import numpy
import pandas
import pytest
import xarray
import zarr
from test_processes import run_in_children

NAMES = ["scan1", "scan[1]", "scan?", "scan*", "T [K]", "T K", "Müller 5µm", "a#b", "50%25", "写真"]
STEP_COUNT = 40


class InterruptingValue:
    def __str__(self):
        raise KeyboardInterrupt


def generate_values(generator):
    """Zarr removes a chunk that has only the fill value."""
    return numpy.repeat([generator.choice([0, generator.randrange(100)]) for _ in range(3)], 2)


def write_array(root, name, generator):
    values = generate_values(generator)
    zarr.create_array(f"{root}/array/{name}", data=values, chunks=(2,), overwrite=True)


def edit_array(root, name, generator):
    array = zarr.open_array(f"{root}/array/{name}", mode="a", shape=(6,), chunks=(2,), dtype="i8")
    start = generator.randrange(6)
    array[start:] = generate_values(generator)[start:]


def edit_group(root, name, generator):
    group = zarr.open_group(f"{root}/group/only", mode="a")
    if name in group and generator.random() < 0.5:
        del group[name]
    else:
        group.create_array(name, data=generate_values(generator), chunks=(2,), overwrite=True)


def write_dataset(root, name, generator):
    for mode in ["w", "r+"]:
        values = generate_values(generator)
        dataset = xarray.Dataset({name: ("t", numpy.where(values, values, numpy.nan))})
        dataset.chunk(t=2).to_zarr(f"{root}/dataset/{name}", mode=mode, consolidated=False)


def write_csv(root, name, generator):
    series = pandas.Series(generate_values(generator))
    series.to_csv(f"{root}/csv/{name}", mode=generator.choice("wa"), encoding="utf-8-sig")


def interrupt_csv(root, name, generator):
    """A local file would keep the partial content, so only heronfs gets this step."""
    if root.startswith("heronfs"):
        series = pandas.Series([*range(generator.randrange(5000)), InterruptingValue()])
        with pytest.raises(KeyboardInterrupt):
            series.to_csv(f"{root}/csv/{name}", mode=generator.choice("wa"), chunksize=100)


def replace_interrupted_csv(root, name, generator):
    if root.startswith("heronfs"):
        with suppress(fsspec.FSTimeoutError):
            contents = {f"{root}/csv/{name}": bytes(5 << 20)}
            fsspec.filesystem("heronfs").pipe(contents, timeout=generator.uniform(0.001, 0.05))
    pandas.Series([1]).to_csv(f"{root}/csv/{name}")


def write_table(root, name, generator):
    frame = pandas.DataFrame({"value": generate_values(generator)})
    partitions = dask.dataframe.from_pandas(frame, npartitions=generator.randint(1, 3))
    # To dask, `*` stands for the number of a partition.
    partitions.to_parquet(f"{root}/table/{name.replace('*', '[!x]')}", overwrite=True)


def read_group(url):
    return {name: array[:].tolist() for name, array in zarr.open_group(url, mode="r").arrays()}


def read_dataset(url):
    dataset = xarray.open_zarr(url, consolidated=False).fillna(0)
    return {name: it.values.tolist() for name, it in dataset.items()}


STEPS = [write_array, edit_array, edit_group, write_dataset, write_csv, write_table]
STEPS += [interrupt_csv, replace_interrupted_csv]
READERS = {
    "array": lambda url: zarr.open_array(url, mode="r")[:].tolist(),
    "group": read_group,
    "dataset": read_dataset,
    "csv": lambda url: pandas.read_csv(url, dtype=str).fillna("").values.tolist(),
    "table": lambda url: pandas.read_parquet(url)["value"].tolist(),
}


def run_step(roots, step, name, seed):
    for root in roots:
        step(root, name, random.Random(seed))


def list_items(root):
    return [f"{kind}/{name}" for kind in READERS for name in sorted(os.listdir(root / kind))]


def read_item(root, item):
    return READERS[item.partition("/")[0]](f"{root}/{item}")


@pytest.mark.parametrize("seed", range(int(os.environ.get("HERONFS_TEST_SEED_COUNT", 2))))
def test_libraries_give_the_results_of_a_local_directory(cluster, fs, directory, tmp_path, seed):
    generator, local = random.Random(seed), tmp_path / "local"
    roots = [str(local), f"heronfs://{directory}"]
    for kind in READERS:
        (local / kind).mkdir(parents=True)
    for _ in range(STEP_COUNT):
        step, names = generator.choice(STEPS), generator.sample(NAMES, 3)
        calls = [(roots, step, name, generator.random()) for name in names]
        # Concurrent steps have separate stores, and the threads of dask do not survive a fork.
        match "serial" if step is edit_group else generator.choice(["serial", "thread", "fork"]):
            case "serial":
                for call in calls:
                    run_step(*call)
            case "thread":
                with ThreadPoolExecutor() as executor:
                    list(executor.map(lambda call: run_step(*call), calls))
            case "fork":
                with dask.config.set(scheduler="synchronous"):
                    run_in_children(lambda call: run_step(*call), calls)
    local_files = sorted(str(it.relative_to(local)) for it in local.rglob("*") if it.is_file())
    assert fs.find(directory) == [f"{directory}/{it}" for it in local_files]
    expected = {item: read_item(local, item) for item in list_items(local)}
    assert {item: read_item(roots[1], item) for item in expected} == expected

    # Each item of a copy gets one link, in place of a random entry.
    linked = Path(shutil.copytree(local, tmp_path / "linked"))
    for index, item in enumerate(expected):
        entry = generator.choice([linked / item, *sorted((linked / item).rglob("*"))])
        entry.rename(linked / str(index))
        entry.symlink_to(os.path.relpath(linked / str(index), entry.parent))
    cluster.run("sync", linked, f"heronfs:/{directory}/linked")
    for item in expected:
        try:
            actual = read_item(f"{roots[1]}/linked", item)
        except OSError as error:
            assert error.errno == errno.ELOOP
        else:
            assert actual == expected[item]
