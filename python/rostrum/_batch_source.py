"""Loads a rank's planned batches through a DataLoader."""

from __future__ import annotations

import dataclasses
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import torch.utils.data

from rostrum._batch_plan import PlannedBatch
from rostrum._sample_reader import BatchReader, BatchRequest, LoadedBatch
from rostrum.errors import Error


@dataclasses.dataclass(frozen=True)
class BatchOptions:
    batch_size: int
    idle_timeout: float | None
    shuffle: bool
    collate: Callable[[list[Any]], Any]
    drop_last: bool
    worker_seed: int
    loader_options: dict[str, Any]


def _keep_batch(batch: LoadedBatch) -> LoadedBatch:
    return batch


class BatchSource:
    def __init__(self, reader: BatchReader, options: BatchOptions) -> None:
        self.options = options
        self._reader = reader
        self._requests: list[BatchRequest] = []
        self._loader: Any = self._create_loader()  # None after an error.
        self._iterator: Iterator[LoadedBatch] | None = None
        self._next_index = 0  # Of the iterator's next batch.

    def load_batch(self, plan: Sequence[PlannedBatch], rank: int, index: int) -> LoadedBatch:
        """Return the first batch of `plan`, and prefetch the others.

        `index` counts this rank's loads. It determines the seed, which so depends on no round.
        """
        # After an exception, a worker can be dead, or owe a reply that would pass for a later one.
        # So the loader is stored only while none of its calls is running.
        loader, self._loader = self._loader, None
        iterator, self._iterator = self._iterator, None
        if loader is None:
            loader = self._create_loader()
        if iterator is None or index != self._next_index:
            seeds = self.options.worker_seed, rank
            self._requests[:] = [
                BatchRequest(batch.keys, hash((*seeds, batch_index)) % 2**63, batch.is_replay)
                for batch_index, batch in enumerate(plan, index)
            ]
            iterator = iter(loader)
        loaded_batch = next(iterator)
        if loaded_batch.contents.requested_keys != plan[0].keys:
            raise Error("the DataLoader has returned the batch of another request")
        self._loader, self._iterator, self._next_index = loader, iterator, index + 1
        return loaded_batch

    def stop_prefetching(self) -> None:
        self._iterator = None

    def stop_workers(self) -> None:
        self._loader = self._iterator = None

    def collate_samples(self, samples: list[Any]) -> Any:
        options = self.options
        if not options.loader_options.get("pin_memory"):
            return options.collate(samples)
        loader = torch.utils.data.DataLoader(
            [samples],
            batch_size=None,
            collate_fn=options.collate,
            generator=torch.Generator(),
            pin_memory=True,
        )
        return next(iter(loader))

    def _create_loader(self) -> Any:
        return torch.utils.data.DataLoader(
            self._reader,
            batch_size=None,
            sampler=self._requests,
            collate_fn=_keep_batch,
            # Each round would otherwise draw a seed from the generator of the training.
            generator=torch.Generator().manual_seed(self.options.worker_seed),
            **self.options.loader_options,
        )
