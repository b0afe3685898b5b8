"""Streams that one group consumes, and what `rostrum group show` reports of that group."""

import json

import numpy as np

GROUP = "workers"
PATTERN = "task/*"


def start_queue_cluster(start_cluster, node_count=3, **options):
    """Return a cluster whose stream "task" is retained until GROUP has consumed it."""
    cluster = start_cluster(node_count, **options)
    cluster.connect().create_stream("task", until_consumed=[GROUP])
    return cluster


def show_group(cluster):
    return json.loads(cluster.run_cli("group", "show", GROUP, "--json").stdout)


def wait_for_member_counts(cluster, field, expected_counts):
    """Wait until the sorted values of `field` in `rostrum group show` equal `expected_counts`."""
    cluster.wait_until(
        lambda: sorted(m[field] for m in show_group(cluster)["members"]) == expected_counts,
        description=f"the members' {field} counts to be {expected_counts}",
    )


def list_backlog(client):
    return client.list_unacknowledged(PATTERN, GROUP).ranges


def list_versions_of(events):
    return [(event.name, event.version) for event in events]


def wait_for_queued_count(cluster, expected_count):
    """Wait until `expected_count` events are queued for the only member of GROUP."""
    cluster.wait_until(
        lambda: [member["queued"] for member in show_group(cluster)["members"]] == [expected_count],
        description=f"{expected_count} queued events",
    )


def begin_field_run(client, name_count, **stream_options):
    """Create the stream "field", retained until GROUP has consumed it, and return its run id."""
    client.create_stream("field", until_consumed=[GROUP], **stream_options)
    return client.begin_run("field", name_count).id


def put_steps(client, run, steps, rank_count, value=0):
    for step in steps:
        for rank in range(rank_count):
            client.put(f"field/{rank}", np.array([value]), step=step, run=run)


def list_live_versions(client, pattern="field/*"):
    return [(info.name, info.step) for info in client.list_versions(pattern)]
