"""A mount by a user other than root, which goes through `fusermount3`."""

import os
import pwd
import shutil
import stat
import subprocess
import tempfile
from pathlib import Path

import pytest

from local_cluster import BINARY, TIMEOUT_S, wait_until

IS_DEVICE_PUBLIC = bool(os.stat("/dev/fuse").st_mode & stat.S_IWOTH)


@pytest.mark.skipif(os.geteuid() != 0, reason="without root, every mount test uses fusermount3")
def test_unprivileged_user_mounts_if_the_device_permits_it(cluster, prefix):
    user = pwd.getpwnam("nobody")
    with tempfile.TemporaryDirectory(dir="/tmp") as name:
        home, mount_point = Path(name), Path(name) / "mount"
        # As the user unit creates it.
        mount_point.mkdir(0o500)
        shutil.copy(BINARY, home / "heronfs")
        shutil.copy(cluster.environment["HERONFS_CREDENTIAL"], home / "user.pem")
        for path in home, *home.iterdir():
            os.chown(path, user.pw_uid, user.pw_gid)
        variables = {"HOME": name, "HERONFS_CACHE_DIR": name, "HERONFS_CREDENTIAL": "user.pem"}
        options = {"user": user.pw_uid, "group": user.pw_gid, "extra_groups": [], "cwd": home}
        options["env"] = cluster.environment | variables
        argv = ["./heronfs", "mount", mount_point]
        with subprocess.Popen(argv, stderr=subprocess.PIPE, text=True, **options) as daemon:
            try:
                if not IS_DEVICE_PUBLIC:
                    assert "/dev/fuse" in daemon.communicate(timeout=TIMEOUT_S)[1]
                    assert daemon.returncode == 1
                    pytest.skip("only root may open /dev/fuse, and the error says so")
                wait_until(lambda: name in Path("/proc/mounts").read_text(), "the mount")
                script = f"echo content > mount/data/{prefix}"
                subprocess.run(["sh", "-c", script], check=True, timeout=TIMEOUT_S, **options)
                assert cluster.run("cat", f"/data/{prefix}").stdout == b"content\n"
            finally:
                daemon.terminate()
        assert daemon.returncode == 0
        assert name not in Path("/proc/mounts").read_text()
        assert stat.S_IMODE(mount_point.stat().st_mode) == 0o500
