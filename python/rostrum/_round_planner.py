"""Divides a group's backlog equally among the ranks of a training job."""

from __future__ import annotations

import bisect
import collections
import contextlib
import dataclasses
import functools
import itertools
import logging
import random
import secrets
import time
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from rostrum import _native
from rostrum._rank_group import RankGroup
from rostrum._sample_table import SampleKey
from rostrum.client import Client
from rostrum.errors import InvalidArgumentError, NotFoundError
from rostrum.objects import DEFAULT_TIMEOUT, Backlog

_logger = logging.getLogger("rostrum.torch")

# The loader's prefetch restarts after each round, and a round's keys are broadcast at once.
_MAX_BATCHES_PER_ROUND = 64


class RankReport(NamedTuple):
    """What a rank tells the planner before each round."""

    uncommitted_keys: list[SampleKey]  # Of the previous epoch, if the rank begins another.
    planned_keys: list[SampleKey]  # The rest of its previous round.
    held_count: int  # The loaded samples that it keeps for its next batches.
    due_replay_count: int
    late_keys: list[SampleKey]  # Committed after an epoch had returned them.
    has_uncommitted_keys: bool  # In its current epoch.
    rollback_count: int | None


@dataclasses.dataclass
class Round:
    keys: list[SampleKey]
    has_stream_ended: bool
    map_epoch: int
    deletion_epoch: int
    initial_rollback_count: int  # Before the first listing.
    has_batches: bool = False  # If not, the epoch ends. A rank that holds samples may get no keys.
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


def _interleave_keys(keys_by_rank: Iterable[Iterable[SampleKey | None]]) -> list[SampleKey]:
    """Undo the division of a round."""
    return [key for turn in itertools.zip_longest(*keys_by_rank) for key in turn if key]


def _select_share(keys: list[SampleKey], held_counts: list[int], rank: int) -> list[SampleKey]:
    """The ranks take turns. Each passes one turn for each sample that it holds."""
    share, start = [], 0
    for turn in range(max(held_counts)):
        takes_key = [held_count <= turn for held_count in held_counts]
        index = start + sum(takes_key[:rank])
        share += keys[index : index + takes_key[rank]]
        start += sum(takes_key)
    return share + keys[start + rank :: len(held_counts)]


class RoundPlanner:
    """Rank 0 plans each round, and broadcasts it. A round evens out the ranks' samples."""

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
        self._pattern = pattern
        self._group = group
        self._uses_complete_steps = complete_steps
        self._ranks = ranks
        self._initial_rollback_count: int | None = None
        self._rollback_counts: list[int | None] = []  # By rank, as last reported.
        self._held_counts: list[int] = []  # Likewise.
        self._has_uncommitted_keys = False  # On any rank.
        self._listed_round: Round | None = None  # The last listing's result, without keys.
        self.incomplete_count = 0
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

    def apply_reports(self, reports: list[RankReport], shuffle: bool) -> None:
        """Have later rounds assign the reported keys again."""
        self._held_counts = [report.held_count for report in reports]
        self._has_uncommitted_keys = any(report.has_uncommitted_keys for report in reports)
        self._stream_end, self._empty_epoch_count = None, 0
        if self._ranks.get_rank() != 0:
            return
        uncommitted_keys = _interleave_keys(report.uncommitted_keys for report in reports)
        if shuffle:
            self._random.shuffle(uncommitted_keys)
        planned_keys = _interleave_keys(
            itertools.chain([None] * report.held_count, report.planned_keys) for report in reports
        )
        self._queue.return_keys(uncommitted_keys + planned_keys)
        self._queue.mark_committed(key for report in reports for key in report.late_keys)
        rollback_counts = [report.rollback_count for report in reports]
        if self._initial_rollback_count is not None and rollback_counts != self._rollback_counts:
            self._queue.invalidate_listing()
        self._rollback_counts = rollback_counts

    def prepare_round(self, batch_size: int, shuffle: bool) -> None:
        """List the backlog for `share_round`."""
        if self._ranks.get_rank() != 0:
            return
        if self._initial_rollback_count is None:
            rollback_count = self.get_run().rollback_count
            self._rollback_counts = [rollback_count] * len(self._held_counts)
            self._initial_rollback_count = rollback_count
        sizes = self._list_round_sizes(batch_size)
        has_ended, has_pending_steps, incomplete_keys, map_epoch, deletion_epoch = (
            self._queue.prepare_round(
                self._client._native, (sizes[0], sizes[-1], bool(shuffle)), DEFAULT_TIMEOUT
            )
        )
        if has_pending_steps and self.get_run().id == 0:
            raise InvalidArgumentError("complete_steps needs a stream with a run; call begin_run")
        self._discard_incomplete_samples(incomplete_keys)
        if has_ended and self._uses_complete_steps:
            self._report_retained_steps()
        self._listed_round = Round(
            [], has_ended, map_epoch, deletion_epoch, self._initial_rollback_count
        )

    def share_round(self, batch_size: int, shuffle: bool, deadline: float | None) -> Round | None:
        """Return this rank's share of the next round, or None to poll again. It is a collective."""
        rank = self._ranks.get_rank()
        whole_round = self._take_round(batch_size, shuffle, deadline) if rank == 0 else None
        whole_round = self._ranks.broadcast_value(whole_round)
        if whole_round is None:
            return None
        if whole_round.has_stream_ended and not self._has_uncommitted_keys:
            self._stream_end = whole_round, batch_size
        keys = _select_share(whole_round.keys, self._held_counts, rank)
        return dataclasses.replace(whole_round, keys=keys)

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

    def _discard_incomplete_samples(self, keys: list[SampleKey]) -> None:
        if not keys:
            return
        _logger.warning(
            'acknowledging %d versions of "%s" unread, such as version %d of "%s": their steps are '
            "incomplete, and a later step is complete",
            *(len(keys), self._pattern, keys[0][1], keys[0][0]),
        )
        self.acknowledge_samples(dict.fromkeys(keys, False))
        self.incomplete_count += len(keys)

    def _report_retained_steps(self) -> None:
        backlog = self.list_backlog()
        if any(
            is_in_backlog((name, versions.start, backlog.epoch), backlog)
            for name, versions in backlog.incomplete_ranges
        ):
            _logger.warning(
                'the stream of "%s" has ended with incomplete steps, whose versions are not '
                "trained and stay unacknowledged; check the run's name_count",
                self._pattern,
            )

    def _list_round_sizes(self, batch_size: int) -> list[int]:
        """Return the numbers of keys with which every rank has 1, 2, ... batches."""
        rank_counts = collections.Counter(self._held_counts).items()
        return [
            sum(max(target - held_count, 0) * rank_count for held_count, rank_count in rank_counts)
            for target in range(batch_size, batch_size * _MAX_BATCHES_PER_ROUND + 1, batch_size)
        ]

    def _take_round(self, batch_size: int, shuffle: bool, deadline: float | None) -> Round | None:
        assert self._listed_round is not None
        sizes = self._list_round_sizes(batch_size)
        keys = self._queue.take_round((1, sizes[-1], bool(shuffle)))
        key_count = max((size for size in sizes if size <= len(keys)), default=0)
        self._queue.return_keys(keys[key_count:])
        is_idle = deadline is not None and time.monotonic() >= deadline
        if not (key_count or self._listed_round.has_stream_ended or is_idle):
            return None
        return dataclasses.replace(
            self._listed_round, keys=keys[:key_count], has_batches=key_count > 0
        )
