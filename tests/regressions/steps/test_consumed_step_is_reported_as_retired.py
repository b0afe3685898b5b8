"""No member reports a step as skipped while another one's `ack` waits for a new leader."""

import time
from concurrent.futures import ThreadPoolExecutor

RANK_COUNT = 12
MEMBER_COUNT = 6


def list_reported_steps(start_cluster):
    cluster = start_cluster(5, shards=4)
    for trial in range(4):
        stream = f"field{trial}"
        leader = cluster.get_node(cluster.get_status()["shards"][trial]["leader"])
        clients = [node.connect() for node in cluster.nodes if node is not leader]
        client = clients[0]
        client.create_stream(stream, until_consumed=["analysis"])
        run = client.begin_run(stream, RANK_COUNT).id
        for rank in range(RANK_COUNT):
            client.put(f"{stream}/{rank}", b"state", step=1, run=run)
        client.close_stream(stream)
        first_member = client.subscribe_steps(stream, "analysis")
        step = first_member.poll(30)
        members = [
            clients[index % len(clients)].subscribe_steps(stream, "analysis")
            for index in range(MEMBER_COUNT)
        ]
        leader.freeze()
        with ThreadPoolExecutor(MEMBER_COUNT + 1) as pool:
            futures = [pool.submit(step.ack)]
            time.sleep(0.01)
            futures += [pool.submit(member.poll, 30) for member in members]
            for future in futures:
                future.result()
        leader.resume()
        cluster.wait_until_ready()
        assert list(client.list_versions(f"{stream}/*")) == []
        if reported_steps := [entry for member in members for entry in member.skipped_steps]:
            return reported_steps
    return []


def test_consumed_step_is_not_reported(start_cluster):
    assert list_reported_steps(start_cluster) == []
