"""The iterators of StreamDataset.load_batches, which record who takes each batch."""

from __future__ import annotations

import sys
from collections.abc import Callable, Generator, Iterator
from typing import Any

from rostrum._batch_counter import BatchCounter
from rostrum._sample_ledger import SampleLedger


class BatchIterator:
    """The result of load_batches. A framework iterates over it again in each epoch."""

    def __init__(
        self, ledger: SampleLedger, generate_batches: Callable[[], Generator[Any, None, None]]
    ) -> None:
        self._ledger = ledger
        self._generate_batches = generate_batches
        self._epoch = _Epoch(ledger, generate_batches)

    def __iter__(self) -> Iterator[Any]:
        if self._epoch.counter.is_wrapped and self._epoch.counter.can_restart:
            self.close()
            self._epoch = _Epoch(self._ledger, self._generate_batches)
        return iter(self._epoch)

    def __next__(self) -> Any:
        return self._epoch.take_batch()

    def close(self) -> None:
        self._epoch.batches.close()


class _Epoch:
    """Records who takes each batch of one iteration."""

    def __init__(
        self, ledger: SampleLedger, generate_batches: Callable[[], Generator[Any, None, None]]
    ) -> None:
        self._ledger = ledger
        self._generate_batches = generate_batches
        self._has_new_receiver = False
        self.batches = generate_batches()
        self.counter = BatchCounter()

    def __iter__(self) -> Iterator[Any]:
        self._has_new_receiver = True
        return self

    def __next__(self) -> Any:
        return self.take_batch()

    def take_batch(self) -> Any:
        """Implement __next__ for the caller's caller."""
        counter, receiver = self.counter, sys._getframe(2)
        if counter.has_ended:
            raise StopIteration
        if self._ledger.counter is not counter:
            self._ledger.switch_iteration(counter)
        has_called_iter, self._has_new_receiver = self._has_new_receiver, False
        if counter.is_new_loop(receiver, has_called_iter):
            self._ledger.return_dropped_batch()
            counter.inspect_wrappers(self, receiver)
            counter.indirect_loop.record_reference_counts()
        counter.lightning_epoch.record_fetch(receiver)
        counter.record_request(receiver)
        try:
            batch = next(self.batches)
        except StopIteration:
            counter.has_ended = True
            raise
        except BaseException:
            # The exception has ended the generator, but not the stream.
            self.batches = self._generate_batches()
            self._ledger.return_incomplete_group()
            raise
        counter.record_batch(batch, receiver, has_called_iter)
        return batch
