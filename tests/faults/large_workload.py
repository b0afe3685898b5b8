"""Workload roles for objects that take seconds on a slow path, and for long chains of puts."""

import itertools
import time

from recording_client import LARGE_NAME

STREAMS = {"large": {"keep_last": 3}}
PERIOD = 3  # In seconds.


def put_large_objects(role, stopped):
    steps = itertools.count((role.config["index"] << 32) + 1)
    while not stopped.wait(role.random.uniform(0, 2 * PERIOD)):
        role.client.put(LARGE_NAME, next(steps), method=role.random.choice(["bytes", "async"]))


def read_large_objects(role, stopped):
    """All workers read at the same instants, so that their nodes relay the object."""
    while not stopped.wait(PERIOD - time.time() % PERIOD):
        role.client.get(LARGE_NAME, copy=role.random.random() < 0.5)


def put_pipelined_versions(role, stopped):
    """Keep many puts of mixed sizes to one name running, some of them with short timeouts."""
    steps = itertools.count((role.config["index"] << 32) + (1 << 30))
    while not stopped.wait(role.random.uniform(0, 1)):
        if role.random.random() < 0.2:
            role.reconnect()
        name, completions = role.choose_name(["frame", "checkpoint"]), []
        for step in itertools.islice(steps, 12):
            role.choose_timeout()
            completions.append(role.client.start_put(name, step, "async"))
        for complete_put in completions:
            complete_put()


ROLES = {
    "largewriter": put_large_objects,
    "largereader": read_large_objects,
    "pipeliner": put_pipelined_versions,
}
