"""`up` resumes a space for which release 0.4 has saved an empty option, such as --listen."""

import json

import pytest

from local_space import DATA, LocalSpace


def resume_with_saved_options(disk_directory, options):
    with LocalSpace(disk_directory) as space:
        space.start(node_count=3)
        space.put_object()
        space.run("down")
        path = space.path / "up-options.json"
        path.write_text(json.dumps(json.loads(path.read_text()) | options))
        result = space.run("up", check=False)
        assert result.returncode == 0, result.stderr
        assert space.read_object() == DATA


@pytest.mark.parametrize("option", ["--listen", "--ssh"])
def test_space_resumes_with_a_saved_empty_option(disk_directory, option):
    resume_with_saved_options(disk_directory, {option: ""})
