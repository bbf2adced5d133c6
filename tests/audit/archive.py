"""Datasets of striped and packed files that last for the whole run, with their snapshots."""

import json
import random
from collections.abc import Callable
from functools import partial
from multiprocessing.synchronize import Event
from pathlib import Path
from tempfile import TemporaryDirectory

from audit.clients import (
    EXIT_OUTCOMES,
    RANGES,
    RequestError,
    compute_digest,
    list_tools,
    record_read,
    record_request,
    send_command,
)
from audit.cluster import Cluster, Record
from audit.editor import WRITER_MOUNTS, Changes, Editor
from audit.faults import READER_MOUNT
from audit.uploads import upload_stream

# No storage peer may have this name, and no peer this plaintext, once the volume is encrypted.
ARCHIVE_NAME = "instrument-archive"
PLAINTEXT_MARKER = b"instrument-plaintext"
ARCHIVE_PATH = f"/data/{ARCHIVE_NAME}"
MARKER_INTERVAL_BYTES = 16 << 10
# A file of over 65 chunks is striped.
STRIPED_CHUNK_COUNTS = (66, 160)
SMALL_FILE_COUNT = 20
# The listing of `fsck` is parallel beyond 1,000 entries.
LARGE_TREE_FILE_COUNT = 1100
MAX_DATASET_COUNT = 9
CHANGE_INTERVAL_S = 5


def generate_content(generator: random.Random, size: int) -> bytes:
    content = bytearray(generator.randbytes(size))
    for offset in range(0, size - len(PLAINTEXT_MARKER), MARKER_INTERVAL_BYTES):
        content[offset : offset + len(PLAINTEXT_MARKER)] = PLAINTEXT_MARKER
    return bytes(content)


class Archive(Editor):
    """The only writer of `ARCHIVE_PATH`. It stops after a change with an unknown outcome."""

    def __init__(self, cluster: Cluster, generator: random.Random) -> None:
        super().__init__(cluster, generator, ARCHIVE_PATH)
        self.contents = {}
        self.datasets: list[str] = []
        self.is_known = True

    def change_files(
        self, kind: str, interface: str, changes: Changes, request: Callable[[], object]
    ) -> None:
        self.is_known = self.is_known and self.mutate(kind, interface, changes, request)
        with (self.cluster.directory / "archive-paths").open("a") as file:
            file.write("".join(f"{path}\n" for path in changes))

    def put_tree(self, directory: str, files: dict[str, bytes]) -> None:
        def send_tree() -> None:
            with TemporaryDirectory(dir=self.cluster.directory) as source:
                for name, content in files.items():
                    Path(source, name).parent.mkdir(exist_ok=True)
                    Path(source, name).write_bytes(content)
                try:
                    send_command(self.cluster, "put", "-r", source, directory)
                except RequestError as error:
                    # A tree is not atomic.
                    error.outcome = error.outcome.replace("unavailable", "unknown")
                    raise

        changes: Changes = {f"{directory}/{name}": content for name, content in files.items()}
        self.change_files("put_dataset", "cli", changes, send_tree)

    def put_large_tree(self) -> None:
        names = (f"{number % 7}/{number}" for number in range(LARGE_TREE_FILE_COUNT))
        files = {name: generate_content(self.generator, 100) for name in names}
        self.put_tree(f"{ARCHIVE_PATH}/tree", files)

    def add_dataset(self, interface: str) -> str:
        directory, chunk_bytes = f"{self.directory}/{len(self.datasets)}", self.cluster.chunk_bytes
        self.datasets.append(directory)
        sizes = {
            str(name): self.generator.randrange(1, chunk_bytes) for name in range(SMALL_FILE_COUNT)
        }
        sizes["large"] = self.generator.randint(*(it * chunk_bytes for it in STRIPED_CHUNK_COUNTS))
        files = {name: generate_content(self.generator, size) for name, size in sizes.items()}
        if interface == "cli":
            self.put_tree(directory, files)
        elif self.cluster.run_command("mkdir", directory).returncode == 0:
            for name, data in files.items():
                path = f"{directory}/{name}"
                request = partial(upload_stream, self.cluster, interface, path, len(data), [data])
                self.change_files("put_dataset", interface, {path: data}, request)
        return directory

    def list_contents(self, directory: str) -> Changes:
        return {path: it for path, it in self.contents.items() if path.startswith(f"{directory}/")}

    def toggle_snapshot(self, directory: str) -> None:
        root = f"{directory}/.snap/kept"
        changes: Changes = dict.fromkeys(self.list_contents(root))
        verb = "delete" if any(self.list_contents(root).values()) else "create"
        if verb == "create":
            files = self.list_contents(directory).items()
            changes = {it.replace(directory, root): data for it, data in files if root not in it}
        request = partial(send_command, self.cluster, "snapshot", verb, directory, "kept")
        self.change_files(f"{verb}_snapshot", "cli", changes, request)

    def change_dataset(self) -> None:
        """Removals leave packs partly dead, and files that only a snapshot has."""
        directory = self.generator.choice(self.datasets)
        files = self.list_contents(directory).items()
        paths = [path for path, content in files if content and "/.snap/" not in path]
        if self.generator.random() < 0.5:
            self.toggle_snapshot(directory)
        for path in self.generator.sample(paths, min(2, len(paths) // 2)):
            request = partial(send_command, self.cluster, "rm", path)
            self.change_files("remove", "cli", {path: None}, request)


def run_archivist(
    cluster: Cluster, generator: random.Random, stop: Event, archive: Archive, is_final: Event
) -> None:
    """`is_final` is set once the cluster has packs and snapshots."""
    has_tree = False
    while archive.is_known and not stop.wait(CHANGE_INTERVAL_S):
        if not is_final.is_set():
            continue
        if not has_tree:
            archive.toggle_snapshot(archive.datasets[0])
            archive.put_large_tree()
            has_tree = True
        elif len(archive.datasets) < MAX_DATASET_COUNT and generator.random() < 0.2:
            archive.add_dataset(generator.choice([*list_tools(), *WRITER_MOUNTS]))
        archive.change_dataset()


def read_with_sources(cluster: Cluster, path: str) -> Record:
    result = cluster.run_command("cat", path, "--stats", "--json")
    if result.returncode:
        raise RequestError(EXIT_OUTCOMES.get(result.returncode, "invalid"), result.stderr.decode())
    sources = [json.loads(line) for line in result.stderr.splitlines()]
    kinds = sorted({source["source"] for source in sources if source["bytes"]})
    return {"digest": compute_digest(result.stdout), "sources": kinds}


def run_archive_reader(cluster: Cluster, generator: random.Random, stop: Event) -> None:
    """A third of the reads are of large files, and the latest are the most popular."""
    while not stop.wait(0.2):
        paths = (cluster.directory / "archive-paths").read_text().split("\n")[:-1]
        large_paths = [path for path in reversed(paths) if path.endswith("/large")]
        weights = [1 / rank for rank in range(1, len(large_paths) + 1)]
        dataset_paths = [path for path in paths if "/tree/" not in path]
        path = generator.choice(
            [
                *generator.choices(large_paths, weights),
                *map(generator.choice, (paths, dataset_paths)),
            ]
        )
        interface = generator.choice(["cli", *list_tools(), READER_MOUNT, *WRITER_MOUNTS])
        range_index = generator.choice([0, generator.randrange(len(RANGES))])
        if (interface, range_index) == ("cli", 0):
            record = {"type": "read", "kind": "read", "interface": "cli", "path": path}
            request = partial(read_with_sources, cluster, path)
            record_request(cluster, record | {"range_index": 0}, request)
        else:
            record_read(cluster, interface, path, range_index)
