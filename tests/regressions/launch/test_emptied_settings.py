"""Commands name a settings file that has been emptied."""

import shutil

import pytest

pytestmark = pytest.mark.tmpfs


def test_commands_name_the_empty_settings_file(start_cluster):
    cluster = start_cluster(1, tolerated_failures=0)
    (cluster.space / "settings.toml").write_text("")
    for command in ("up", "status", "create"):
        assert 'settings.toml" is empty' in cluster.run_cli(command, check=False).stderr
    shutil.copyfile(cluster.space / "initialized", cluster.space / "settings.toml")
    cluster.run_cli("status")


@pytest.mark.parametrize(("text", "cause"), [("", "is empty; delete it"), ("\n", "is missing")])
def test_commands_name_the_settings_file_of_a_new_space(create_cluster, text, cause):
    cluster = create_cluster(1, tolerated_failures=0)
    cluster.space.mkdir(0o700)
    (cluster.space / "settings.toml").write_text(text)
    for command in (["create"], ["up", "--nodes=3"], ["status", "--timeout=2s"]):
        message = cluster.run_cli(*command, check=False).stderr
        assert "settings.toml" in message and cause in message
    (cluster.space / "settings.toml").unlink()
    cluster.run_cli("create")
