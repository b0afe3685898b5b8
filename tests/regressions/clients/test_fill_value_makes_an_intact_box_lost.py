"""With `fill_value`, a box that intact blocks cover is readable beside a lost version."""

import numpy as np
import pytest

import rostrum
from harness import capture_error


@pytest.fixture
def step_with_a_lost_block(start_cluster):
    cluster = start_cluster(5, failure_timeout="2s")
    client = cluster.connect("n4")
    client.create_stream("field", tolerated_failures=0)
    for rank, writer in enumerate([cluster.connect("n0"), client]):
        writer.put(f"field/{rank}", {"c": rostrum.Block(np.ones(9), 9 * rank, 18)}, step=1)
    cluster.nodes[0].kill()
    cluster.wait_for_status(lambda status: status["versions"]["lost"] == 1)
    return client.get_step("field", name_count=2)


def test_covered_box_is_readable_with_a_fill_value(step_with_a_lost_block):
    assert capture_error(step_with_a_lost_block.read, "c", np.s_[9:], fill_value=0) is None
    with pytest.raises(rostrum.LostError):
        step_with_a_lost_block.read("c", fill_value=0)
