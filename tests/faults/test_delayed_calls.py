"""Calls time out on a frozen node, which resumes after their streams have been created again."""

import concurrent.futures

import pytest

DELAYED_CALLS = {
    "create": lambda client: client.create_stream("create", keep_last=1),
    "update": lambda client: client.update_stream("update", keep_last=1, until_consumed=None),
    "close": lambda client: client.close_stream("close"),
    "delete": lambda client: client.delete_stream("delete"),
    "ack": lambda client: client.ack("ack/0", 1, "analysis"),
    "retire": lambda client: client.retire("retire/0", 1),
    "rollback": lambda client: client.retire_after_step("rollback/*", 0),
}


def fill_stream(client, stream, tag):
    # A delayed creation can change only a stream that is not declared.
    if stream != "create":
        client.create_stream(stream, until_consumed=["analysis"])
    for step in (1, 2):
        client.put(f"{stream}/0", step, tag=tag)


@pytest.mark.parametrize("continues_on", ["same client", "other client"])
def test_call_that_timed_out_spares_a_recreated_stream(start_cluster, start_run, continues_on):
    cluster = start_cluster(4, rack_count=4)
    run = start_run(cluster)
    frozen_node = cluster.nodes[3]
    clients = {stream: run.connect(frozen_node) for stream in DELAYED_CALLS}
    for stream, client in clients.items():
        fill_stream(client, stream, tag=1)

    def abandon_call_and_recreate_stream(stream, client):
        timeout, client.timeout = client.timeout, 0.05
        DELAYED_CALLS[stream](client)
        client.timeout = timeout
        if continues_on == "other client":
            client = run.connect(cluster.nodes[0])
        client.delete_stream(stream)
        fill_stream(client, stream, tag=2)

    run.inject_fault("freeze", [frozen_node])
    with concurrent.futures.ThreadPoolExecutor(len(clients)) as executor:
        list(executor.map(abandon_call_and_recreate_stream, clients, clients.values()))
    run.recover_space()
    # The node handles its sessions in turn, so these calls complete after the delayed ones.
    client = run.connect(frozen_node)
    client.create_stream("marker")
    for stream in clients:
        client.put(f"{stream}/0", step=3)
    records = run.finish_and_check()
    assert any(record.result == "unavailable" for record in records)
