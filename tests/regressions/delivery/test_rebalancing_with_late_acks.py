"""New members get a share although one acknowledges each version only when the next arrives."""

import contextlib
import time

import pytest


def count_active_members(cluster, stream, has_rollbacks=False, timeout=30):
    client = cluster.connect()
    client.create_stream(stream, until_consumed=["analysis"])
    previous_events, active_indices = {}, set()

    def run_step(members):
        for rank in range(16):
            client.put(f"{stream}/{rank}", bytes(1000))
        if has_rollbacks:
            client.retire_after_step(f"{stream}/*", 0)
        for index, member in enumerate(members):
            while event := member.poll(0.05):
                if event.kind == "rollback":
                    continue
                active_indices.add(index)
                key = (index, event.name)
                event, previous_events[key] = previous_events.get(key), event
                if event:
                    event.ack()

    with contextlib.ExitStack() as stack:

        def add_member():
            return stack.enter_context(client.subscribe(f"{stream}/*", group="analysis"))

        members = [add_member()]
        run_step(members)
        members += [add_member() for _ in range(3)]
        deadline = time.monotonic() + timeout
        while len(active_indices) < 4 and time.monotonic() < deadline:
            run_step(members)
    return len(active_indices)


def test_new_members_receive_a_share(shared_cluster, stream):
    assert count_active_members(shared_cluster, stream) == 4


@pytest.mark.xfail(reason="each rollback restarts the handover", strict=False)
def test_new_members_receive_a_share_during_rollbacks(shared_cluster, stream):
    assert count_active_members(shared_cluster, stream, has_rollbacks=True, timeout=18) == 4
