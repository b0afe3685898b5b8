"""One module per measured system. Each defines:

- `start_servers(setup)`, if it has servers, which end with the measurement's PID namespace;
- `Producer(setup, pair_index, pipe)`, with `put(index, array)` and `discard(index)`;
- `Consumer(setup, pair_index, pipe)`, with `receive(index)` and `release(index)`.

`pipe` connects the two processes of a pair. A system without subscriptions announces its objects
through it, which is faster than any notification between real hosts.
"""

import dataclasses
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

Array = NDArray[np.uint64]


@dataclasses.dataclass(frozen=True)
class Setup:
    directory: Path
    pair_count: int
    object_bytes: int

    @property
    def store_bytes(self) -> int:
        """The capacity of a node's memory store: three objects per pair, and some slack."""
        return int(3.3 * self.pair_count * self.object_bytes) + 200_000_000


class Endpoint:
    def __init__(self, setup: Setup, pair_index: int, pipe: Connection) -> None:
        self.setup = setup
        self.pair_index = pair_index
        self.pipe = pipe
        self.connect()

    def connect(self) -> None:
        """Prepare everything that is not part of a hand-off."""

    def allocate_array(self) -> Array:
        """Return a receive buffer whose pages are resident."""
        return np.ones(self.setup.object_bytes // 8, np.uint64)


class BaseProducer(Endpoint):
    def put(self, index: int, array: Array) -> None:
        raise NotImplementedError

    def discard(self, index: int) -> None:
        """Free an object that the consumer has released."""


class BaseConsumer(Endpoint):
    def receive(self, index: int) -> Array:
        raise NotImplementedError

    def release(self, index: int) -> None:
        """Declare the object consumed."""
