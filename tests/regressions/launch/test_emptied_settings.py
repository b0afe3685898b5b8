"""Commands name a settings file that has been emptied."""

import shutil

import pytest

pytestmark = pytest.mark.tmpfs


def test_commands_name_the_empty_settings_file(start_cluster):
    cluster = start_cluster(1, tolerated_failures=0)
    (cluster.space / "settings.toml").write_text("")
    for command in ("up", "status"):
        assert 'settings.toml" is empty' in cluster.run_cli(command, check=False).stderr
    shutil.copyfile(cluster.space / "initialized", cluster.space / "settings.toml")
    cluster.run_cli("status")
