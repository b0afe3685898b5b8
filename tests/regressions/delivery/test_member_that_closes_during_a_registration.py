"""The names of a member move at once, although it closes while its node registers it again."""

import pytest

pytestmark = pytest.mark.tmpfs


def test_names_move_to_the_next_member(start_cluster):
    cluster = start_cluster(3, failure_timeout="20s")
    client, other_client = cluster.connect("n0"), cluster.connect("n1")
    for index in range(40):
        pattern = f"field{index}/*"
        for rank in range(8):
            client.put(f"field{index}/{rank}", b"x", step=1)
        with other_client.subscribe(pattern, group="analysis") as member:
            assert member.poll().kind == "data"
            client.retire_after_step(pattern, 1)  # Retires nothing, but causes a registration.
        with client.subscribe(pattern, group="analysis") as successor:
            for _ in range(8):
                assert successor.poll(15) is not None  # The closed member's lease is 30 s.
