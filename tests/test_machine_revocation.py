"""Known issues of `heronfs credential revoke` for a name that belongs to a machine."""

import shutil

import pytest

from local_cluster import pause_processes, start_cluster


def enroll_machine(cluster, name, data_directory):
    token = cluster.run("credential", "token").stdout
    cluster.run(
        "enroll", "--token-file=-", "--name", name, "--data-dir", data_directory, input=token
    )


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="nothing knows the serial of a lost record"
)
def test_revocation_of_a_stopped_machine_whose_record_is_lost_does_not_miss_it(tmp_path):
    peers, image = tmp_path / "peers", tmp_path / "image"
    with start_cluster(tmp_path, 3):
        pass
    shutil.copytree(peers, image)
    with start_cluster(tmp_path, 3) as cluster:
        enroll_machine(cluster, "lost", tmp_path / "lost")
    shutil.rmtree(peers)
    image.rename(peers)
    with start_cluster(tmp_path, 3) as cluster:
        result = cluster.run("credential", "revoke", "lost", check=False)
        assert result.returncode != 0 or b"Revoked machine lost#" in result.stdout


def test_revocation_of_a_machine_without_the_root_index_spares_a_user_of_its_name(tmp_path):
    with start_cluster(tmp_path, 3) as cluster:
        enroll_machine(cluster, "shared", tmp_path / "machine")
        user = tmp_path / "user.pem"
        cluster.run("credential", "create", "--role=user", "--name=shared", "--output", user)
        cluster.run("volume", "grant", "data", "shared", "--access=read")
        with pause_processes(cluster.list_peer_process_ids()[1:]):
            cluster.run("credential", "revoke", "shared", "--force", "--timeout=10s", check=False)
        assert not list(tmp_path.glob("peers/*/data/revocations")), "a peer refuses the user"
