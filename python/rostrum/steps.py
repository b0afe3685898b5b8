"""Complete steps of a stream, and the global arrays that their versions form."""

from __future__ import annotations

import dataclasses
import functools
from collections.abc import Iterable, Iterator, Mapping
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from rostrum._fill_value import encode_fill_value
from rostrum._output_staging import open_output
from rostrum._payload import decode_dtype, decode_payload
from rostrum.errors import InvalidArgumentError, LostError, NotFoundError
from rostrum.objects import DEFAULT_TIMEOUT, Object

if TYPE_CHECKING:
    from rostrum import _native
    from rostrum.client import Client


@dataclasses.dataclass(slots=True, frozen=True)
class GlobalArray:
    """The arrays of one name in all versions of a step."""

    shape: tuple[int, ...]
    dtype: np.dtype[Any]


@dataclasses.dataclass(slots=True, frozen=True)
class BlockInfo:
    """The box of a global array that the version of `name` supplies, without its ghost cells."""

    name: str
    start: tuple[int, ...]
    shape: tuple[int, ...]


class _GlobalArrays(Mapping[str, GlobalArray]):
    """An array whose blocks conflict raises an error only when it is accessed."""

    def __init__(self, native: _native.Step) -> None:
        self._native = native

    def __getitem__(self, array: str) -> GlobalArray:
        if array not in self:
            raise KeyError(array)
        return _describe_array(self._native, array, DEFAULT_TIMEOUT)

    @functools.cached_property
    def _names(self) -> dict[str, None]:
        return dict.fromkeys(self._native.list_arrays(DEFAULT_TIMEOUT))

    def __contains__(self, array: object) -> bool:
        return isinstance(array, str) and array in self._names

    def __iter__(self) -> Iterator[str]:
        return iter(self._names)

    def __len__(self) -> int:
        return len(self._names)

    def __repr__(self) -> str:
        return repr(dict(self))


def _describe_array(native: _native.Step, array: str, timeout: float | None) -> GlobalArray:
    dtype_text, shape = native.describe_array(array, timeout)
    return GlobalArray(tuple(shape), decode_dtype(array, dtype_text))


class Step:
    """One version of each name of a complete step, all of one run.

    `names` is in natural order, in which "a/2" precedes "a/10". `arrays` maps the name of each
    global array to its shape and dtype. A Step does not keep its versions from retiring.
    """

    def __init__(self, native: _native.Step, client: Client, stream: str) -> None:
        self._native = native
        self._client = client
        self.stream = stream
        self.step, self.run, self._epoch, self._versions = native.describe()
        self.names = list(self._versions)
        self.arrays: Mapping[str, GlobalArray] = _GlobalArrays(native)

    def __repr__(self) -> str:
        return f"Step(stream={self.stream!r}, step={self.step}, run={self.run})"

    def blocks(self, array: str = "", timeout: float | None = DEFAULT_TIMEOUT) -> list[BlockInfo]:
        """Return the parts of a global array, in the order of `names`.

        Raises InvalidArgumentError if the array is absent or its blocks conflict, and LostError if
        any version of the step is lost.
        """
        blocks = self._native.list_blocks(array, timeout)
        return [BlockInfo(name, tuple(start), tuple(shape)) for name, start, shape in blocks]

    def read(
        self,
        array: str = "",
        selection: Any = None,
        out: Any = None,
        timeout: float | None = DEFAULT_TIMEOUT,
        *,
        fill_value: Any = None,
    ) -> NDArray[Any]:
        """Return the elements of a global array that `selection`, such as np.s_[4, 2:8], selects.

        Only those move. Elements that no block covers are an error, or become `fill_value`. The
        array "" is formed by versions that are one array.

        Raises LostError or RetiredError for a version that the selection needs, also with
        `fill_value`, and InvalidArgumentError if the array is absent or its blocks conflict.
        """
        if out is None:
            return self.read_many([(array, selection)], timeout, fill_value=fill_value)[0]
        fill_bytes = self._encode_fill_value(array, fill_value, timeout)
        with open_output(out) as output:
            self._native.read_many([(array, selection, output.memory, fill_bytes)], timeout)
        result: NDArray[Any] = output.data
        return result

    def read_many(
        self,
        reads: Iterable[str | tuple[str, Any]],
        timeout: float | None = DEFAULT_TIMEOUT,
        *,
        fill_value: Any = None,
    ) -> list[NDArray[Any]]:
        """Like `read` for each (array, selection) or array, with few requests to each holder."""
        if isinstance(reads, str) or not isinstance(reads, Iterable):
            raise InvalidArgumentError(f"reads is {reads!r:.200}; it must be a list")
        requests = []
        for read in reads:
            if not isinstance(read, str) and not (
                isinstance(read, tuple | list) and len(read) == 2
            ):
                raise InvalidArgumentError(
                    f"reads has {read!r:.200}; each must be an array or an (array, selection)"
                )
            array, selection = (read, None) if isinstance(read, str) else read
            fill_bytes = self._encode_fill_value(array, fill_value, timeout)
            requests.append((array, selection, None, fill_bytes))
        return [decode_payload(payload) for payload in self._native.read_many(requests, timeout)]

    def get(self, name: str, **options: Any) -> Object:
        """Return this step's version of `name`. `options` are those of `Client.get`.

        Raises the errors of `Client.get`, and NotFoundError if the step lacks `name`.
        """
        if name not in self._versions:
            raise NotFoundError(f"step {self.step} of stream {self.stream!r} has no name {name!r}")
        try:
            result = self._client.get(name, self._versions[name], epoch=self._epoch, **options)
        except LostError:
            self._native.record_get(name, True)
            raise
        self._native.record_get(name, False)
        return result

    def ack(self, timeout: float | None = DEFAULT_TIMEOUT) -> None:
        """Acknowledge every version for the group, or as this reader. Does nothing without one.

        Raises NotFoundError if the stream has been deleted, and FencedError if a later subscription
        has replaced this reader.
        """
        self._native.ack(timeout)

    def _encode_fill_value(self, array: str, value: Any, timeout: float | None) -> bytes | None:
        if value is None:
            return None
        try:
            dtype = _describe_array(self._native, array, timeout).dtype
        except LostError:
            return None  # A gap then raises that error, so nothing is filled.
        return encode_fill_value(value, dtype)


class StepSubscription:
    """An iterator over complete steps, from `Client.subscribe_steps`.

    Iteration ends after `close`, and when the stream is deleted, or closed and fully delivered.
    """

    def __init__(self, native: _native.StepSubscription, client: Client, stream: str) -> None:
        self._native = native
        self._client = client
        self._stream = stream
        self._received_steps: list[_native.Step] = []

    @property
    def ended(self) -> bool:
        """Whether no further step can arrive."""
        return self._native.has_ended() and not self._received_steps

    @property
    def retired_count(self) -> int:
        """The number of complete steps that were skipped, because versions of them had retired."""
        return self._native.get_retired_count()

    @property
    def incomplete_count(self) -> int:
        """The number of a run's steps that were skipped, because they never complete."""
        return self._native.get_incomplete_count()

    @property
    def skipped_steps(self) -> list[tuple[int, str]]:
        """The last 4,096 skipped steps, each with the reason "retired" or "incomplete"."""
        return self._native.list_skipped_steps()

    def poll(self, timeout: float | None = DEFAULT_TIMEOUT) -> Step | None:
        """Return the next step, or None after `timeout` seconds or at the end."""
        received = self._received_steps
        # A step leaves `received` after the last point at which a signal handler can raise.
        while received or self._native.poll(received, timeout):
            for native in received[:1]:
                step = Step(native, self._client, self._stream)
                if received and received[0] is native:  # Unless another thread has taken it.
                    del received[0]
                    return step
        return None

    def close(self) -> None:
        """Leave the group, whose other members receive the steps that are not acknowledged."""
        self._native.close()
        self._received_steps.clear()

    def __iter__(self) -> StepSubscription:
        return self

    def __next__(self) -> Step:
        step = self.poll(None)
        if step is None:
            raise StopIteration
        return step

    def __enter__(self) -> StepSubscription:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
