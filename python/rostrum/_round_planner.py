"""Divides a group's backlog equally among the ranks of a training job."""

from __future__ import annotations

import bisect
import collections
import contextlib
import dataclasses
import functools
import itertools
import random
import secrets
import time
from collections.abc import Mapping
from typing import Any, NamedTuple

from rostrum import _native
from rostrum._rank_group import RankGroup
from rostrum._sample_table import SampleKey
from rostrum.client import Client
from rostrum.errors import Error, InvalidArgumentError, NotFoundError
from rostrum.objects import DEFAULT_TIMEOUT, Backlog

_POLL_INTERVAL = 0.1
# The loader's prefetch restarts after each round, and a round's keys are broadcast at once.
_MAX_BATCHES_PER_ROUND = 64


class RankReport(NamedTuple):
    """What a rank tells the planner before each round."""

    uncommitted_keys: list[SampleKey]  # Of the previous epoch, if the rank begins another.
    planned_keys: list[SampleKey]  # The rest of its previous round.
    late_keys: list[SampleKey]  # Committed after an epoch had returned them.
    has_uncommitted_keys: bool  # In its current epoch.
    rollback_count: int | None


@dataclasses.dataclass
class Round:
    """No keys mean the end of the epoch."""

    keys: list[SampleKey]
    has_stream_ended: bool
    map_epoch: int
    deletion_epoch: int
    initial_rollback_count: int  # Before the first listing.
    token: str = dataclasses.field(default_factory=secrets.token_hex)


def is_in_backlog(key: SampleKey, backlog: Backlog) -> bool:
    name, version, map_epoch = key
    index = bisect.bisect_right(
        backlog.ranges, (name, version), key=lambda entry: (entry[0], entry[1].start)
    )
    if index == 0 or backlog.deletion_epoch > map_epoch:
        return False
    found_name, versions = backlog.ranges[index - 1]
    return found_name == name and version in versions


def _interleave_keys(keys_by_rank: list[list[SampleKey]]) -> list[SampleKey]:
    """Undo the division of a round."""
    return [key for turn in itertools.zip_longest(*keys_by_rank) for key in turn if key]


class RoundPlanner:
    """Rank 0 plans each round, and broadcasts it."""

    def __init__(
        self,
        client: Client,
        pattern: str,
        group: str,
        ranks: RankGroup,
        seed: int,
        complete_steps: bool,
    ) -> None:
        self._random = random.Random(seed)
        self._queue = _native.SampleQueue(
            pattern, group, bool(complete_steps), self._random.getrandbits(64)
        )
        self.list_backlog = functools.partial(client.list_unacknowledged, pattern, group)
        self.get_run = functools.partial(client.get_run, pattern.partition("/")[0])
        self._client = client
        self._group = group
        self._ranks = ranks
        self._initial_rollback_count: int | None = None
        self._rollback_counts: list[int | None] = []  # By rank, as last reported.
        self._has_uncommitted_keys = False  # On any rank.
        # (round, batch size), if the last round has ended the stream with everything committed.
        self._stream_end: tuple[Round, int] | None = None
        self._empty_epoch_count = 0

    def is_epoch_empty(self, batch_size: int) -> bool:
        """Return whether nothing has changed since the ranks finished the stream.

        It needs no collective, because a rank that keeps a generator around its batches begins no
        further epoch, and the others must not wait for it.
        """
        if self._stream_end is None or not self._ranks.has_shared_store():
            return False
        last_round, last_batch_size = self._stream_end
        is_unchanged = (
            batch_size >= last_batch_size and self.list_backlog().epoch == last_round.map_epoch
        )
        self._empty_epoch_count += 1
        key = f"{last_round.token}/{self._empty_epoch_count}"
        return self._ranks.agree_on_flag(key, is_unchanged)

    def exchange_reports(self, report: RankReport, shuffle: bool) -> None:
        """Have later rounds assign the reported keys again. All ranks must call it."""
        reports: list[Any] = [None]
        # A rank that still loads a batch of the previous round ends that round, and then joins.
        while not all(isinstance(other, RankReport) for other in reports):
            reports = self._ranks.gather_values(report)
        self._has_uncommitted_keys = any(other.has_uncommitted_keys for other in reports)
        self._stream_end, self._empty_epoch_count = None, 0
        if self._ranks.get_rank() != 0:
            return
        uncommitted_keys = _interleave_keys([other.uncommitted_keys for other in reports])
        if shuffle:
            self._random.shuffle(uncommitted_keys)
        planned_keys = _interleave_keys([other.planned_keys for other in reports])
        self._queue.return_keys(uncommitted_keys + planned_keys)
        self._queue.mark_committed(key for other in reports for key in other.late_keys)
        rollback_counts = [other.rollback_count for other in reports]
        if self._initial_rollback_count is not None and rollback_counts != self._rollback_counts:
            self._queue.invalidate_listing()
        self._rollback_counts = rollback_counts

    def wait_for_round(self, batch_size: int, shuffle: bool, idle_timeout: float | None) -> Round:
        """Return this rank's share of the next round."""
        rank_count, rank = self._ranks.count_ranks(), self._ranks.get_rank()
        deadline = None if idle_timeout is None else time.monotonic() + idle_timeout
        # Every poll is broadcast, so that an idle stream cannot exceed the collective's timeout.
        while True:
            message: Round | Error | None = None
            if rank == 0:
                try:
                    message = self._poll_round(batch_size * rank_count, shuffle, deadline)
                except Error as error:
                    message = error
            message = self._ranks.broadcast_value(message)
            if isinstance(message, Error):
                raise message
            if message is not None:
                break
            time.sleep(_POLL_INTERVAL)
        if message.has_stream_ended and not self._has_uncommitted_keys:
            self._stream_end = message, batch_size
        return dataclasses.replace(message, keys=message.keys[rank::rank_count])

    def acknowledge_samples(self, keys: Mapping[SampleKey, bool]) -> None:
        """`keys` maps each key to whether its version was skipped as lost."""
        requests = collections.defaultdict(list)
        for (name, version, map_epoch), is_lost in keys.items():
            requests[map_epoch, is_lost].append((name, version, version))
        for (map_epoch, is_lost), ranges in requests.items():
            with contextlib.suppress(NotFoundError):  # The stream was deleted.
                _native.ack_ranges(
                    self._client._native,
                    ranges,
                    self._group,
                    map_epoch,
                    not is_lost,
                    DEFAULT_TIMEOUT,
                )

    def _poll_round(
        self, samples_per_step: int, shuffle: bool, deadline: float | None
    ) -> Round | None:
        if self._initial_rollback_count is None:
            self._initial_rollback_count = self.get_run().rollback_count
            self._rollback_counts = [self._initial_rollback_count] * self._ranks.count_ranks()
        shape = samples_per_step, samples_per_step * _MAX_BATCHES_PER_ROUND, bool(shuffle)
        has_stream_ended, has_pending_steps, incomplete_keys, map_epoch, deletion_epoch = (
            self._queue.prepare_round(self._client._native, shape, DEFAULT_TIMEOUT)
        )
        if has_pending_steps and self.get_run().id == 0:
            raise InvalidArgumentError("complete_steps needs a stream with a run; call begin_run")
        self.acknowledge_samples(dict.fromkeys(incomplete_keys, False))
        keys = self._queue.take_round(shape)
        is_idle = deadline is not None and time.monotonic() >= deadline
        if not (keys or has_stream_ended or is_idle):
            return None
        return Round(
            keys, has_stream_ended, map_epoch, deletion_epoch, self._initial_rollback_count
        )
