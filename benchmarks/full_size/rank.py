"""One rank of an open-loop campaign, or of a filling or broadcast phase.

Its arguments are ROLE RANK NODE_NAME SETTINGS_JSON. It prints one JSON record per call, whose times
count from the phase's start.
"""

import json
import os
import sys
import threading
import time
import zlib
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

import numpy as np

import rostrum
from full_size.layout import PERIOD_S

BLOCK_WORDS, REDUCED_MB, MODEL_MB = 125_000, 3, 10
role, rank, node_name, settings = (
    sys.argv[1],
    int(sys.argv[2]),
    sys.argv[3],
    json.loads(sys.argv[4]),
)
phase, start_time = settings["phase"], settings["start_time"]
end_time = start_time + settings["duration"]


def write_record(kind: str, **fields: object) -> None:
    os.write(
        1,
        (
            json.dumps(
                {"kind": kind, "rank": rank, "time": round(time.time() - start_time, 3), **fields}
            )
            + "\n"
        ).encode(),
    )


def sleep_until(offset: float) -> None:
    time.sleep(max(0.0, start_time + offset - time.time()))


def build_payload(size_mb: int, seed: int) -> np.ndarray:
    return np.random.default_rng(seed).integers(0, 2**63, size_mb * BLOCK_WORDS)


def compute_digest(data: np.ndarray) -> int:
    return zlib.crc32(data.reshape(-1, BLOCK_WORDS).sum(axis=1))


def put_payload(
    kind: str, name: str, data: np.ndarray, step: int, digest: int, **fields: object
) -> None:
    begin = round(time.time() - start_time, 3)
    try:
        info = client.put(name, data, step=step, attrs={"digest": digest})
        replicas = [replica.node for replica in info.replicas]
        timings = {name: round(value, 3) for name, value in info.timings.items()}
        write_record(kind, step=step, begin=begin, replicas=replicas, timings=timings, **fields)
    except rostrum.Error as error:
        write_record(kind, step=step, begin=begin, error=repr(error)[:160], **fields)


def is_intact(value: rostrum.Object) -> bool:
    return compute_digest(value.data) == value.attrs["digest"]


def read_models() -> None:
    for step in range(1, settings["count"]):
        sleep_until((step + 0.5) * PERIOD_S)
        begin = round(time.time() - start_time, 3)
        try:
            model = client.get(f"{phase}-model/0")
            write_record(
                "model", step=step, begin=begin, model_step=model.step, intact=is_intact(model)
            )
        except rostrum.Error as error:
            write_record("model", step=step, begin=begin, error=repr(error)[:160])


def run_simulation() -> None:
    data = build_payload(settings["size_mb"], rank)
    threading.Thread(target=read_models, daemon=True).start()
    for step in range(settings["count"]):
        data[::8192] += 1
        digest = compute_digest(data)
        sleep_until(step * PERIOD_S)
        put_payload("put", f"{phase}-snapshot/{rank}", data, step, digest)


def consume_stream(stream: str, group: str, handle_event: Callable) -> None:
    stall_begin, stall_end = settings["stall"] if group == "analysis" else (0, 0)
    with (
        client.subscribe([f"{phase}-{stream}/*"], group=group, copy=False) as subscription,
        ThreadPoolExecutor(1) as pool,
    ):
        while time.time() < end_time:
            if stall_begin <= time.time() - start_time < stall_end:
                sleep_until(stall_end)
            try:
                event = subscription.poll(0.5)
            except rostrum.Error as error:
                write_record("error", error=repr(error)[:160])
                time.sleep(1)
                continue
            if event is not None and event.kind == "data":
                pool.submit(
                    handle_event, event, round(time.time() - start_time, 3)
                ).add_done_callback(record_failure)
            elif event is not None:
                write_record("error", error=f"{event.kind} event for {event.name}")
            del event


def record_failure(future: Future) -> None:
    if future.exception():
        write_record("error", error=repr(future.exception())[:160])


def run_analysis() -> None:
    reduced = build_payload(REDUCED_MB, rank)

    def reduce_snapshot(event: rostrum.Event, receive_time: float) -> None:
        source, step = int(event.name.split("/")[1]), event.object.step
        write_record(
            "got", source=source, step=step, received=receive_time, intact=is_intact(event.object)
        )
        time.sleep(settings["compute_time"])
        reduced[::8192] += 1
        put_payload(
            "reduced",
            f"{phase}-reduced/{source}",
            reduced,
            step,
            compute_digest(reduced),
            source=source,
        )
        event.ack()

    consume_stream("snapshot", "analysis", reduce_snapshot)


def publish_models() -> None:
    model = build_payload(MODEL_MB, 0)
    for step in range(settings["count"]):
        model[::8192] += 1
        digest = compute_digest(model)
        sleep_until((step + 0.9) * PERIOD_S)
        put_payload("published", f"{phase}-model/0", model, step, digest)


def run_training() -> None:
    def train(event: rostrum.Event, receive_time: float) -> None:
        write_record(
            "trained",
            source=int(event.name.split("/")[1]),
            step=event.object.step,
            received=receive_time,
            intact=is_intact(event.object),
        )
        event.ack()

    if rank == 0:
        threading.Thread(target=publish_models, daemon=True).start()
    consume_stream("reduced", "training", train)


def fill_small() -> None:
    data, count = np.random.default_rng(rank).bytes(4000), 0
    sleep_until(0)
    while count < settings["count"] and time.time() < end_time:
        for future in [
            client.put_async(f"{phase}/{rank}/{count + index}", data) for index in range(8)
        ]:
            try:
                future.result()
            except rostrum.Error as error:
                write_record("error", error=repr(error)[:160])
        count += 8
    write_record("filled", count=count)


def retire_objects() -> None:
    sleep_until(0)
    write_record("retired", count=client.retire_all(settings["name"].format(rank=rank)))


def probe_small() -> None:
    """Time single puts, and gets of the first `count` objects that node 0 put in a small phase."""
    generator, data = np.random.default_rng(rank), np.random.default_rng(0).bytes(4000)
    for index, offset in enumerate(np.sort(generator.uniform(0, settings["duration"], 20))):
        sleep_until(offset)
        begin = time.time()
        client.put(f"{phase}/{rank}/{index}", data)
        middle = time.time()
        value = client.get(f"{settings['name']}/0/{generator.integers(settings['count'])}")
        write_record(
            "probed",
            put_ms=round((middle - begin) * 1000, 2),
            get_ms=round((time.time() - middle) * 1000, 2),
            intact=bytes(value.data) == data,
        )


def fill_large() -> None:
    data = build_payload(settings["size_mb"], rank)
    sleep_until(0)
    for step in range(settings["count"]):
        if time.time() < end_time:
            data[::8192] += 1
            put_payload("retained", f"{phase}/{rank}/{step}", data, step, compute_digest(data))


def read_object() -> None:
    sleep_until(0)
    try:
        value = client.get(
            settings["name"].format(rank=rank), copy=False, timeout=settings["duration"]
        )
        write_record("read", received=round(time.time() - start_time, 3), intact=is_intact(value))
    except rostrum.Error as error:
        write_record("read", error=repr(error)[:160])


client = rostrum.connect(node=node_name)
{
    "S": run_simulation,
    "A": run_analysis,
    "T": run_training,
    "small": fill_small,
    "retire": retire_objects,
    "probe": probe_small,
    "large": fill_large,
    "read": read_object,
}[role]()
os._exit(0)
