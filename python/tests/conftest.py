"""Fixtures for the tests of the installed package."""

import os
import tempfile
import uuid
from pathlib import Path

import fsspec
import pandas.compat._optional
import pytest

from local_cluster import start_cluster

# This pandas refuses the oldest fsspec that the package accepts, although it works with it.
pandas.compat._optional.VERSIONS.pop("fsspec", None)


@pytest.fixture(scope="session", autouse=True)
def cluster():
    """A cluster with the volumes `data` and `other`, which the environment points at."""
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory)) as cluster,
        pytest.MonkeyPatch.context() as patch,
    ):
        cluster.run("volume", "create", "other")
        for name in [name for name in os.environ if name.startswith("HERONFS_")]:
            patch.delenv(name)
        for name, value in (cluster.environment | {"HERONFS_CONFIG": os.devnull}).items():
            patch.setenv(name, value)
        yield cluster


@pytest.fixture(scope="session")
def fs(cluster):
    return fsspec.filesystem("heronfs")


@pytest.fixture
def directory(fs):
    """An empty directory, as `data/NAME`."""
    path = f"data/{uuid.uuid4().hex}"
    fs.mkdir(path)
    return path


@pytest.fixture
def path(directory):
    """The path of a file that does not exist."""
    return f"{directory}/file"
