"""The part of a dataset that DataLoader workers receive."""

from __future__ import annotations

import copyreg
import dataclasses
import io
import pickle
import random
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import numpy as np
import torch.utils.data

from rostrum._arrays import find_extension_name
from rostrum._sample_table import SampleKey
from rostrum._training_state import convert_to_tensor
from rostrum.client import Client
from rostrum.errors import Error, InvalidArgumentError, LostError, NotFoundError, RetiredError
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
    is_replay: bool


def _reduce_memoryview(view: memoryview) -> tuple[Any, ...]:
    return memoryview, (bytearray(view),)


def _pickle_samples(pairs: list[tuple[SampleKey, Any]]) -> bytes:
    """In a worker's shared memory, each of their tensors would keep a file descriptor open."""
    pickler = pickle.Pickler(buffer := io.BytesIO(), pickle.HIGHEST_PROTOCOL)
    pickler.dispatch_table = {**copyreg.dispatch_table, memoryview: _reduce_memoryview}
    try:
        pickler.dump(pairs)
    except (pickle.PicklingError, TypeError, AttributeError) as error:
        raise InvalidArgumentError(
            f"with drop_last and num_workers, transform must return picklable samples: {error}"
        ) from error
    return buffer.getvalue()


@dataclasses.dataclass
class BatchContents:
    """What has become of each key of a request. It is not a tuple, which `pin_memory` converts."""

    requested_keys: list[SampleKey]
    is_collated: bool = False
    # The (key, sample) pairs of a new batch that is not collated. A worker pickles them.
    spare_samples: list[tuple[SampleKey, Any]] | bytes = dataclasses.field(default_factory=list)
    omitted_keys: list[SampleKey] = dataclasses.field(default_factory=list)  # By the transform.
    retired_keys: list[SampleKey] = dataclasses.field(default_factory=list)
    lost_keys: list[SampleKey] = dataclasses.field(default_factory=list)

    def decode_spare_samples(self) -> list[tuple[SampleKey, Any]]:
        samples = self.spare_samples
        return list(pickle.loads(samples)) if isinstance(samples, bytes) else samples


class LoadedBatch(NamedTuple):
    batch: Any  # The result of `collate`, if `contents.is_collated`.
    contents: BatchContents


@dataclasses.dataclass
class BatchReader:
    """A map-style dataset whose index is a BatchRequest."""

    reader: VersionReader
    transform: Callable[[Object], Any]
    collate: Callable[[list[Any]], Any]
    skip_lost: bool
    full_batch_size: int | None  # With `drop_last`.

    def __getitem__(self, request: BatchRequest) -> LoadedBatch:
        is_worker = torch.utils.data.get_worker_info() is not None
        if is_worker:
            # Which worker loads a batch depends on when its samples arrived.
            torch.default_generator.manual_seed(request.seed)
            random.seed(request.seed)
            np.random.seed(request.seed % 2**32)
        contents = BatchContents(request.keys)
        pairs = self._read_samples(contents)
        if self.full_batch_size is None:
            contents.is_collated = bool(pairs)
        elif is_worker or request.is_replay:
            # Without a worker, the rank collates all new samples, which keeps their order.
            contents.is_collated = len(pairs) == self.full_batch_size
        if contents.is_collated:
            return LoadedBatch(self.collate([sample for _, sample in pairs]), contents)
        if not request.is_replay:
            contents.spare_samples = _pickle_samples(pairs) if is_worker else pairs
        return LoadedBatch(None, contents)

    def _read_samples(self, contents: BatchContents) -> list[tuple[SampleKey, Any]]:
        """Return the samples, and add the other requested keys to the lists of `contents`."""
        pairs, keys = [], contents.requested_keys
        map_epoch = min((key[2] for key in keys), default=0)
        versions = self.reader.read([key[:2] for key in keys], map_epoch)
        for key, version in zip(keys, versions, strict=True):
            if isinstance(version, LostError) and self.skip_lost:
                contents.lost_keys.append(key)
            elif isinstance(version, NotFoundError | RetiredError):
                contents.retired_keys.append(key)
            elif isinstance(version, Error):
                raise version
            elif (sample := self.transform(version)) is None:
                contents.omitted_keys.append(key)
            else:
                pairs.append((key, sample))
        return pairs
