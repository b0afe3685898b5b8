"""Measures how many 1 kB versions one Python member receives and acknowledges per second."""

from __future__ import annotations

import argparse
import time

import rostrum

BATCH_SIZE = 1024
MODES = ("none", "ack", "ack_async", "ack_many")


def measure_rate(client: rostrum.Client, mode: str, version_count: int, name_count: int) -> float:
    stream = f"{mode}-{time.time_ns()}"
    client.create_stream(stream, until_consumed=["analysis"])
    for index in range(version_count):
        client.put_async(f"{stream}/{index % name_count}", index.to_bytes(1000, "little"))
    client.close_stream(stream)
    start_time, received_count, batch = time.monotonic(), 0, []
    with client.subscribe(f"{stream}/*", group="analysis") as subscription:
        for event in subscription:
            received_count += 1
            if mode == "ack_many":
                batch.append(event)
                if len(batch) == BATCH_SIZE:
                    client.ack_many(batch)
                    batch.clear()
            elif mode != "none":
                getattr(event, mode)()
        client.ack_many(batch)
    rate = version_count / (time.monotonic() - start_time)
    assert received_count == version_count
    assert mode == "none" or not client.list_unacknowledged(f"{stream}/*", "analysis").ranges
    client.delete_stream(stream)
    return rate


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--space", required=True)
    parser.add_argument("--versions", type=int, default=100_000)
    parser.add_argument("--names", type=int, default=1000)
    parser.add_argument("--modes", nargs="+", choices=MODES, default=MODES)
    arguments = parser.parse_args()
    with rostrum.connect(arguments.space) as client:
        for mode in arguments.modes:
            count = arguments.versions // 50 if mode == "ack" else arguments.versions
            print(f"{mode}: {measure_rate(client, mode, count, arguments.names):,.0f}/s")


if __name__ == "__main__":
    main()
