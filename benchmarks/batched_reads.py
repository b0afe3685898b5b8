"""Times shuffled reads of many objects, and reads of parts of a large one, from one process."""

import argparse
import os
import random
import time
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np

import rostrum
from local_space import LocalSpace, create_argument_parser, create_local_space


def count_sent_bytes(space: LocalSpace) -> int:
    return sum(node["sent_bytes"] for node in space.wait_for_status(lambda _: True)["nodes"])


def report_rate(space: LocalSpace, label: str, count: int, function: Callable[[], Any]) -> None:
    sent_bytes = count_sent_bytes(space)
    start_time = time.monotonic()
    function()
    seconds = time.monotonic() - start_time
    sent_bytes = count_sent_bytes(space) - sent_bytes
    print(
        f"{label:<40} {count / seconds:9.0f}/s {1e3 * seconds / count:9.3f} ms "
        f"{sent_bytes / count:12.0f} B sent for each",
        flush=True,
    )


def read_epoch(client: rostrum.Client, samples: dict[str, Any], batch_size: int) -> None:
    names = random.sample(list(samples), len(samples))
    for index in range(0, len(names), batch_size):
        for result in client.get_many(names[index : index + batch_size]):
            assert result.checksum == samples[result.name]


def time_batches(space: LocalSpace, arguments: argparse.Namespace) -> None:
    writer = rostrum.connect(space.path, node="n0")
    reader = rostrum.connect(space.path, node="n2", shared_memory=not arguments.tcp)
    futures = [
        writer.put_async(f"sample/{index}", np.frombuffer(os.urandom(arguments.size), "u1"))
        for index in range(arguments.count)
    ]
    samples = {info.name: info.checksum for info in (future.result() for future in futures)}
    del futures
    names = list(samples)[:2000]
    report_rate(space, "get", len(names), lambda: [reader.get(name).size for name in names])
    if not hasattr(reader, "get_many"):
        return
    for epoch, batch_size in enumerate([2048, 2048, 4096, 1024, 256, 64]):
        read = partial(read_epoch, reader, samples, batch_size)
        report_rate(space, f"get_many of {batch_size}, epoch {epoch}", len(samples), read)
    listing = reader.list_versions("sample/*")
    report_rate(space, "list_versions", len(samples), lambda: sum(1 for _ in listing))
    report_rate(space, "retire_all", len(samples), lambda: reader.retire_all("sample/*"))


def time_parts(space: LocalSpace, arguments: argparse.Namespace) -> None:
    writer = rostrum.connect(space.path, node="n0")
    field = np.random.rand(320, 320, 320)
    info = writer.put("field", {"c": field})
    node = min({f"n{index}" for index in range(arguments.nodes)} - {r.node for r in info.replicas})
    reader = rostrum.connect(space.path, node=node, shared_memory=not arguments.tcp)
    writer.put("file", os.urandom(30_000_000))

    def time_get(label: str, count: int, client: rostrum.Client, name: str, **options: Any) -> None:
        client.get(name, **options)
        report_rate(
            space, label, count, lambda: [client.get(name, **options).size for _ in range(count)]
        )

    time_get("4 KiB range", 1000, reader, "file", offset=1_000_000, length=4096)
    time_get("array of 262 MB", 3, reader, "field", array="c")
    time_get("array of 262 MB, on the holder", 3, writer, "field", array="c")
    if not hasattr(reader, "get_many"):
        return
    for label, selection in {
        "slab of 87 MB": np.s_[:106],
        "plane across axis 0": np.s_[7],
        "plane across axis 2": np.s_[:, :, 7],
        "box of 32^3": np.s_[144:176, 144:176, 144:176],
    }.items():
        time_get(label, 10, reader, "field", array="c", selection=selection)


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.set_defaults(nodes=4, racks=4)
    parser.add_argument("--count", type=int, default=50_000)
    parser.add_argument("--size", type=int, default=4096)
    parser.add_argument("--tcp", action="store_true", help="read without shared memory")
    parser.add_argument("--only", choices=["batches", "parts"])
    arguments = parser.parse_args()
    with create_local_space(arguments, "--ram=1GiB", "--disk=2GiB") as space:
        space.start()
        if arguments.only != "parts":
            time_batches(space, arguments)
        if arguments.only != "batches":
            time_parts(space, arguments)


if __name__ == "__main__":
    main()
