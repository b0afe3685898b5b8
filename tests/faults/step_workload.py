"""Workload roles that put, roll back and read the steps of one stream for each worker.

The roles share the producer's state, and assert their results. Each element of the global array
encodes its run, step and index, so a read from another run, step or position differs.
"""

import contextlib
import itertools
import threading

import numpy as np

import rostrum

STREAM_PREFIX = "field"
SHARED_GROUP = "shared"
COLLECTIVE_GROUP = "collective"
READER_COUNT = 2
SETTINGS = {"until_consumed": [SHARED_GROUP, COLLECTIVE_GROUP], "keep_steps": 4}
# The group and the rank of each reader.
SUBSCRIPTIONS = [
    *[(SHARED_GROUP, None)] * 2,
    *((COLLECTIVE_GROUP, rank) for rank in range(READER_COUNT)),
    (None, None),
]
ROW_COUNT = 24
TIMEOUT_ERRORS = (rostrum.UnavailableError, rostrum.OutcomeUnknownError, rostrum.BackpressureError)


class StepStream:
    """`runs_by_step` has the complete steps that are not rolled back."""

    def __init__(self, index):
        self.name = f"{STREAM_PREFIX}{index}"
        self.runs_by_step = {}
        self.rollback_count = 0
        self.read_steps = {key: set() for key in [SHARED_GROUP, *range(READER_COUNT)]}
        self.created = threading.Event()


def generate_field(run, step):
    shape = ROW_COUNT, 640 if step % 8 == 0 else 40, 32
    return np.arange(np.prod(shape)).reshape(shape) + (run << 44) + (step << 24)


def get_rows(rank, name_count):
    return slice(ROW_COUNT * rank // name_count, ROW_COUNT * (rank + 1) // name_count)


def call_until_success(role, operation, function, *arguments, **options):
    """Record each attempt. Any error but a timeout propagates."""
    while True:
        role.choose_timeout()
        with contextlib.suppress(*TIMEOUT_ERRORS):
            return call_once(role, operation, function, *arguments, **options)


def call_once(role, operation, function, *arguments, **options):
    history, timeout = role.client.history, role.client.timeout
    with history.record_operation(operation, details={"timeout_ns": round(timeout * 1e9)}):
        try:
            return function(*arguments, timeout=timeout, **options)
        except rostrum.Error as error:
            failure = error
            raise
    raise failure  # record_operation suppresses it.


def put_step(role, stream, run, step, name_count, ranks):
    """Return whether every put was acknowledged."""
    field, futures = generate_field(run, step), []
    try:
        for rank in ranks:
            rows = get_rows(rank, name_count)
            order = "CF"[step % 3 == 0]
            block = rostrum.Block(
                np.array(field[rows], order=order), (rows.start, 0, 0), field.shape
            )
            options = {"step": step, "run": run, "attrs": {"rows": [rows.start, rows.stop]}}
            name, timeout = f"{stream.name}/{rank}", role.config["timeout"]
            futures.append(
                role.client.client.put_async(name, {"c": block}, timeout=timeout, **options)
            )
    except TIMEOUT_ERRORS:
        pass
    success_count = 0
    for rank, future in zip(ranks, futures, strict=False):
        outcome = {"result": "outcome_unknown"}
        with contextlib.suppress(*TIMEOUT_ERRORS):
            outcome = {"version": future.result().version}
            success_count += 1
        details = {"run": run, "name_count": name_count}
        role.client.history.record_note(
            "put_step", name=f"{stream.name}/{rank}", step=step, details=details, **outcome
        )
    return success_count == name_count


def record_rollback(role, stream, last_run, step):
    details = {"run": last_run, "step": step}
    role.client.history.record_note("abandon_steps", name=stream.name, details=details)


def produce_steps(role, stopped, stream):
    """End each run with an incomplete step, or with the rollback of complete ones."""
    client = role.client.client
    call_until_success(role, "create_step_stream", client.create_stream, stream.name, **SETTINGS)
    uncertain_runs, rollback_step = {}, None
    while True:
        name_count = role.random.choice([1, 3, 4, 6])
        run = call_until_success(role, "begin_step_run", client.begin_run, stream.name, name_count)
        record_rollback(role, stream, run.id - 1, run.step)
        stream.created.set()
        resume_step = run.step or 0
        if resume_step in uncertain_runs:
            stream.runs_by_step[resume_step] = uncertain_runs[resume_step]
        assert resume_step == max(stream.runs_by_step, default=0), (run, stream.runs_by_step)
        stream.rollback_count += rollback_step is not None
        uncertain_runs, rollback_step = {}, None
        if stopped.is_set():
            break
        for step in itertools.count(resume_step + 1):
            ranks = range(name_count - (role.random.random() < 0.04))
            if not put_step(role, stream, run.id, step, name_count, ranks):
                uncertain_runs = {step: run.id} if len(ranks) == name_count else {}
                break
            stream.runs_by_step[step] = run.id
            if stopped.wait(role.random.expovariate(role.config["call_rate"] / 4)):
                break
            if step > resume_step + 3 and role.random.random() < 0.04:
                rollback_step = step - role.random.randint(1, 2)
                stream.rollback_count += 1  # It is odd during a rollback.
                for abandoned_step in range(rollback_step + 1, step + 1):
                    del stream.runs_by_step[abandoned_step]
                record_rollback(role, stream, run.id, rollback_step)
                arguments = client.retire_after_step, f"{stream.name}/*", rollback_step
                call_until_success(role, "roll_back_steps", *arguments)
                break
    call_until_success(role, "close_step_stream", client.close_stream, stream.name)


def choose_selection(role, shape):
    def choose_index(size):
        start, stop = sorted(role.random.choices(range(size + 1), k=2))
        stride = role.random.choice([1, 1, 3, -2])
        bounds = slice(start, stop, stride) if stride > 0 else slice(stop, start, stride)
        return role.random.choice([slice(None), slice(None), bounds, role.random.randrange(size)])

    return tuple(map(choose_index, shape))


def verify_step(role, step):
    """Read in one of four ways. Raise RetiredError if a version has retired."""
    field = generate_field(step.run, step.step)
    selections = [choose_selection(role, field.shape) for _ in range(role.random.choice([1, 3]))]
    expected = [field[selection] for selection in selections]
    method = role.random.choice(["read_many", "read_many", "read_into", "get"])
    if method == "read_many":
        reads = [("c", selection) for selection in selections]
        results = call_until_success(role, "read_step", step.read_many, reads)
    elif method == "read_into":
        expected, results = [field], [np.zeros_like(field, order=role.random.choice("CF"))]
        call_until_success(role, "read_step", step.read, "c", out=results[0])
    else:
        item = call_until_success(role, "read_step", step.get, role.random.choice(step.names))
        expected, results = [field[slice(*item.attrs["rows"])]], [item.data["c"]]
    assert all(map(np.array_equal, results, expected)), (step, method, selections, results)


def consume_steps(role, stopped, stream, group=None, rank=None):
    """Subscribe again at random. The subscription must end after the last step."""
    stream.created.wait()
    client, reader = role.client.client, None if rank is None else (rank, READER_COUNT)
    has_ended = False
    while not has_ended:
        arguments = client.subscribe_steps, stream.name, group
        with call_until_success(role, "subscribe_steps", *arguments, reader=reader) as steps:
            previous = None
            while not steps.ended and (stopped.is_set() or role.random.random() > 0.01):
                role.client.timeout = role.random.choice([0.002, 1, 1])
                step = None
                with contextlib.suppress(rostrum.UnavailableError):
                    step = call_once(role, "poll_step", steps.poll)
                if step:
                    if previous and group != SHARED_GROUP:
                        assert (step.run, step.step) > (previous.run, previous.step), (
                            step,
                            previous,
                        )
                    previous = step
                    consume_step(role, stream, step, group, rank)
            has_ended = steps.ended
            for number, kind in steps.skipped_steps:
                fields = {"name": stream.name, "group": group or "", "step": number, "kind": kind}
                role.client.history.record_note("skip_step", **fields)


def consume_step(role, stream, step, group, rank):
    reader_key = group if rank is None else rank
    # check_consumed_steps decides whether the step was allowed to retire.
    with contextlib.suppress(rostrum.RetiredError):
        verify_step(role, step)
        stream.read_steps.get(reader_key, set()).add((step.step, step.run))
    fields = {"name": stream.name, "group": group or "", "step": step.step}
    role.client.history.record_note(
        "consume_step", details={"run": step.run, "rank": rank}, **fields
    )
    call_until_success(role, "ack_step", step.ack)


def read_newest_steps(role, stopped, stream):
    """`get_step` and `get_many` must not be older than a step that was complete before the call."""
    stream.created.wait()
    while not stopped.wait(role.random.expovariate(role.config["call_rate"] / 4)):
        client, rollback_count = role.client.client, stream.rollback_count
        if not (newest_step := max(list(stream.runs_by_step), default=0)):
            continue
        with contextlib.suppress(rostrum.RetiredError):
            step = call_until_success(role, "get_step", client.get_step, stream.name)
            keys = [*step.names, *((name, 1) for name in step.names)]
            items = call_until_success(role, "get_many", client.get_many, keys, return_errors=True)
            is_stable = rollback_count % 2 == 0 and rollback_count == stream.rollback_count
            assert step.step >= newest_step or not is_stable, (step, newest_step)
            for key, item in zip(keys, items, strict=True):
                if not isinstance(item, rostrum.RetiredError | rostrum.UnavailableError):
                    expected = generate_field(item.run, item.step)[slice(*item.attrs["rows"])]
                    assert np.array_equal(item.data["c"], expected), (key, item)
                    assert key != item.name or item.step >= step.step or not is_stable, (step, item)
            verify_step(role, step)


def check_consumed_steps(role, _stopped, stream):
    """Call this after every subscription has ended."""

    def list_versions(timeout):
        versions = role.client.client.list_versions(f"{stream.name}/*", timeout=timeout)
        return [[info.name, info.version] for info in versions]

    details = {
        "versions": call_until_success(role, "list_step_stream", list_versions),
        "reader_counts": {SHARED_GROUP: 1, COLLECTIVE_GROUP: READER_COUNT},
    }
    role.client.history.record_note("list_step_versions", name=stream.name, details=details)
    for reader_key, read_steps in stream.read_steps.items():
        unread_steps = stream.runs_by_step.items() - read_steps
        assert not unread_steps, f"{stream.name}: reader {reader_key} lacks {sorted(unread_steps)}"
    for group in SETTINGS["until_consumed"]:
        arguments = role.client.client.list_unacknowledged, f"{stream.name}/*", group
        backlog = call_until_success(role, "list_step_backlog", *arguments)
        assert not backlog.ranges, f"{stream.name}: group {group} has the backlog {backlog.ranges}"
