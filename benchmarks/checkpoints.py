"""Times a checkpoint, an unchanged second one and a restore, with one version per name."""

import os
import resource
from collections import deque
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import rostrum
from local_space import LocalSpace, create_argument_parser, create_local_space

MAX_PENDING_BYTES = 4_000_000


def put_objects(path: Path, node: str, indexes: range, size: int) -> None:
    with rostrum.connect(path, node=node) as client:
        puts: deque[rostrum.PutFuture] = deque()
        for index in indexes:
            puts.append(client.put_async(f"sample/{index}", os.urandom(size)))
            if len(puts) * max(size, 4000) > MAX_PENDING_BYTES:
                puts.popleft().result()
        client.flush()


def report_command(space: LocalSpace, label: str, *arguments: str) -> None:
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    seconds = space.time_command(*arguments)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    cpu_seconds = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
    written_bytes = 512 * (after.ru_oublock - before.ru_oublock)
    sent_bytes = sum(node["sent_bytes"] for node in space.wait_for_status(lambda _: True)["nodes"])
    print(
        f"{label:<12} {seconds:6.2f} s; the command took {cpu_seconds:.2f} CPU-s and wrote "
        f"{written_bytes / 1e6:.0f} MB; the nodes have sent {sent_bytes / 1e6:.0f} MB",
        flush=True,
    )


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.set_defaults(nodes=8, racks=4)
    parser.add_argument("--count", type=int, default=1_000_000)
    parser.add_argument("--size", type=int, default=1000, help="bytes of each object")
    parser.add_argument("--ram", default="1GB")
    arguments = parser.parse_args()
    with create_local_space(arguments, f"--ram={arguments.ram}") as space:
        space.start()
        with ProcessPoolExecutor(arguments.nodes) as pool:
            fills = [
                pool.submit(
                    put_objects,
                    space.path,
                    f"n{node}",
                    range(node, arguments.count, arguments.nodes),
                    arguments.size,
                )
                for node in range(arguments.nodes)
            ]
            for fill in fills:
                fill.result()
        report_command(space, "fill", "status")
        directory = str(space.path.with_name("checkpoint"))
        for label in ("checkpoint", "unchanged"):
            report_command(space, label, "checkpoint", directory)
        space.run_command("down", "--discard")
        options = [f"--nodes={arguments.nodes}", f"--racks={arguments.racks}"]
        options += [f"--ram={arguments.ram}", f"--data-dir={space.path.with_name('data')}"]
        report_command(space, "restore", "up", "--restore", directory, *options)


if __name__ == "__main__":
    main()
