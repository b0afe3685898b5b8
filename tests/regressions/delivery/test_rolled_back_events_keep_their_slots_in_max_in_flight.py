"""The events that a member discards at a rollback do not count against `max_in_flight`."""

RANK_COUNT = 2


def consume_steps(start_cluster, stream, acknowledges_discarded_events):
    """Return the steps that the member has processed when its subscription ends or stalls."""
    client = start_cluster(3).connect()
    client.create_stream(stream, until_consumed=["analysis"], keep_steps=1)
    member = client.subscribe(f"{stream}/*", group="analysis", max_in_flight=RANK_COUNT)
    collected_events = []
    processed_steps = []

    def handle_events():
        while event := member.poll(timeout=3):
            if event.kind == "rollback":
                if acknowledges_discarded_events:
                    client.ack_many(collected_events)
                collected_events.clear()
            elif event.kind != "data":
                event.ack()
            else:
                collected_events.append(event)
            if len(collected_events) == RANK_COUNT:
                processed_steps.append(event.step)
                client.ack_many(collected_events)
                collected_events.clear()

    run = client.begin_run(stream, name_count=RANK_COUNT)
    client.put(f"{stream}/0", b"state", step=1, run=run.id)  # Rank 1 fails before this step.
    handle_events()
    run = client.begin_run(stream, name_count=RANK_COUNT)
    for rank in range(RANK_COUNT):
        client.put(f"{stream}/{rank}", b"state", step=1, run=run.id)
    client.close_stream(stream)
    handle_events()
    return processed_steps


def test_member_receives_the_whole_step_after_a_rollback(start_cluster, stream):
    assert consume_steps(start_cluster, stream, acknowledges_discarded_events=False) == [1]
