"""The part of a dataset that DataLoader workers receive."""

from __future__ import annotations

import dataclasses
import random
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import numpy as np
import torch.utils.data

from rostrum._arrays import find_extension_name
from rostrum._sample_table import SampleKey
from rostrum._training_state import convert_to_tensor
from rostrum.client import Client
from rostrum.errors import Error, LostError, NotFoundError, RetiredError
from rostrum.objects import Object

_MAX_READ_BYTES = 64 * 2**20


def get_arrays(version: Object) -> Any:
    """The default transform."""

    def convert_array(data: Any) -> Any:
        array = np.asarray(data)
        is_builtin = array.dtype.isbuiltin == 1
        return (
            array
            if is_builtin or not find_extension_name(array.dtype)
            else convert_to_tensor(array)
        )

    if isinstance(version.data, dict):
        return {name: convert_array(array) for name, array in version.data.items()}
    return convert_array(version.data)


class VersionReader:
    """Reads small versions together, and large ones only as the transform consumes them."""

    def __init__(self, client: Client, max_size: int | None = None) -> None:
        """Without `max_size`, each read expects the sizes of the previous one."""
        self._client = client
        self._is_size_known = max_size is not None
        self._max_size = _MAX_READ_BYTES if max_size is None else max_size

    def read(self, keys: list[tuple[str, int]], map_epoch: int) -> Iterator[Object | Error]:
        """Yield each key's version, or the error of its read."""
        start = 0
        while start < len(keys):
            stop = start + max(_MAX_READ_BYTES // max(self._max_size, 1), 1)
            versions = self._client.get_many(
                keys[start:stop], return_errors=True, epoch=map_epoch, extend_timeout=True
            )
            if not self._is_size_known:
                sizes = (version.size for version in versions if isinstance(version, Object))
                self._max_size = max(sizes, default=self._max_size)
            versions.reverse()
            while versions:
                yield versions.pop()
            start = stop


class BatchRequest(NamedTuple):
    keys: list[SampleKey]
    seed: int


class LoadedBatch(NamedTuple):
    """`batch` is None if it has too few samples. The indexes are those of the request's keys."""

    batch: Any
    lost_indexes: list[int]
    omitted_indexes: list[int]  # The version has retired, or the transform has returned None.


@dataclasses.dataclass
class BatchReader:
    """A map-style dataset whose index is a BatchRequest."""

    reader: VersionReader
    transform: Callable[[Object], Any]
    collate: Callable[[list[Any]], Any]
    skip_lost: bool
    needs_full_batches: bool

    def __getitem__(self, request: BatchRequest) -> LoadedBatch:
        if torch.utils.data.get_worker_info() is not None:
            # Which worker loads a batch depends on when its samples arrived.
            torch.default_generator.manual_seed(request.seed)
            random.seed(request.seed)
            np.random.seed(request.seed % 2**32)
        samples, lost_indexes, omitted_indexes = [], [], []
        keys = [key[:2] for key in request.keys]
        map_epoch = min((key[2] for key in request.keys), default=0)
        for index, version in enumerate(self.reader.read(keys, map_epoch)):
            if isinstance(version, LostError) and self.skip_lost:
                lost_indexes.append(index)
            elif isinstance(version, NotFoundError | RetiredError):
                omitted_indexes.append(index)
            elif isinstance(version, Error):
                raise version
            elif (sample := self.transform(version)) is None:
                omitted_indexes.append(index)
            else:
                samples.append(sample)
        is_usable = samples and (len(samples) == len(request.keys) or not self.needs_full_batches)
        batch = self.collate(samples) if is_usable else None
        return LoadedBatch(batch, lost_indexes, omitted_indexes)
