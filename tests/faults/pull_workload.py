"""Workload roles for quotas, consumers that pull, gets that wait, and partial reads."""

import itertools
import time

from recording_client import PUT_LAYOUTS

STREAM = "limited"
GROUP = "pull"
SETTINGS = {"until_consumed": [GROUP], "max_bytes": 5_000_000}
# The pullers pause together, so that the stream reaches its quota. In seconds.
PAUSE_PERIOD = 4
PAUSE_DURATION = 2
MAX_PUT_TIMEOUT = 0.3
MAX_WAIT_TIMEOUT = 3


def fill_quota(role, stopped):
    """Put concurrently with every other worker. Backpressure is expected, so timeouts are short."""
    steps = itertools.count((role.config["index"] << 32) + 1)
    for _ in role.iterate_until(stopped):
        role.client.timeout = min(role.client.timeout, MAX_PUT_TIMEOUT)
        methods = ["async"] * role.random.choice([0, 0, 3]) + role.random.sample([*PUT_LAYOUTS], 1)
        for complete_put in [
            role.client.start_put(role.choose_name([STREAM]), next(steps), method)
            for method in methods
        ]:
            complete_put()


def pull_backlog(role, stopped, other_backlogs):
    """Acknowledge in random order, and list the patterns and groups in `other_backlogs`."""
    client = role.client
    for _ in itertools.islice(role.iterate_until(stopped), 0, None, 2):
        if time.time() % PAUSE_PERIOD < PAUSE_DURATION:
            client.list_unacknowledged(*role.random.choice(other_backlogs))
            continue
        pattern = role.random.choice([f"{STREAM}/*", role.choose_name([STREAM])])
        ranges = client.list_unacknowledged(pattern, GROUP)["details"].get("ranges", [])
        versions = [(name, item) for name, first, last in ranges for item in range(first, last + 1)]
        for name, version in role.random.sample(versions, min(len(versions), 6)):
            if client.get(name, version=version)["result"] == "lost":
                client.retire(name, version)
            else:
                client.ack(name, version, GROUP)


def wait_for_versions(role, stopped, streams):
    """Await the next version of a busy name, so that faults interrupt the wait."""
    for _ in role.iterate_until(stopped):
        name = f"{role.random.choice(streams)}/0"
        role.client.timeout = min(role.client.timeout, MAX_WAIT_TIMEOUT)
        if version := role.client.stat(name).get("version"):
            selector = role.random.choice([{"newer_than": version}, {"version": version + 1}])
            role.client.get(name, wait=True, **selector)


def read_parts(role, stopped, streams):
    """Read one array, or else a range. Reading the whole object first would cache it."""
    for _ in itertools.islice(role.iterate_until(stopped), 0, None, 2):
        name, copy = role.choose_name([STREAM, *streams]), role.random.random() < 0.5
        if (latest := role.client.stat(name))["result"] != "ok":
            continue
        version = max(1, latest["version"] - int(role.random.expovariate(0.2)))
        selector = role.random.choice([{}, {"version": version}])
        role.client.get(
            name, copy, part={"array": role.random.choice(["head", "tail"])}, **selector
        )
        if (info := role.client.stat(name, version=version))["result"] == "ok":
            offset = role.random.randint(0, info["size"])
            length = role.random.choice([None, role.random.randint(0, info["size"] - offset)])
            role.client.get(name, copy, part={"offset": offset, "length": length}, version=version)
