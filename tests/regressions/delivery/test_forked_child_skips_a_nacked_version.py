"""A subscription that continues in a forked child receives what the parent has nacked."""

from client_programs import run_script
from consumer_groups import GROUP, PATTERN, start_queue_cluster

SCRIPT = f"""
import json, os, sys
import rostrum

def print_versions(subscription):
    versions = []
    for event in subscription:
        versions.append(event.version)
        event.ack()
    print(json.dumps(versions), flush=True)

subscription = rostrum.connect().subscribe({PATTERN!r}, group={GROUP!r})
subscription.poll(30).nack()
read_descriptor, write_descriptor = os.pipe()
if not json.loads(sys.argv[1])["forks"]:
    print_versions(subscription)
elif os.fork() == 0:
    os.read(read_descriptor, 1)
    print_versions(subscription)
    os._exit(0)
else:
    subscription.close()
    os.write(write_descriptor, b"x")
    os.wait()
"""


def list_versions_after_nack(start_cluster, forks):
    cluster = start_queue_cluster(start_cluster)
    client = cluster.connect()
    for _ in range(3):
        client.put("task/0", b"x")
    client.close_stream("task")
    return run_script(cluster, SCRIPT, forks=forks)


def test_child_continues_from_the_nacked_version(start_cluster):
    assert list_versions_after_nack(start_cluster, forks=True) == [1, 2, 3]
