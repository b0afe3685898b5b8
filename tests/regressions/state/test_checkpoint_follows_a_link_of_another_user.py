"""`checkpoint` and `up --restore` refuse another user's directory, links and files."""

import os

import pytest

from local_space import LocalSpace

OTHER_UID = 65534

pytestmark = [pytest.mark.tmpfs, pytest.mark.skipif(os.getuid() != 0, reason="needs chown")]


def check_nothing_is_created_outside(cluster, has_link):
    cluster.connect().put("field/0", b"state")
    (private_directory := cluster.directory / "private").mkdir(mode=0o700)
    (directory := cluster.directory / "checkpoint").mkdir()
    directory.chmod(0o777)
    os.chown(directory, OTHER_UID, OTHER_UID)
    if has_link:
        (link := directory / "rostrum-lock").symlink_to(private_directory / "marker")
        os.lchown(link, OTHER_UID, OTHER_UID)
    cluster.run_cli("checkpoint", directory, check=False)
    assert list(private_directory.iterdir()) == []


def test_link_of_another_user_is_not_followed(start_cluster):
    check_nothing_is_created_outside(start_cluster(3), has_link=True)


@pytest.mark.parametrize("name", ["rostrum-lock", "rostrum-manifest"])
def test_link_of_another_user_in_an_own_directory_is_refused(start_cluster, name):
    cluster = start_cluster(1, tolerated_failures=0)
    (directory := cluster.directory / "checkpoint").mkdir()
    directory.chmod(0o775)
    (directory / name).symlink_to(target := cluster.directory / "marker")
    os.lchown(directory / name, OTHER_UID, OTHER_UID)
    assert f"uid {OTHER_UID}" in cluster.run_cli("checkpoint", directory, check=False).stderr
    assert not target.exists()
    assert directory.stat().st_mode & 0o777 == 0o700


@pytest.mark.parametrize("pattern", ["", "/rostrum-manifest", "/rostrum-pack-*"])
def test_restore_refuses_a_file_of_another_user(start_cluster, pattern):
    cluster = start_cluster(1, tolerated_failures=0)
    cluster.connect().put("field/0", b"state")
    cluster.run_cli("checkpoint", directory := cluster.directory / "checkpoint")
    os.chown(next(cluster.directory.glob(f"checkpoint{pattern}")), OTHER_UID, OTHER_UID)
    options = {"ram": "64MB", "disk": "256MB", "tolerated_failures": 0}
    with LocalSpace(cluster.directory / "restored", allow_any_filesystem=True, **options) as space:
        result = space.start("--restore", directory, node_count=1, check=False)
    assert result.returncode != 0
    assert f"uid {OTHER_UID}" in result.stderr
