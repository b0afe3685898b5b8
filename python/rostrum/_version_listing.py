"""The iterators that `Client.list` and `Client.list_versions` return."""

from __future__ import annotations

import collections
import functools
from collections.abc import Callable
from typing import Any

from rostrum import _native
from rostrum.objects import VersionInfo, decode_info


class _Listing:
    """Unlike a generator, it continues after an error, so a retry cannot end a listing early."""

    def __init__(
        self,
        fetch_page: Callable[[list[Any]], bool],
        decode_page: Callable[[Any], list[VersionInfo]],
    ) -> None:
        """`fetch_page` appends to its argument, even if a signal handler raises."""
        self._fetch_page = fetch_page
        self._decode_page = decode_page
        self._pages: list[Any] = []
        self._infos = collections.deque[VersionInfo]()

    def __iter__(self) -> _Listing:
        return self

    def __next__(self) -> VersionInfo:
        # A signal handler can raise after any call, so no call holds the only copy of a version.
        pages, infos = self._pages, self._infos
        while not infos:
            if not (pages or self._fetch_page(pages)):
                raise StopIteration
            for page in pages[:1]:
                decoded_infos = self._decode_page(page)
                if pages and pages[0] is page:  # Unless another thread has taken it.
                    del pages[0]
                    infos += decoded_infos
        info = infos[0]
        del infos[0]
        return info


class NameListing(_Listing):
    def __init__(self, native: _native.NameIterator, timeout: float | None) -> None:
        fetch_next = functools.partial(native.fetch_next, timeout)
        super().__init__(fetch_next, lambda fields: [decode_info(fields)])


class VersionListing(_Listing):
    def __init__(self, native: _native.VersionIterator, timeout: float | None) -> None:
        super().__init__(functools.partial(native.fetch_page, timeout), _native.VersionPage.export)
        self._native = native

    @property
    def epoch(self) -> int:
        """Like Backlog.epoch, for the listed versions. Reading it begins the listing."""
        if self._native.get_epoch() == 0:
            self._fetch_page(self._pages)
        return self._native.get_epoch()
