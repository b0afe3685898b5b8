"""Wraps the public Python API, records each call in a history, and verifies every byte read."""

import contextlib
import itertools
import json
import re
import time
import zlib

import numpy as np
from numpy.random import default_rng  # The lazy import of np.random is not thread-safe.

import rostrum

LARGE_NAME = "large/0"
LARGE_SIZE = 24_000_000  # Of each version of LARGE_NAME. It exceeds the socket buffers.
MEDIUM_NAME_PREFIX = "queue/medium-"  # Each version of these names has 1 to 5 MB.
PUT_LAYOUTS = {"bytes": "bytes", "dict": ["head", "tail"], "async": "array", "allocate": "array"}
_ARRAY_SLICES = {"head": slice(5), "tail": slice(5, None)}
# Each row has a probability and a size range. Objects up to 65,536 bytes travel inside messages.
_SIZE_CLASSES = [
    (0.05, 0, 2),
    (0.55, 2, 8_000),
    (0.15, 65_000, 66_000),
    (0.22, 66_000, 400_000),
    (0.03, 1_000_000, 5_000_000),
]


def generate_payload(name, step, tag=0):
    """Return the incompressible bytes of one put. `tag` distinguishes the puts of one step."""
    generator = default_rng([zlib.crc32(name.encode()), step, tag])
    _, low, high = generator.choice(_SIZE_CLASSES, p=[row[0] for row in _SIZE_CLASSES])
    if name.startswith(MEDIUM_NAME_PREFIX):
        _, low, high = _SIZE_CLASSES[-1]
    size = LARGE_SIZE if name == LARGE_NAME else generator.integers(low, high)
    return generator.bit_generator.random_raw(size // 8 + 1).view(np.uint8)[:size]


def select_part(payload, array=None, offset=0, length=None):
    return payload[_ARRAY_SLICES[array]] if array else payload[offset:][:length]


def check_result(record, expected="ok"):
    """Return `record`. The message is a string, because pytest abbreviates any other value."""
    assert record["result"] == expected, f"expected {expected}: {record}"
    return record


def describe_version(info):
    fields = {key: getattr(info, key) for key in ("name", "version", "step", "size", "checksum")}
    return fields | describe_tag((info.attrs or {}).get("tag", 0))


def describe_tag(tag):
    return {"tag": tag} if tag else {}


def describe_settings(settings):
    details = dict(settings)
    if "min_age" in details:
        min_age = details.pop("min_age")
        details["min_age_ns"] = min_age and round(min_age * 1e9)
    return details


class HistoryWriter:
    """Appends to the history file of one process."""

    def __init__(self, directory, process):
        self._process = process
        self._path = directory / f"{process}.jsonl"
        self._ids = itertools.count(1)

    def record_call(self, operation, **fields):
        record = {"operation": operation, "process": self._process, "id": next(self._ids)}
        record |= {"call_ns": time.time_ns(), **fields}
        self._write_record(record)
        return record

    def record_return(self, record, result="ok"):
        record |= {"return_ns": time.time_ns(), "result": result}
        self._write_record(record)

    def record_note(self, operation, result="ok", **fields):
        now = time.time_ns()
        self.record_call(operation, call_ns=now, return_ns=now, result=result, **fields)

    @contextlib.contextmanager
    def record_error(self, record):
        """Make a rostrum.Error of the block the result of `record`, and suppress it."""
        try:
            yield
        except rostrum.Error as error:
            words = re.findall("[A-Z][a-z]+", type(error).__name__)
            record["message"] = str(error)
            self.record_return(record, "_".join(words[:-1]).lower() or "io_error")

    @contextlib.contextmanager
    def record_operation(self, operation, **fields):
        record = self.record_call(operation, **fields)
        with self.record_error(record):
            yield record
            self.record_return(record)

    def _write_record(self, record):
        with self._path.open("ab", buffering=0) as file:
            file.write(json.dumps(record).encode() + b"\n")


class RecordingClient:
    """Each call returns its history record, and raises no rostrum.Error."""

    def __init__(self, client, history, timeout):
        self.client = client
        self.history = history
        self.timeout = timeout
        self._client_index = 0

    def replace_client(self, client):
        """Continue the history with `client`, whose puts have no order with the earlier ones."""
        previous, self.client = self.client, client
        self._client_index += 1
        previous.close()

    def create_stream(self, stream, **settings):
        with self._record("create_stream", describe_settings(settings), name=stream) as record:
            self.client.create_stream(stream, timeout=self.timeout, **settings)
        return record

    def update_stream(self, stream, **settings):
        with self._record("update_stream", describe_settings(settings), name=stream) as record:
            self.client.update_stream(stream, force=True, timeout=self.timeout, **settings)
        return record

    def delete_stream(self, stream):
        with self._record("delete_stream", name=stream) as record:
            self.client.delete_stream(stream, timeout=self.timeout)
        return record

    def close_stream(self, stream):
        with self._record("close_stream", name=stream) as record:
            self.client.close_stream(stream, timeout=self.timeout)
        return record

    def start_put(
        self,
        name,
        step,
        method="bytes",
        has_sequence=False,
        lineage=None,
        tag=0,
        run=0,
        sequence=None,
    ):
        """Return a function that completes the put.

        Until then, method "async" runs in the background, and "allocate" holds its filled memory.
        `has_sequence` makes `step` the sequence. Any other `sequence` needs a unique `tag`.
        """
        payload = generate_payload(name, step, tag)
        labels = {"step": step} | describe_tag(tag)
        options = {"step": step, "attrs": labels, "timeout": self.timeout}
        options |= {"sequence": step if has_sequence else None, "lineage": lineage, "run": run}
        details = self._add_timeout({"method": method, "has_sequence": has_sequence})
        details |= {"client": self._client_index, "layout": PUT_LAYOUTS[method], "run": run}
        if sequence is not None:
            options["sequence"] = details["sequence"] = sequence
        record = self.history.record_call("put", name=name, **labels, details=details)
        with self.history.record_error(record):
            wait_for_commit = self._submit_put(name, payload, method, options)
            if method == "async":
                details["submitted_ns"] = time.time_ns()

        def complete_put():
            if "result" not in record:
                with self.history.record_error(record):
                    info = wait_for_commit()
                    record.update(describe_version(info))
                    details["nodes"] = [replica.node for replica in info.replicas]
                    if info.protection == "lineage":
                        record["kind"] = "lineage"
                    else:
                        details["domains"] = [copy.rack or copy.node for copy in info.replicas]
                    self.history.record_return(record)
            return record

        return complete_put

    def put(self, name, step, **options):
        return self.start_put(name, step, **options)()

    def get(self, name, copy=True, out=None, is_audit=False, part=(), **selector):
        """`part` has the options of a partial read. A successful record also has the "object"."""
        details = selector | {"is_audit": is_audit} | ({"part": part} if part else {})
        options = selector | dict(part)
        with self._record("get", details, name=name) as record:
            result = self.client.get(name, copy=copy, out=out, timeout=self.timeout, **options)
            record.update(describe_version(result))
        if record["result"] == "ok":
            self.verify_object(name, result, **dict(part))
            record["object"] = result
        return record

    def stat(self, name, **selector):
        with self._record("stat", selector, name=name) as record:
            info = self.client.stat(name, timeout=self.timeout, **selector)
            record.update(describe_version(info))
        return record

    def list_names(self, pattern):
        with self._record("list", name=pattern) as record:
            infos = self.client.list(pattern, self.timeout)
            record["details"]["entries"] = list(map(describe_version, infos))
        return record

    def list_unacknowledged(self, pattern, group):
        with self._record("list_unacknowledged", name=pattern, group=group) as record:
            backlog = self.client.list_unacknowledged(pattern, group, self.timeout)
            ranges = [(name, item.start, item.stop - 1) for name, item in backlog.ranges]
            record["details"] |= {"ranges": ranges, "stream_closed": backlog.stream_closed}
        return record

    def begin_run(self, stream, name_count):
        with self._record("begin_run", {"name_count": name_count}, name=stream) as record:
            run = self.client.begin_run(stream, name_count, self.timeout)
            record["details"] |= {"run": run.id, "step": run.step}
        return record

    def find_complete_step(self, pattern, name_count):
        with self._record("find_complete_step", {"name_count": name_count}, name=pattern) as record:
            step = self.client.find_complete_step(pattern, name_count, self.timeout)
            record["details"]["step"] = step
        return record

    def retire_after_step(self, pattern, step):
        with self._record("retire_after_step", name=pattern, step=step) as record:
            self.client.retire_after_step(pattern, step, self.timeout)
        return record

    def ack(self, name, version, group):
        with self._record("ack", name=name, version=version, group=group) as record:
            self.client.ack(name, version, group, timeout=self.timeout)
        return record

    def retire(self, name, version):
        with self._record("retire", name=name, version=version) as record:
            self.client.retire(name, version, timeout=self.timeout)
        return record

    def subscribe(self, patterns, group="", start="earliest", copy=True, **options):
        """The record of a successful call also has the subscription's "handle"."""
        details = {"patterns": patterns, "start": start, **options}
        if "ack_timeout" in details:
            details["ack_timeout_ns"] = round(details.pop("ack_timeout") * 1e9)
        with self._record("subscribe", details, group=group) as record:
            handle = self.client.subscribe(
                patterns, group or None, start, copy, self.timeout, **options
            )
        return record | {"handle": handle} if record["result"] == "ok" else record

    def poll(self, subscription, timeout):
        """The record of a delivery also has the "event"."""
        fields = {"subscription": subscription["id"], "group": subscription["group"]}
        event = None
        with self._record("poll", {"timeout_ns": round(timeout * 1e9)}, **fields) as record:
            event = subscription["handle"].poll(timeout)
            record["kind"] = "end" if subscription["handle"].ended else "timeout"
            if event:
                record.update(describe_version(event.object) if event.object else {})
                keys = "kind", "name", "version", "last_version"
                record.update({key: getattr(event, key) for key in keys})
                record["details"]["delivery_count"] = event.delivery_count
                if event.kind == "rollback":
                    record["details"]["step"] = event.step
                elif event.object:
                    record["details"]["run"] = event.object.run
        if event and event.object:
            self.verify_object(event.name, event.object)
        return record | {"event": event}

    def ack_event(self, poll):
        with self.history.record_operation("ack", **self._describe_event(poll)) as record:
            poll["event"].ack(self.timeout)
        return record

    def ack_events(self, polls, method):
        """Return a record for each of `polls`. `method` is "ack", "ack_async" or "ack_many"."""
        if method == "ack":
            return list(map(self.ack_event, polls))
        events = [poll["event"] for poll in polls]
        records = [self.history.record_call("ack", **self._describe_event(poll)) for poll in polls]
        with self.history.record_error(records[0]):
            if method == "ack_many":
                self.client.ack_many(events, self.timeout)
            else:
                for future in [event.ack_async(self.timeout) for event in events]:
                    future.result()
            self.history.record_return(records[0])
        for record in records[1:]:
            self.history.record_return(record, records[0]["result"])
        return records

    def nack_event(self, poll):
        with self.history.record_operation("nack", **self._describe_event(poll)) as record:
            poll["event"].nack(self.timeout)
        return record

    def verify_object(self, name, result, **part):
        data = result.data
        content = np.concatenate([data["head"], data["tail"]]) if isinstance(data, dict) else data
        tag = (result.attrs or {}).get("tag", 0)
        labels = {"step": result.step} | describe_tag(tag)
        expected = select_part(generate_payload(name, result.step, tag), **part)
        is_intact = (result.name, result.attrs) == (name, labels) and np.array_equal(
            np.frombuffer(content, np.uint8), expected
        )
        outcome = "ok" if is_intact else "corruption"
        self.history.record_note("verify", outcome, **describe_version(result))

    def _submit_put(self, name, payload, method, options):
        if method == "async":
            future = self.client.put_async(name, payload, **options)
            payload.fill(0)  # The buffer is reusable.
            return future.result
        if method == "allocate":
            writer = self.client.allocate(name, payload.shape, np.uint8, **options)
            writer.data[:] = payload

            def commit_and_overwrite():
                info = writer.commit()
                writer.data.fill(0)  # This must not change the object.
                return info

            return commit_and_overwrite
        arrays = {array: select_part(payload, array) for array in _ARRAY_SLICES}
        data = arrays if method == "dict" else payload.data
        return lambda: self.client.put(name, data, **options)

    def _describe_event(self, poll):
        keys = "name", "version", "last_version", "group", "subscription"
        details = self._add_timeout({"is_lost_event": poll["kind"] == "lost"})
        return {key: poll[key] for key in keys} | {"details": details}

    def _add_timeout(self, details):
        return {"timeout_ns": round(self.timeout * 1e9), **details}

    def _record(self, operation, details=(), **fields):
        details = self._add_timeout(dict(details))
        return self.history.record_operation(operation, details=details, **fields)
