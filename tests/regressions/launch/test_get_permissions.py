"""`get` keeps the permissions of the file that it replaces."""

import stat

import pytest

pytestmark = pytest.mark.tmpfs


def check_mode_is_kept(start_cluster, tmp_path, mode):
    cluster = start_cluster(3)
    cluster.connect().put("private", b"private data")
    output_path = tmp_path / "output"
    output_path.touch()
    output_path.chmod(mode)
    cluster.run_cli("get", "private", "-o", output_path, umask=0o022)
    assert output_path.read_bytes() == b"private data"
    assert oct(stat.S_IMODE(output_path.stat().st_mode)) == oct(mode)


@pytest.mark.parametrize("mode", [0o600, 0o700], ids=oct)
def test_get_keeps_the_mode_of_its_output(start_cluster, tmp_path, mode):
    check_mode_is_kept(start_cluster, tmp_path, mode)
