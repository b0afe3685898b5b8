"""Lost versions reach a new member, in whatever order they return."""

import rostrum
from consumer_groups import GROUP, PATTERN, list_backlog
from events import drain_events

VERSION_COUNT = 200


def is_readable(client, version):
    try:
        return bool(client.get("task/0", version, timeout=1))
    except (rostrum.LostError, rostrum.UnavailableError):
        return False


def start_unreplicated_stream(start_cluster):
    cluster = start_cluster(3, failure_timeout="2s")
    client = cluster.connect("n0")
    client.create_stream("task", until_consumed=[GROUP], tolerated_failures=0, durability="disk")
    return cluster, client


def skip_lost_versions(client, last_version):
    with client.subscribe(PATTERN, group=GROUP) as first_member:
        skipped_version = 0
        while skipped_version < last_version:
            event = first_member.poll(60)
            assert event.kind == "lost"
            event.ack()
            skipped_version = event.last_version


def list_backlog_after_restart(start_cluster, has_member_during_restart):
    """Restart the only holder, and return what a member that joins afterwards leaves."""
    cluster, client = start_unreplicated_stream(start_cluster)
    holder = cluster.add_node()
    producer = holder.connect()
    for _ in range(VERSION_COUNT):
        producer.put("task/0", bytes(70_000))
    holder.kill()
    skip_lost_versions(client, VERSION_COUNT)
    with client.subscribe(PATTERN, group=GROUP) as second_member:
        if not has_member_during_restart:
            second_member.close()
        holder.start()
        drain_events(second_member, idle_timeout=3, should_ack=True)
        cluster.wait_until(lambda: all(info.replicas for info in client.list_versions(PATTERN)))
        with client.subscribe(PATTERN, group=GROUP) as third_member:
            drain_events(third_member, idle_timeout=10, should_ack=True)
            return list_backlog(client)


def test_new_member_receives_the_versions_of_a_restarted_holder(start_cluster):
    assert list_backlog_after_restart(start_cluster, has_member_during_restart=True) == []


def receive_last_returned_version(start_cluster, return_order):
    """Return the version that the second or a third member receives after the last return."""
    cluster, client = start_unreplicated_stream(start_cluster)
    holders = {1: cluster.add_node(), 2: cluster.add_node()}
    for holder in holders.values():
        assert cluster.get_holders(holder.connect().put("task/0", b"x")) == [holder]
        holder.kill()
    skip_lost_versions(client, 2)
    first_version, last_version = return_order
    holders[first_version].start()
    with client.subscribe(PATTERN, group=GROUP) as second_member:
        event = second_member.poll(30)
        assert (event.kind, event.version) == ("data", first_version)
        event.ack()
        holders[last_version].start()
        cluster.wait_until(lambda: is_readable(client, last_version))
        # A read succeeds once the holder has joined. The backlog follows its report of the copy.
        expected_backlog = [("task/0", range(last_version, last_version + 1))]
        cluster.wait_until(lambda: list_backlog(client) == expected_backlog)
        with client.subscribe(PATTERN, group=GROUP) as third_member:
            event = second_member.poll(2) or third_member.poll(15)
    return event and event.version


def test_new_member_receives_a_version_that_returns_after_a_higher_one(start_cluster):
    assert receive_last_returned_version(start_cluster, return_order=(2, 1)) == 1
