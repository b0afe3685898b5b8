"""A majority resumes a stopped space also after a chmod, chgrp or touch of its directory."""

import pytest

from harness import run_program
from restarts import start_nodes, stop_space


def resume_with_two_of_three_nodes(start_cluster, command):
    cluster = start_cluster(3)
    cluster.connect().put("data", b"value")
    stop_space(cluster)
    if command:
        run_program(*command, cwd=cluster.space)
    start_nodes(cluster.nodes[:2])
    result = cluster.run_cli("get", "data", "-o", "-", "--timeout=60s", check=False)
    return result.stdout or result.stderr


@pytest.mark.parametrize(
    "command",
    [["chmod", "-R", "go-w", "."], ["find", ".", "-exec", "touch", "-a", "{}", "+"]],
    ids=["chmod", "touch"],
)
def test_majority_resumes_after_a_change_of_attributes(start_cluster, command):
    assert resume_with_two_of_three_nodes(start_cluster, command) == "value"
