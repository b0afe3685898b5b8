"""Yields a stream's versions as training batches, and acknowledges those that the caller names."""

from __future__ import annotations

import functools
import operator
import os
from collections.abc import Callable, Iterable, Iterator
from typing import Any, SupportsIndex

import torch.utils.data

from rostrum._batch_scheduler import BatchScheduler, Epoch
from rostrum._batch_source import BatchOptions, BatchSource
from rostrum._rank_group import RankGroup
from rostrum._round_planner import RoundPlanner
from rostrum._sample_reader import BatchReader, VersionReader, get_arrays
from rostrum.client import Client
from rostrum.errors import InvalidArgumentError
from rostrum.objects import Object

_COMMIT_USAGE = (
    "commit takes the ids of the trained batches. Since release 0.4, load_batches yields pairs: "
    "write `for batch_id, batch in dataset.load_batches(...)` and `dataset.commit([batch_id])`"
)


def _check_count(parameter: str, value: Any, minimum: int) -> int:
    if not hasattr(value, "__index__") or value < minimum:
        raise InvalidArgumentError(
            f"{parameter} is {value!r}; it must be an integer of at least {minimum}"
        )
    return operator.index(value)


class StreamDataset(torch.utils.data.Dataset):  # type: ignore[misc]
    """The versions of the names that match `pattern`, one sample each, as consumed by `group`.

    `transform` converts an Object to a sample in a DataLoader worker; the default is its `data`.
    Under torch.distributed, every rank of `process_group` creates a dataset and iterates over
    `load_batches`. Rank 0 divides the unacknowledged versions, so that all ranks get the same
    number of batches however uneven the names are. It takes the oldest first, or with `shuffle`
    draws them at random. The group must have no other consumer.

    After each batch of new samples come `replay_count` batches that are drawn at random from the
    rank's last `window` samples. A lost version raises LostError, unless `skip_lost` is set.
    Rolled-back samples are dropped. With `complete_steps`, a sample waits until its step is
    complete. If a later step completes instead, it is acknowledged unread, and a warning is logged.

    A pickled or forked copy starts from the group's acknowledgements, as a new process does.
    """

    def __init__(
        self,
        client: Client,
        pattern: str,
        group: str,
        transform: Callable[[Object], Any] | None = None,
        *,
        shuffle: bool = False,
        complete_steps: bool = False,
        window: int = 0,
        replay_count: int = 1,
        skip_lost: bool = False,
        seed: int = 0,
        process_group: Any = None,
    ) -> None:
        window = _check_count("window", window, 0)
        self._client = client
        self._transform = transform or get_arrays
        self._shuffle = shuffle
        self._replay_count = _check_count("replay_count", replay_count, 0) if window else 0
        self._skip_lost = skip_lost
        self._seed = seed
        self._window_size = window
        self._ranks = RankGroup(process_group)
        self._create_planner = functools.partial(
            RoundPlanner, client, pattern, group, self._ranks, seed, complete_steps
        )
        # By process id. A forked child starts its own, and leaves that of its parent untouched.
        self._schedulers: dict[int, BatchScheduler] = {}
        self._get_scheduler()  # It checks the arguments.

    def __getstate__(self) -> dict[str, Any]:
        return vars(self) | {"_schedulers": {}}

    def __getitem__(self, key: tuple[str, int]) -> Any:
        return self._transform(self._client.get(*key))

    def __len__(self) -> int:
        raise TypeError(
            "a stream has no length; iterate over load_batches(), which creates the DataLoader"
        )

    @property
    def retired_count(self) -> int:
        """The number of this rank's samples that have retired between their listing and read."""
        return self._get_scheduler().retired_count

    @property
    def incomplete_count(self) -> int:
        """On rank 0, the number of versions that `complete_steps` has acknowledged unread."""
        return self._get_scheduler().planner.incomplete_count

    def load_batches(
        self,
        batch_size: int = 1,
        *,
        idle_timeout: float | None = None,
        shuffle: bool | None = None,
        collate_fn: Callable[[list[Any]], Any] | None = None,
        drop_last: bool = False,
        generator: Any = None,
        **loader_options: Any,
    ) -> BatchLoader:
        """Return an iterable of `(batch_id, batch)`, on which each `iter()` begins an epoch.

        An epoch starts with the samples that the previous one yielded and no commit has covered.
        It ends on all ranks together, when the remaining versions cannot fill a batch on every rank
        and the stream is closed or `idle_timeout` seconds have passed. Those stay unacknowledged.

        `shuffle` overrides the dataset's setting. With `drop_last`, a batch that lacks an omitted,
        retired or lost sample is filled with later ones. `loader_options` are those of DataLoader,
        such as `num_workers`, but `in_order` has no effect.
        """
        if type(self).__getitem__ is not StreamDataset.__getitem__:
            raise InvalidArgumentError(
                f"{type(self).__name__} overrides __getitem__, which load_batches does not call; "
                "pass that code as transform"
            )
        batch_size = _check_count("batch_size", batch_size, 1)
        for option in {"sampler", "batch_sampler"} & loader_options.keys():
            if loader_options.pop(option) is not None:
                raise InvalidArgumentError(f"{option} is set, but the dataset chooses its samples")
        loader_options.pop("in_order", None)
        loader_options.setdefault("persistent_workers", bool(loader_options.get("num_workers")))
        self._ranks.create_private_group()
        options = BatchOptions(
            batch_size,
            idle_timeout,
            self._shuffle if shuffle is None else shuffle,
            collate_fn or torch.utils.data.default_collate,
            drop_last,
            torch.initial_seed() if generator is None else generator.initial_seed(),
            loader_options,
        )
        return BatchLoader(self, options)

    def commit(self, batch_ids: Iterable[SupportsIndex] | None = None, **options: Any) -> None:
        """Acknowledge the samples of exactly these batches, which this rank has trained on.

        Call it once the model is saved. An id may be from an earlier epoch, and may repeat. After
        an error, repeat the call. Samples in the window are acknowledged when they leave it, or the
        closed stream has ended.
        """
        if options or not isinstance(batch_ids, Iterable):
            raise TypeError(_COMMIT_USAGE)
        try:
            checked_ids = [operator.index(batch_id) for batch_id in batch_ids]
        except TypeError as error:
            raise TypeError(f"{error}: {_COMMIT_USAGE}") from error
        self._get_scheduler().commit_batches(checked_ids)

    def _get_scheduler(self) -> BatchScheduler:
        process_id = os.getpid()
        if process_id not in self._schedulers:
            scheduler = BatchScheduler(
                self._create_planner(),
                self._ranks,
                self._window_size,
                self._replay_count,
                self._seed,
            )
            self._schedulers.setdefault(process_id, scheduler)
        return self._schedulers[process_id]


class BatchLoader:
    """The result of `StreamDataset.load_batches`. Each `iter()` begins an epoch."""

    def __init__(self, dataset: StreamDataset, options: BatchOptions) -> None:
        self.dataset = dataset
        self._options = options
        # By process id. A forked child must neither use nor stop the workers of its parent.
        self._sources: dict[int, BatchSource] = {}
        self._get_source()  # It checks the options.

    def __reduce__(self) -> tuple[Any, ...]:
        return BatchLoader, (self.dataset, self._options)

    def __iter__(self) -> Iterator[tuple[int, Any]]:
        self.dataset._ranks.create_private_group()
        return _EpochIterator(self)

    def _get_source(self) -> BatchSource:
        dataset, options, process_id = self.dataset, self._options, os.getpid()
        if process_id not in self._sources:
            reader = BatchReader(
                VersionReader(dataset._client),
                dataset._transform,
                options.collate,
                dataset._skip_lost,
                options.batch_size if options.drop_last else None,
            )
            self._sources.setdefault(process_id, BatchSource(reader, options))
        return self._sources[process_id]


class _EpochIterator:
    """Its epoch begins with its first batch. After an error, it continues with the same batch."""

    def __init__(self, loader: BatchLoader) -> None:
        self._loader = loader
        self._epoch = Epoch()

    def __iter__(self) -> _EpochIterator:
        return self

    def __next__(self) -> tuple[int, Any]:
        loader = self._loader
        return loader.dataset._get_scheduler().take_batch(self._epoch, loader._get_source())
