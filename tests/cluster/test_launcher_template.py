"""`rostrum up --launcher`, with a script in place of a batch system's launcher."""

import pytest

from local_space import open_local_space

LAUNCHER = """
echo "$1" >> "$0.log"
test "$1" != --host=broken || { echo "no such host" >&2; exit 1; }
shift 2
exec "$@"
"""


@pytest.fixture
def space(disk_directory):
    (disk_directory / "my launcher").write_text(LAUNCHER)
    with open_local_space(disk_directory) as space:
        yield space


def start_space(space, directory, template, hosts="a\nb\nc\n", check=True):
    (directory / "hostfile").write_text(hosts)
    placement = ["--hostfile", directory / "hostfile", "--launcher", template]
    sizes = ["--ram=16MB", "--disk=64MB", "--data-dir", directory / "it's $(data) {host}"]
    options = ["--failure-domain=node", "--listen=127.0.0.1"]
    return space.run("up", *placement, *sizes, *options, check=check)


def make_template(directory):
    return f'sh  "{directory}/my launcher" --host={{host}} -- {{command}}'


def test_arguments_pass_unchanged_and_a_resume_reuses_the_template(space, disk_directory):
    result = start_space(space, disk_directory, make_template(disk_directory))
    assert "Ready: 3 nodes" in result.stdout
    assert len(list((disk_directory / "it's $(data) {host}").iterdir())) == 3
    space.run("down")
    assert "Ready: 3 nodes" in space.run("up").stdout
    calls = (disk_directory / "my launcher.log").read_text().split()
    assert sorted(calls) == sorted(["--host=a", "--host=b", "--host=c"] * 2)


def test_errors_name_their_cause(space, disk_directory):
    for template, cause in [
        ("", "the value is empty"),
        (" ", "lacks {host}"),
        ("env {command}", "lacks {host}"),
        ("env {host}", "must have {command} once"),
        ("env {host} --run={command}", "must have {command} once"),
        ("env {host} {command} \\", "invalid escape"),
        ("./absent-launcher {host} {command}", "absent-launcher"),
        (make_template(disk_directory), "no such host"),
    ]:
        result = start_space(space, disk_directory, template, "a\nb\nbroken\n", check=False)
        assert result.returncode != 0 and cause in result.stderr
