"""Members report an incomplete step above held ones, and discard it only below a complete one."""

import numpy as np
import pytest

from harness import wait_until


@pytest.mark.parametrize("has_higher_step", [False, True])
def test_incomplete_step_is_reported(shared_cluster, stream, has_higher_step):
    client = shared_cluster.connect()
    client.create_stream(stream, until_consumed=["analysis"])
    run = client.begin_run(stream, 2).id
    puts = [(0, 1), (1, 1), (0, 2), (1, 2), (0, 3)] + has_higher_step * [(0, 4), (1, 4)]
    for rank, number in puts:
        client.put(f"{stream}/{rank}", np.array([number]), step=number, run=run)
    client.close_stream(stream)
    wait_until(lambda: client.list_unacknowledged(f"{stream}/*", "analysis").incomplete_ranges)
    members = [client.subscribe_steps(stream, "analysis") for _ in range(2)]
    steps = [member.poll() for member in members]
    steps += [step for member in members for step in member]
    for step in steps:
        step.ack()
    assert [step.step for step in steps] == [1, 2] + has_higher_step * [4]
    assert (members[0].skipped_steps, members[0].incomplete_count) == ([(3, "incomplete")], 1)
    remaining_steps = [info.step for info in client.list_versions(f"{stream}/*")]
    assert remaining_steps == ([] if has_higher_step else [3])
