"""Long and batched uploads, and the copies that are on disk when they are acknowledged."""

import itertools
import json
import os
import random
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial
from http.client import HTTPConnection
from multiprocessing.synchronize import Event
from pathlib import Path
from tempfile import TemporaryDirectory
from urllib.parse import urlsplit

from botocore.auth import S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from audit.clients import (
    CURL_COMMAND,
    EXIT_OUTCOMES,
    HTTP_OUTCOMES,
    RequestError,
    get_file_system,
    list_tools,
    parse_s3_response,
    record_request,
    send_command,
)
from audit.cluster import COMMAND_TIMEOUT_S, S3_ADDRESS, S3_KEYS, Cluster, Record
from audit.editor import WRITER_MOUNTS

PIECE_BYTES = 1 << 20
# Over one segment at a chunk size of 256 KiB.
MAX_STREAM_BYTES = 24 << 20
# The longer delay makes an upload last for several changes of its chain's head.
PIECE_DELAYS_S = (0, 0.3)
# Over one batch of the index.
TREE_FILE_COUNT = 300
CONCURRENT_OBJECT_COUNT = 24
SERIES_FILE_COUNT = 100
SERIES_INTERVAL_S = 0.03
# The last attempt follows the longest outage.
MAX_DOWNLOAD_COUNT = 4
MAX_CANCELLATION_DELAY_S = 0.02
# The peers that have the file of each `<blob id>.<chunk index>`.
Holders = dict[str, set[int]]


def list_chunk_names(storage_directory: Path) -> list[str]:
    """Return `<blob id>.<chunk index>` for each chunk file. Faster than `inspect`."""
    try:
        names = [name.rpartition(".") for name in os.listdir(storage_directory / "chunks")]
    except OSError:
        # A fault can remove the directory, or fail its disk, at any time.
        return []
    return [name for name, _, length in names if length.isdigit()]


def find_holders(cluster: Cluster, indexes: Iterable[int]) -> Holders:
    holders = defaultdict(set)
    for index in indexes:
        for directory in cluster.list_storage_directories(index):
            for name in list_chunk_names(directory):
                holders[name].add(index)
    return holders


def list_file_chunks(cluster: Cluster, entry: Record) -> list[str]:
    """`entry` has one blob, unless it is empty."""
    chunk_count = -(-entry["size"] // cluster.chunk_bytes)
    return [f"{entry['blobs'][0]}.{index}" for index in range(chunk_count)]


def count_fewest_copies(cluster: Cluster, holders: Holders, entries: list[Record]) -> int:
    """Return the lowest copy count among the chunks of `entries`."""
    chunks = (chunk for entry in entries for chunk in list_file_chunks(cluster, entry))
    return min(len(holders.get(chunk, ())) for chunk in chunks)


def presign_upload(path: str) -> str:
    request = AWSRequest("PUT", f"http://{S3_ADDRESS}{path}")
    S3SigV4QueryAuth(Credentials(*S3_KEYS.values()), "s3", "us-east-1").add_auth(request)
    return str(request.url)


def upload_stream(
    cluster: Cluster, interface: str, path: str, size: int, pieces: Iterable[bytes]
) -> None:
    """Send each piece as soon as `pieces` yields it. `size` is the sum of their lengths."""
    if interface == "python":
        with get_file_system(cluster).open(path, "wb") as writer:
            writer.writelines(pieces)
        return
    if interface not in ("cli", "s3"):
        with open(f"{cluster.directory / interface}{path}", "wb") as file:
            file.writelines(pieces)
        return
    command = [str(cluster.program), "put", "-", path]
    if interface == "s3":
        # With `--aws-sigv4`, curl would sign the header that it is told to omit.
        headers = (f"-HContent-Length: {size}", "-HTransfer-Encoding:")
        command = [*CURL_COMMAND, "-T-", *headers, presign_upload(path)]
    pipe, environment = subprocess.PIPE, cluster.build_environment()
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, env=environment) as client:
        assert client.stdin
        with suppress(BrokenPipeError):
            client.stdin.writelines(pieces)
        output, errors = client.communicate(timeout=COMMAND_TIMEOUT_S)
    if interface == "s3":
        parse_s3_response(subprocess.CompletedProcess(command, client.returncode, output, errors))
    elif client.returncode:
        raise RequestError(EXIT_OUTCOMES.get(client.returncode, "invalid"), errors.decode())


def generate_pieces(content: bytes, delay_s: float) -> Iterator[bytes]:
    for offset in range(0, len(content), PIECE_BYTES):
        time.sleep(delay_s)
        yield content[offset : offset + PIECE_BYTES]


def put_object(path: str, content: bytes, is_cancelled: bool) -> None:
    url = urlsplit(presign_upload(path))
    with closing(HTTPConnection(url.netloc, timeout=COMMAND_TIMEOUT_S)) as connection:
        connection.request("PUT", f"{url.path}?{url.query}", content)
        if is_cancelled:
            time.sleep(random.uniform(0, MAX_CANCELLATION_DELAY_S))
            return
        try:
            status = connection.getresponse().status
        except ConnectionError as error:
            raise RequestError("unknown", str(error)) from error
        if status != 200:
            raise RequestError(HTTP_OUTCOMES.get(str(status), "invalid"), f"status {status}")


def put_objects(directory: str, files: dict[str, bytes]) -> None:
    """Concurrent small files share a transfer, here also with ones whose client disconnects."""
    with ThreadPoolExecutor(CONCURRENT_OBJECT_COUNT) as pool:
        requests = [
            pool.submit(put_object, f"{parent}/{name}", content, parent != directory)
            for name, content in files.items()
            for parent in (directory, "/data/cancelled")[: random.choice([1, 1, 2])]
        ]
    for request in requests:
        request.result()


def count_acknowledged_copies(cluster: Cluster, directory: str, always_on: set[int]) -> Record:
    holders = find_holders(cluster, range(cluster.peer_count))
    lines = send_command(cluster, "ls", directory, "--json", "--timeout=120s").splitlines()
    entries = list(map(json.loads, lines))
    counts = {"copy_count": count_fewest_copies(cluster, holders, entries)}
    if always_on:
        holders = {chunk: indexes & always_on for chunk, indexes in holders.items()}
        counts["always_on_count"] = count_fewest_copies(cluster, holders, entries)
    return counts


def write_files(
    cluster: Cluster, interface: str, directory: str, files: dict[str, bytes], delay_s: float
) -> Record:
    always_on = cluster.list_always_on_indexes()
    if len(files) == 1:
        ((name, content),) = files.items()
        send_command(cluster, "mkdir", directory)
        pieces = generate_pieces(content, delay_s)
        upload_stream(cluster, interface, f"{directory}/{name}", len(content), pieces)
    elif interface == "s3":
        put_objects(directory, files)
    else:
        with TemporaryDirectory(dir=cluster.directory) as source:
            for name, content in files.items():
                Path(source, name).write_bytes(content)
            send_command(cluster, "put", "-r", source, directory)
    return count_acknowledged_copies(cluster, directory, always_on)


def compare_files(
    cluster: Cluster, directory: str, expected: dict[str, bytes], unknown_name: str = ""
) -> None:
    with TemporaryDirectory(dir=cluster.directory) as target:
        send_command(cluster, "get", "-r", directory, target)
        paths = (path for path in Path(target).iterdir() if path.name != unknown_name)
        if {path.name: path.read_bytes() for path in paths} != expected:
            raise RequestError("invalid", f"{directory} differs from its acknowledged files")


def run_uploader(cluster: Cluster, generator: random.Random, stop: Event, index: int) -> None:
    """Upload a long file or a tree, count its copies, download it and remove it."""
    for number in itertools.count():
        if stop.is_set():
            return
        directory = f"/data/upload-{index}-{number}"
        interface, kind = generator.choice([*list_tools(), *WRITER_MOUNTS]), "put_stream"
        sizes = [generator.randint(1, MAX_STREAM_BYTES)]
        if generator.random() < 0.3:
            interface, kind = generator.choice(["cli", "s3"]), "put_tree"
            sizes = [generator.randint(1, 5000) for _ in range(TREE_FILE_COUNT)]
        files = {str(name): generator.randbytes(size) for name, size in enumerate(sizes)}
        delay_s = generator.choice(PIECE_DELAYS_S)
        record = {"type": "upload", "kind": kind, "interface": interface, "path": directory}
        request = partial(write_files, cluster, interface, directory, files, delay_s)
        if record_request(cluster, record, request) == "ok":
            record |= {"type": "download", "kind": "get_tree", "interface": "cli"}
            record_request(cluster, record, partial(compare_files, cluster, directory, files))
        cluster.run_command("rm", "-r", directory)
        time.sleep(1)


def write_small_file(cluster: Cluster, interface: str, path: str, content: bytes) -> None:
    if interface == "s3":
        put_object(path, content, is_cancelled=False)
    else:
        upload_stream(cluster, interface, path, len(content), [content])


def run_small_writer(cluster: Cluster, generator: random.Random, stop: Event) -> None:
    """Write small files one at a time, so that each power cut closely follows an acknowledgement.

    A series ends at its first failure, and is read once the cluster answers again.
    """
    for number in itertools.count():
        directory, files = f"/data/small-{number}", {}
        if stop.is_set():
            return
        if cluster.run_command("mkdir", directory).returncode:
            continue
        interface = generator.choice([*list_tools()[1:], *WRITER_MOUNTS])
        record = {"type": "small_write", "kind": "put_small", "interface": interface}
        for name in map(str, range(SERIES_FILE_COUNT)):
            path, content = (
                f"{directory}/{name}",
                generator.randbytes(generator.randint(1, 1 << 16)),
            )
            request = partial(write_small_file, cluster, interface, path, content)
            if record_request(cluster, record | {"path": path}, request) != "ok":
                break
            files[name] = content
            time.sleep(SERIES_INTERVAL_S)
        record = {"type": "download", "kind": "get_tree", "interface": "cli", "path": directory}
        request = partial(compare_files, cluster, directory, files, str(len(files)))
        for _ in range(MAX_DOWNLOAD_COUNT):
            if record_request(cluster, record, request) == "ok":
                cluster.run_command("rm", "-r", directory)
                break
