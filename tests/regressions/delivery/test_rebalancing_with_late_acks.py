"""A member that needs the next version, or omits an acknowledgement, keeps its names."""

import collections
import itertools

import pytest

NAME_COUNT = 16
GROUP = "analysis"


def list_kept_name_problems(cluster):
    problems = cluster.get_status(check=False)["problems"]
    return [problem for problem in map(str, problems) if "polls without acknowledging" in problem]


@pytest.mark.parametrize("has_rollbacks", [False, True])
@pytest.mark.parametrize("ack_pattern", ["acknowledges_after_the_next", "omits_the_first"])
def test_names_move_only_once_they_are_acknowledged(start_cluster, ack_pattern, has_rollbacks):
    cluster = start_cluster(3)
    client = cluster.connect()
    client.create_stream("data", until_consumed=[GROUP])
    held_events, receivers, versions = {}, collections.defaultdict(list), itertools.count(1)
    members = [client.subscribe("data/*", group=GROUP)]

    def handle_event(event):
        if ack_pattern == "acknowledges_after_the_next":
            held_events[event.name], event = event, held_events.get(event.name)
        elif event.version == 1:
            held_events[event.name], event = event, None
        if event:
            event.ack()

    def poll_once(member_index, handle):
        event = members[member_index].poll(0.01)
        if event and event.kind != "rollback":
            receivers[event.name, event.version].append(member_index)
            handle(event)
        return event is not None

    def run_step(handle):
        """Return the members that have received the step's versions."""
        version = next(versions)
        for rank in range(NAME_COUNT):
            client.put(f"data/{rank}", bytes(1000))
        if has_rollbacks:
            client.retire_after_step("data/*", 0)

        # The members take turns. One that was always served first would be faster than the others,
        # and would rightly get their names.
        def has_delivered_step():
            while sum(poll_once(index, handle) for index in range(len(members))):
                pass
            return len(receivers) == version * NAME_COUNT

        cluster.wait_until(has_delivered_step, description=f"the delivery of step {version}")
        return {receivers[f"data/{rank}", version][0] for rank in range(NAME_COUNT)}

    run_step(handle_event)
    members += [client.subscribe("data/*", group=GROUP) for _ in range(3)]
    cluster.wait_until(lambda: run_step(handle_event) and list_kept_name_problems(cluster))
    assert set(map(tuple, receivers.values())) == {(0,)}

    client.ack_many(held_events.values())
    cluster.wait_until(lambda: len(run_step(lambda event: event.ack())) == len(members))
    cluster.wait_until(lambda: not list_kept_name_problems(cluster))
    assert all(len(indices) == 1 for indices in receivers.values())
