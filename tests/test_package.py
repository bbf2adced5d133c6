"""The configuration file and the maintainer scripts of the Debian package, under dpkg."""

import os
import re
import shutil
import subprocess
import tomllib

import pytest

from local_cluster import REPOSITORY

CRATE = REPOSITORY / "crates/heronfs"
SITE_CONFIGURATION = 'zone = "physics"\n'

pytestmark = pytest.mark.skipif(not shutil.which("dpkg-deb"), reason="dpkg is not installed")


def build_package(directory, version, files):
    """Like cargo-deb, this makes each of `files` in /etc a conffile."""
    control = f"Package: heronfs\nVersion: {version}\nArchitecture: all\n"
    files = files | {
        "DEBIAN/control": control + "Maintainer: none\nDescription: none\n",
        "DEBIAN/conffiles": "".join(f"/{path}\n" for path in files if path.startswith("etc/")),
    }
    for path, text in files.items():
        (directory / path).parent.mkdir(parents=True, exist_ok=True)
        (directory / path).write_text(text)
        (directory / path).chmod(0o755)
    (directory / "DEBIAN").chmod(0o755)
    subprocess.run(["dpkg-deb", "--build", directory, f"{directory}.deb"], check=True)
    return f"{directory}.deb"


@pytest.fixture
def package(tmp_path):
    manifest = tomllib.loads((CRATE / "Cargo.toml").read_text())
    files = {
        f"{destination}config.toml": (CRATE / source).read_text()
        for source, destination, _ in manifest["package"]["metadata"]["deb"]["assets"]
        if source.endswith("config.toml")
    }
    for name in ["postinst", "postrm"]:
        files[f"DEBIAN/{name}"] = (REPOSITORY / "packaging/debian" / name).read_text()
    return build_package(tmp_path / "package", "2", files)


@pytest.fixture
def run_dpkg(tmp_path):
    """Run dpkg on `tmp_path / "root"`, as if the service's user existed."""
    (tmp_path / "bin").mkdir()
    (tmp_path / "bin/getent").symlink_to(shutil.which("true"))
    (tmp_path / "root/var/lib/dpkg").mkdir(parents=True)
    path = f"{tmp_path}/bin:{os.environ['PATH']}:/usr/sbin:/sbin"
    options = [f"--root={tmp_path}/root", "--log=/dev/null", "--force-script-chrootless,not-root"]
    options.append("--refuse-confold,confdef,confnew")
    return lambda *arguments: subprocess.run(
        ["dpkg", *options, *arguments], env={"PATH": path}, stdin=subprocess.DEVNULL, check=True
    )


def test_upgrade_keeps_the_configuration_of_the_site_without_a_prompt(package, run_dpkg, tmp_path):
    configuration = tmp_path / "root/etc/heronfs/config.toml"
    files = {"etc/heronfs/config.toml": "# The comments of an earlier release.\n"}
    run_dpkg("--install", build_package(tmp_path / "earlier", "1", files))
    configuration.write_text(SITE_CONFIGURATION)
    run_dpkg("--install", package)
    assert configuration.read_text() == SITE_CONFIGURATION


def test_installation_creates_the_configuration_and_a_purge_removes_it(package, run_dpkg, tmp_path):
    configuration = tmp_path / "root/etc/heronfs/config.toml"
    run_dpkg("--install", package)
    assert configuration.read_text() == (REPOSITORY / "packaging/config.toml").read_text()
    run_dpkg("--purge", "heronfs")
    assert not configuration.parent.exists()


def test_documented_downgrade_keeps_the_configuration_without_a_prompt(package, run_dpkg, tmp_path):
    """The first package of this machine was the later one, so dpkg does not know the file."""
    manual = (REPOSITORY / "docs/deployment.md").read_text()
    [option] = re.findall(r"--allow-downgrades -o Dpkg::Options::=(--[a-z-]+)", manual)
    configuration = tmp_path / "root/etc/heronfs/config.toml"
    run_dpkg("--install", package)
    configuration.write_text(SITE_CONFIGURATION)
    files = {"etc/heronfs/config.toml": "# The comments of an earlier release.\n"}
    run_dpkg(option, "--install", build_package(tmp_path / "earlier", "1", files))
    assert configuration.read_text() == SITE_CONFIGURATION
