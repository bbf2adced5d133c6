"""heronfs through its Python package: each read is a new interpreter that loops over `read`.

TESTBED_PYTHON names an interpreter that has the package. Its start is part of each read's time.
"""

import os
import subprocess
import sys

from adapters.heronfs import VOLUME, HeronfsAdapter
from harness.adapter import ByteRange
from harness.host import Host

INTERPRETER = os.environ.get("TESTBED_PYTHON", sys.executable)
# It enlarges the pipe to the testbed as `heronfs cat` does.
PROGRAM = """
import fcntl, fsspec, sys
url, credential, offset, remaining = *sys.argv[1:3], *map(int, sys.argv[3:])
fcntl.fcntl(1, fcntl.F_SETPIPE_SZ, 1 << 20)
with fsspec.open(url, credential=credential) as file:
    file.seek(offset)
    while remaining and (data := file.read(min(remaining, 1 << 20))):
        remaining -= sys.stdout.buffer.write(data)
"""


class HeronfsPythonAdapter(HeronfsAdapter):
    def check_installation(self) -> str:
        if subprocess.run([INTERPRETER, "-c", "import heronfs"]).returncode != 0:
            raise RuntimeError(f"{INTERPRETER} lacks the package heronfs; set TESTBED_PYTHON")
        return super().check_installation()

    def build_cat_argv(self, host: Host, name: str, byte_range: ByteRange | None) -> list[str]:
        # Without arguments, the client's argv is its environment and then the program.
        argv = [*self.build_client_argv(host)[:-1], INTERPRETER, "-c", PROGRAM]
        argv += [f"heronfs://{VOLUME}/{name}", str(self._credentials / "reader.pem")]
        return argv + [str(number) for number in byte_range or (0, sys.maxsize)]
