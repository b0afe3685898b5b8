"""The part of a dataset that DataLoader workers receive. It has no mutable state."""

from __future__ import annotations

import dataclasses
import random
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
import torch.utils.data

from rostrum._arrays import find_extension_name
from rostrum._payload import decode_payload
from rostrum._sample_ledger import SampleKey
from rostrum._training_state import convert_to_tensor
from rostrum.client import Client
from rostrum.errors import Error, LostError, NotFoundError, RetiredError
from rostrum.objects import DEFAULT_TIMEOUT, Object, decode_info_fields


def get_arrays(version: Object) -> Any:
    """The default transform."""

    def convert_array(data: Any) -> Any:
        array = np.asarray(data)
        return convert_to_tensor(array) if find_extension_name(array.dtype) else array

    if isinstance(version.data, dict):
        return {name: convert_array(array) for name, array in version.data.items()}
    return convert_array(version.data)


def read_versions(client: Client, keys: list[SampleKey]) -> list[Object | Error]:
    """Return each key's version, or the error of its read."""

    def read_version(name: str, version: int, map_epoch: int) -> Object | Error:
        try:
            info, payload = client._native.get_sample(
                name, (version, None, None), map_epoch, DEFAULT_TIMEOUT
            )
        except (LostError, NotFoundError, RetiredError) as error:
            return error
        return Object(*decode_info_fields(info), decode_payload(payload))

    return [read_version(*key) for key in keys]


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

    client: Client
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
        for index, version in enumerate(read_versions(self.client, request.keys)):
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
