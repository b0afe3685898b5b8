"""`begin_run` fences the run and rolls back, but always fails, if the step's names exceed 64 MiB.

Trigger: no fault. A complete step has 1.5 million names of 44 bytes; it was shown with 2 million.
The names here are long only to shorten the test.

Cause: RunCoordinator::DescribeBegunRun (src/directory/runs/leader/run_coordinator.cc) returns all
names in one reply, after it has committed the run. FrameConnection::SendReply replaces that with
InvalidArgumentError. Each repetition starts another run and fails alike.
"""

import pytest

from harness import capture_error
from large_spaces import put_names

NAME_COUNT = 70_000


def check_stage_resumes(start_cluster, name_length):
    cluster = start_cluster(3, ram="128MB")
    client = cluster.connect()
    run = client.begin_run("features", name_count=NAME_COUNT)
    put_names(
        cluster, lambda index: f"features/{index:0{name_length}d}", NAME_COUNT, step=1, run=run.id
    )

    errors = [capture_error(client.begin_run, "features", name_count=NAME_COUNT) for _ in range(2)]
    assert errors == [None, None], f"the stream is now in {client.get_run('features')}"


@pytest.mark.xfail(strict=False)
def test_stage_resumes_from_a_large_step(start_cluster):
    check_stage_resumes(start_cluster, name_length=1000)
