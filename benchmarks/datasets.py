"""Measures the sample rates of StreamDataset and VersionDataset, by the size of the backlog.

Each name has one sample. Run it with an interpreter that has PyTorch and the rostrum package.
"""

import argparse
import itertools
import time
from collections.abc import Iterator
from typing import Any

import numpy as np
import torch.utils.data

import rostrum
from local_space import create_argument_parser, create_local_space
from rostrum.torch import StreamDataset, VersionDataset


def fill_stream(client: rostrum.Client, name_count: int, sample_bytes: int) -> None:
    sample = np.random.default_rng().integers(0, 256, sample_bytes, np.uint8)
    for index in range(name_count):
        sample[:8] = np.array([index], np.int64).view(np.uint8)
        client.put_async(f"backlog{name_count}/{index}", sample)
    client.flush()


def train_on_stream(
    client: rostrum.Client, pattern: str, group: str, arguments: argparse.Namespace
) -> Iterator[Any]:
    dataset = StreamDataset(client, pattern, group, shuffle=arguments.shuffle)
    for batch_id, batch in dataset.load_batches(32, num_workers=arguments.workers):
        dataset.commit([batch_id])
        yield batch


def train_on_versions(
    client: rostrum.Client, pattern: str, _: str, arguments: argparse.Namespace
) -> Iterator[Any]:
    dataset = VersionDataset(client, pattern)
    yield from torch.utils.data.DataLoader(dataset, 32, shuffle=True, num_workers=arguments.workers)


def measure_rate(label: str, batches: Iterator[Any], batch_count: int) -> None:
    start_time = time.monotonic()
    headers = [next(batches)[:, :8].clone()]
    first_batch_time = time.monotonic()
    headers += [batch[:, :8].clone() for batch in itertools.islice(batches, batch_count)]
    rate = 32 * batch_count / (time.monotonic() - first_batch_time)
    assert len(torch.cat(headers).view(torch.int64).unique()) == 32 * (batch_count + 1)
    print(f"{label:<34} first batch {first_batch_time - start_time:6.2f} s {rate:8.0f} samples/s")


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.set_defaults(nodes=3, racks=3)
    parser.add_argument("--names", type=int, nargs="+", default=[10_000, 1_000_000])
    parser.add_argument("--sample-bytes", type=int, default=200)
    parser.add_argument("--batches", type=int, default=300)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--shuffle", action="store_true")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    with create_local_space(arguments, "--ram=1GB", "--disk=2GB") as space:
        space.start()
        with rostrum.connect(space.path) as client:
            for name_count in arguments.names:
                fill_stream(client, name_count, arguments.sample_bytes)
            for train, repeat, name_count in itertools.product(
                [train_on_stream, train_on_versions], range(arguments.repeats), arguments.names
            ):
                batches = train(client, f"backlog{name_count}/*", f"group{repeat}", arguments)
                measure_rate(f"{train.__name__}, {name_count} names", batches, arguments.batches)


if __name__ == "__main__":
    main()
