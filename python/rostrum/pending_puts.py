"""Puts that have started and are not yet acknowledged."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any

from rostrum.objects import VersionInfo, decode_info

if TYPE_CHECKING:
    from numpy.typing import NDArray

    from rostrum import _native


class PutFuture:
    """The pending acknowledgement of `Client.put_async`. Dropping it does not cancel the put."""

    def __init__(self, native: _native.PutFuture) -> None:
        self._native = native

    def done(self) -> bool:
        """Return whether the put has succeeded or failed."""
        return self._native.is_done()

    def result(self, timeout: float | None = None) -> VersionInfo:
        """Wait for the acknowledgement, or raise the put's error.

        Raises OutcomeUnknownError if the put is still running after `timeout` seconds. It can be
        called again.
        """
        return decode_info(self._native.wait(timeout))


class Writer:
    """An array in shared memory, from `Client.allocate`. Its initial contents are unspecified.

    A `with` block commits it at its end, or aborts it after an exception. `info` is the committed
    version. Stores to `data` after the commit do not change the object.
    """

    def __init__(self, native: _native.Writer, data: NDArray[Any], timeout: float | None) -> None:
        self._native = native
        self._data = data
        self._timeout = timeout
        self._is_open = True
        self.info: VersionInfo | None = None

    @property
    def data(self) -> NDArray[Any]:
        """The array to fill in place, as in `writer.data[:] = values`."""
        return self._data

    @data.setter
    def data(self, value: NDArray[Any]) -> None:
        # Rebinding the attribute would commit uninitialized memory. `data += 1` also assigns it.
        if value is not self._data:
            self._data[...] = value

    def commit(self) -> VersionInfo:
        """Publish the array, within the `timeout` that was passed to `allocate`.

        Raises the errors of `Client.put`, and InvalidArgumentError after `commit` or `abort`.
        """
        self._is_open = False
        self.info = decode_info(self._native.commit(self._timeout))
        return self.info

    def abort(self) -> None:
        """Release the memory without publishing."""
        self._is_open = False
        self._native.abort()

    def __enter__(self) -> Writer:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        if exception_type is not None:
            self.abort()
        elif self._is_open:
            self.commit()
