"""The iterator that `Client.list_versions` returns."""

from __future__ import annotations

import collections
from typing import TYPE_CHECKING

from rostrum.objects import VersionInfo

if TYPE_CHECKING:
    from rostrum import _native


class VersionListing:
    """Unlike a generator, it continues after an error, so a retry cannot end a listing early."""

    def __init__(self, native: _native.VersionIterator, timeout: float | None) -> None:
        self._native = native
        self._timeout = timeout
        self._page: collections.deque[VersionInfo] = collections.deque()

    @property
    def epoch(self) -> int:
        """Like Backlog.epoch, for the listed versions. It is 0 before the iteration has begun."""
        return self._native.get_epoch()

    def __iter__(self) -> VersionListing:
        return self

    def __next__(self) -> VersionInfo:
        if not self._page:
            self._page.extend(self._native.get_next_page(self._timeout))
        if not self._page:
            raise StopIteration
        return self._page.popleft()
