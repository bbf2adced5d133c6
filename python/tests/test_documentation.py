"""The Python example of docs/tasks.md, run as written."""

import re
import subprocess
import sys

from local_cluster import REPOSITORY, TIMEOUT_S


def test_example_of_the_common_tasks_runs(fs):
    (program,) = re.findall(
        r"(?ms)^```python\n(.*?)^```", (REPOSITORY / "docs/tasks.md").read_text()
    )
    # The first transcript of that page stores this file.
    fs.pipe_file("data/run-17/frames.csv", b"1\n2\n3\n")
    subprocess.run([sys.executable, "-c", program], check=True, timeout=TIMEOUT_S)
    assert fs.isfile("data/run-17/summary.parquet")
