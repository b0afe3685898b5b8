"""Workload roles for groups with nack, ack_timeout, max_in_flight, parking and batched acks."""

import itertools
import time
from pathlib import Path

from recording_client import MEDIUM_NAME_PREFIX, PUT_LAYOUTS

STREAM = "queue"
PATTERN = f"{STREAM}/*"
# The members of BATCH_GROUP never abandon an event, so only a fault repeats one.
BATCH_GROUP = "batch"
RETRY_GROUP = "retry"
SETTINGS = {"until_consumed": [BATCH_GROUP, RETRY_GROUP]}
# In seconds.
BURST_PERIOD = 0.7
ACK_TIMEOUT = 1.0
MAX_DELIVERIES = 3
# Every member fails the first deliveries of one step in this many, which parks it.
FAILING_STEP_PERIOD = 97
# BATCH_GROUP stalls while the history directory has this file.
STALL_FILE_NAME = "stall"


def put_tasks(role, stopped):
    """Put to a few busy names, and to names that are used once."""
    for step, _ in zip(
        itertools.count((role.config["index"] << 32) + 1), role.iterate_until(stopped)
    ):
        name = role.random.choice([role.choose_name([STREAM]), f"{STREAM}/task-{step}"])
        role.client.put(name, step, method=role.random.choice(list(PUT_LAYOUTS)))


def put_bursts(role, stopped):
    """Put objects that the assigner plans, at the same instants as the other workers."""
    steps = itertools.count((role.config["index"] << 32) + 1)
    while not stopped.wait(BURST_PERIOD - time.time() % BURST_PERIOD):
        names = [f"{MEDIUM_NAME_PREFIX}{role.config['index']}-{rank}" for rank in range(3)]
        for complete_put in [role.client.start_put(name, next(steps), "async") for name in names]:
            complete_put()


def subscribe_until_success(role, group, **options):
    while True:
        role.choose_timeout()
        subscription = role.client.subscribe([PATTERN], group, copy=True, **options)
        if subscription["result"] == "ok":
            return subscription


def acknowledge_until_success(role, polls):
    """Use one of the three calls, and repeat the events whose acknowledgement failed."""
    while polls:
        role.choose_timeout()
        method = role.random.choice(["ack", "ack_async", "ack_many"])
        acks = role.client.ack_events(polls, method)
        polls = [poll for poll, ack in zip(polls, acks, strict=True) if ack["result"] != "ok"]


def consume_in_batches(role, _stopped):
    """Hold several events, and acknowledge them in random order. The speed changes at random."""
    max_in_flight = role.random.choice([None, 1, 4, 16])
    subscription = subscribe_until_success(role, BATCH_GROUP, max_in_flight=max_in_flight)
    polls, seconds_per_byte = [], 0
    with subscription["handle"]:
        while not subscription["handle"].ended:
            while Path(role.config["history_directory"], STALL_FILE_NAME).exists():
                time.sleep(0.1)
            poll = role.client.poll(subscription, timeout=0.02 if polls else 1)
            polls += [poll] if poll["event"] else []
            if role.random.random() < 0.02:
                seconds_per_byte = role.random.choice([0, 0, 2e-8, 6e-8])
            time.sleep(poll.get("size", 0) * seconds_per_byte)
            if not poll["event"] or role.random.random() < 0.3:
                role.random.shuffle(polls)
                acknowledge_until_success(role, polls)
                polls = []


def consume_with_retries(role, stopped):
    """Nack some events and let others expire, until the writers have stopped."""
    options = {"max_in_flight": role.random.choice([1, 2, 8]), "max_deliveries": MAX_DELIVERIES}
    options["ack_timeout"] = ACK_TIMEOUT
    subscription = subscribe_until_success(role, RETRY_GROUP, **options)
    with subscription["handle"]:
        while not subscription["handle"].ended:
            poll = role.client.poll(subscription, timeout=role.random.choice([0.002, 1, 1]))
            if not poll["event"]:
                continue
            [action] = role.random.choices(["ack", "nack", "expire", "compute"], [90, 6, 1, 1])
            # The versions behind a medium one that stays parked would fill the disks.
            is_medium = poll["name"].startswith(MEDIUM_NAME_PREFIX)
            if poll.get("step", 1) % FAILING_STEP_PERIOD == 0 and not is_medium:
                action = "nack"
            if action == "nack" and not stopped.is_set():
                role.choose_timeout()
                role.client.nack_event(poll)
            elif action != "expire":
                time.sleep(role.random.uniform(0, 2 * ACK_TIMEOUT) if action == "compute" else 0)
                acknowledge_until_success(role, [poll])
