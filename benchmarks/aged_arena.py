"""Times large hand-offs in a fresh arena, and again after small objects have aged it."""

import json
import os
import random
import statistics
import time

import rostrum
from local_space import LocalSpace, create_argument_parser, create_local_space

SURVIVOR_SHARE = 0.03
MAX_PENDING_COUNT = 256


def time_handoffs(
    producer: rostrum.Client, consumer: rostrum.Client, data: bytes, count: int
) -> list[float]:
    """Return the milliseconds from the start of each put to the end of its get."""
    durations = []
    for _ in range(count):
        start_time = time.monotonic()
        info = producer.put("field/0", data)
        result = consumer.get(info.name, info.version, copy=False)
        durations.append(1000 * (time.monotonic() - start_time))
        assert result.checksum == info.checksum
        del result
        producer.retire(info.name, info.version)
        time.sleep(0.1)
    return durations


def age_arenas(clients: list[rostrum.Client], byte_count: int, max_size: int) -> float:
    """Put small objects, and delete most of them. Return the seconds that the puts took."""
    generator = random.Random(1)
    data = memoryview(os.urandom(max_size))
    start_time = time.monotonic()
    while byte_count > 0:
        futures = []
        for index in range(MAX_PENDING_COUNT):
            stream = "old" if generator.random() < SURVIVOR_SHARE else "young"
            size = generator.randrange(max_size)
            client = clients[index % len(clients)]
            futures.append(client.put_async(f"{stream}/{index}", data[:size]))
            byte_count -= size
        for future in futures:
            future.result()
    duration = time.monotonic() - start_time
    clients[0].delete_stream("young")
    return duration


def sum_written_bytes(space: LocalSpace) -> int:
    status = json.loads(space.run_command("status", "--json"))
    return sum(node["disk_written_bytes"] for node in status["nodes"])


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.set_defaults(nodes=3, racks=3)
    # One large object and the survivors stay below the half of the arena at which spill starts.
    parser.add_argument("--ram", type=int, default=680_000_000)
    parser.add_argument("--size", type=int, default=300_000_000)
    parser.add_argument("--max-small-size", type=int, default=12_000)
    parser.add_argument("--count", type=int, default=21)
    arguments = parser.parse_args()
    data = os.urandom(arguments.size)
    with create_local_space(arguments, f"--ram={arguments.ram}", "--disk=4GB") as space:
        space.start()
        clients = [rostrum.connect(space.path, f"n{index}") for index in range(arguments.nodes)]
        time_handoffs(clients[0], clients[1], data, 3)
        fresh = time_handoffs(clients[0], clients[1], data, arguments.count)
        byte_count = arguments.ram * arguments.nodes // 2 * 9 // 10
        aging_seconds = age_arenas(clients, byte_count, arguments.max_small_size)
        space.wait_for_status(
            lambda status: all(
                node["ram_used_bytes"] < arguments.ram / 10 for node in status["nodes"]
            )
        )
        written_bytes = sum_written_bytes(space)
        aged = time_handoffs(clients[0], clients[1], data, arguments.count)
        written_bytes = sum_written_bytes(space) - written_bytes
    for label, durations in [("fresh", fresh), ("aged", aged)]:
        print(
            f"{label:<6} median {statistics.median(durations):7.1f} ms  max {max(durations):7.1f}"
        )
    ratio = statistics.median(aged) / statistics.median(fresh)
    print(f"ratio {ratio:.2f}; {written_bytes / 1e6:.0f} MB written; aging {aging_seconds:.1f} s")


if __name__ == "__main__":
    main()
