"""The connection to a space."""

from __future__ import annotations

import builtins
import os
import time
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, Literal

import numpy as np
from numpy.typing import DTypeLike

from rostrum import _exit, _native
from rostrum._attributes import encode_attributes
from rostrum._output_staging import open_output
from rostrum._payload import (
    decode_payload,
    encode_dtype,
    encode_payload,
)
from rostrum._version_listing import NameListing, VersionListing
from rostrum.errors import InvalidArgumentError
from rostrum.objects import (
    DEFAULT_TIMEOUT,
    Backlog,
    EventSequence,
    Lineage,
    Object,
    Run,
    RunStatus,
    StreamInfo,
    VersionInfo,
    decode_info,
    decode_info_fields,
)
from rostrum.pending_puts import PutFuture, Writer
from rostrum.recipes import RecipeFunction, encode_lineage, start_recipe_thread
from rostrum.steps import Step, StepSubscription
from rostrum.subscription import Event, Subscription, encode_acks, encode_ranges


def connect(
    space: str | os.PathLike[str] | None = None,
    node: str | None = None,
    timeout: float | None = DEFAULT_TIMEOUT,
    *,
    shared_memory: bool = True,
) -> Client:
    """Connect to the space in the directory `space` (default: $ROSTRUM_SPACE).

    Waits for a space or node that is still starting. `node` selects one of several nodes on this
    host. With `shared_memory=False` the client uses TCP, as it does on a host without a node.

    Raises UnavailableError if no node has answered after `timeout` seconds, and
    PermissionDeniedError if the token is unreadable or wrong.
    """
    path = os.fsencode(space or os.environ.get("ROSTRUM_SPACE", ""))
    # An unpickled client can have another working directory and environment.
    options = _make_absolute_path(path), "" if node is None else node, bool(shared_memory)
    return Client(_native.connect(*options, timeout), options)


def _make_absolute_path(path: bytes) -> bytes:
    try:
        return path if not path or os.path.isabs(path) else os.path.join(os.getcwdb(), path)
    except OSError as error:
        raise InvalidArgumentError(
            f"space is {os.fsdecode(path)!r}, relative to an unusable working directory: {error}"
        ) from error


def _recreate_client(options: tuple[bytes, str, bool], space_id: int) -> Client:
    return Client(_native.recreate_client(*options, space_id), options)


class Client:
    """A connection from `connect`. It is safe across threads, fork and pickling.

    Every `timeout` is in seconds, and None waits without a limit. Blocking calls release the GIL
    and honour Ctrl-C.

    Each method names its own errors. Any of them can also raise InvalidArgumentError for a
    malformed argument, CancelledError after `close`, LostError if a directory shard is lost, and
    UnavailableError at its timeout. After that error a put has not committed; any other change may
    still take effect, and is safe to repeat.
    """

    def __init__(self, native: _native.Client, connect_options: tuple[bytes, str, bool]) -> None:
        self._native = native
        self._connect_options = connect_options

    def __reduce__(self) -> tuple[Any, ...]:
        return _recreate_client, (self._connect_options, self._native.get_space_id())

    def __enter__(self) -> Client:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        if exception_type is None:
            self.close()
        else:
            self._native.close(None)  # Prints a put's failure instead of replacing the exception.

    def flush(self, timeout: float | None = None) -> None:
        """Wait for asynchronous puts and acks, and raise the earliest failure not raised yet.

        AlreadyExistsError comes after all other failures, and once for all repeated puts.
        Raises OutcomeUnknownError if one is still running after `timeout` seconds.
        """
        self._native.flush(timeout)

    def close(self, timeout: float | None = None) -> None:
        """Call `flush`, and disconnect even if that raises. Views of objects stay valid."""
        deadline = None if timeout is None else time.monotonic() + timeout
        try:
            self.flush(timeout)
        except KeyboardInterrupt:
            deadline = 0
            raise
        finally:
            self._native.close(None if deadline is None else max(deadline - time.monotonic(), 0))

    def create_stream(
        self,
        stream: str,
        until_consumed: Iterable[str] | None = None,
        keep_last: int | None = None,
        min_age: float | None = None,
        tolerated_failures: int | None = None,
        durability: Literal["memory", "disk"] = "memory",
        max_bytes: int | None = None,
        timeout: float | None = DEFAULT_TIMEOUT,
        *,
        keep_steps: int | None = None,
    ) -> None:
        """Declare a stream. Raises AlreadyExistsError unless it has or began with these settings.

        A version retires once every declared condition allows it: the groups in `until_consumed`
        have acknowledged it, it is not among its name's newest `keep_last`, `keep_steps` newer
        steps are complete, and it is older than `min_age` seconds. With no condition, the stream
        keeps everything. A put that would take the live versions beyond `max_bytes` waits, and
        raises BackpressureError at its timeout.
        """
        settings = {
            "until_consumed": until_consumed,
            "keep_last": keep_last,
            "min_age": min_age,
            "tolerated_failures": tolerated_failures,
            "durability": durability,
            "max_bytes": max_bytes,
            "keep_steps": keep_steps,
        }
        self._native.create_stream(stream, settings, timeout)

    def get_stream(self, stream: str, timeout: float | None = DEFAULT_TIMEOUT) -> StreamInfo:
        """Return the settings. Raises NotFoundError unless the stream was created or put to."""
        return StreamInfo(stream, **self._native.get_stream(stream, timeout))

    def update_stream(
        self,
        stream: str,
        *,
        add_groups: Iterable[str] = (),
        remove_groups: Iterable[str] = (),
        force: bool = False,
        timeout: float | None = DEFAULT_TIMEOUT,
        **settings: Any,
    ) -> None:
        """Change the given settings of `create_stream`. None removes a retention condition.

        `until_consumed` replaces the groups; `add_groups` and `remove_groups` keep the others.
        Without `force`, raises InvalidArgumentError if removing a group or a condition, or adding a
        first condition, would let a retained version retire that otherwise would not.

        Raises NotFoundError if the stream has not been created.
        """
        self._native.update_stream(
            stream, settings, add_groups, remove_groups, bool(force), timeout
        )

    def close_stream(self, stream: str, timeout: float | None = DEFAULT_TIMEOUT) -> None:
        """Refuse further puts. The stream's subscriptions end after its last version.

        Like `delete_stream` and `retire_after_step`, it first waits for this client's asynchronous
        puts to the stream.

        Raises NotFoundError unless the stream was created or put to.
        """
        self._native.close_stream(stream, timeout)

    def reopen_stream(self, stream: str, timeout: float | None = DEFAULT_TIMEOUT) -> None:
        """Accept puts to a closed stream again. A subscription that has ended stays ended.

        Raises NotFoundError unless the stream was created or put to.
        """
        self._native.reopen_stream(stream, timeout)

    def delete_stream(self, stream: str, timeout: float | None = DEFAULT_TIMEOUT) -> None:
        """Remove the stream's versions, names and settings. Succeeds if it does not exist."""
        self._native.delete_stream(stream, timeout)

    def put(
        self,
        name: str,
        data: Any,
        step: int | None = None,
        attrs: Mapping[str, Any] | None = None,
        sequence: int | EventSequence | None = None,
        lineage: Lineage | None = None,
        timeout: float | None = DEFAULT_TIMEOUT,
        *,
        run: int | None = None,
    ) -> VersionInfo:
        """Publish the next version of `name`, and return once it is protected and committed.

        `data` is bytes, an array or CPU tensor with any strides, a number, or a dict of those.
        `attrs` is stored as JSON. If `sequence` has already committed for `name`, the put commits
        nothing and raises AlreadyExistsError. It is an input's `event.sequence`, or an integer that
        increases with each put. `run` defaults to the one in $ROSTRUM_RUN, and the put raises
        FencedError unless it is the stream's current run.

        Raises BackpressureError if there is no capacity before the timeout, StaleSequenceError if
        `sequence` is too old or out of order, and InvalidArgumentError if the stream is closed.
        None of these commits. After OutcomeUnknownError the version is whole or absent: repeat the
        put with the same `sequence`.
        """
        options = step, encode_attributes(attrs), sequence, encode_lineage(lineage), run
        return decode_info(self._native.put(name, encode_payload(data), options, timeout))

    def put_async(
        self,
        name: str,
        data: Any,
        step: int | None = None,
        attrs: Mapping[str, Any] | None = None,
        sequence: int | EventSequence | None = None,
        lineage: Lineage | None = None,
        timeout: float | None = DEFAULT_TIMEOUT,
        *,
        run: int | None = None,
    ) -> PutFuture:
        """Start a `put`, and return once `data` is reusable. `timeout` bounds the whole put.

        Either this call or the future raises the errors of `put`. The version is saved only once
        the future or `flush` has succeeded.
        """
        _exit.finish_puts_at_exit()
        options = step, encode_attributes(attrs), sequence, encode_lineage(lineage), run
        return PutFuture(self._native.put_async(name, encode_payload(data), options, timeout))

    def allocate(
        self,
        name: str,
        shape: int | Iterable[int],
        dtype: DTypeLike,
        step: int | None = None,
        attrs: Mapping[str, Any] | None = None,
        sequence: int | EventSequence | None = None,
        lineage: Lineage | None = None,
        timeout: float | None = DEFAULT_TIMEOUT,
        *,
        run: int | None = None,
    ) -> Writer:
        """Reserve an array that the caller fills in shared memory, which avoids a copy.

        Raises BackpressureError as `put` does. The commit raises the other errors of `put`.
        """
        item_type = np.dtype(dtype)
        lengths = (*(shape if isinstance(shape, Iterable) else [shape]), *item_type.shape)
        layout = encode_dtype(item_type.base), item_type.base.itemsize, lengths
        options = step, encode_attributes(attrs), sequence, encode_lineage(lineage), run
        writer = self._native.allocate(name, layout, options, timeout)
        data = np.ndarray(lengths, item_type.base, memoryview(writer.get_buffer()))
        return Writer(writer, data, timeout)

    def get(
        self,
        name: str,
        version: int | None = None,
        step: int | None = None,
        newer_than: int | None = None,
        wait: bool = False,
        copy: bool = True,
        out: Any = None,
        timeout: float | None = DEFAULT_TIMEOUT,
        *,
        array: str | None = None,
        offset: int | None = None,
        length: int | None = None,
        selection: Any = None,
        epoch: int | None = None,
    ) -> Object:
        """Return one whole, verified version of `name`, by default the latest.

        `step` selects the highest version with that step, and `newer_than` the latest if it is
        higher. A version that is not published raises NotFoundError, or is awaited with `wait`.

        With `copy=False`, the data is a read-only view of shared memory, which stays valid and
        occupies the node's RAM for as long as it is referenced. `out` receives the data instead; it
        must be writable and have the object's layout.

        `array` reads one of the named arrays, and `offset` and `length` a range of a bytes object.
        `selection`, such as np.s_[4, 2:8], reads those elements of `array` or of a single array.
        That part is verified, and the rest does not move. See Backlog for `epoch`.

        Raises RetiredError if the version has retired, and LostError if all its holders have
        failed. After an error, the contents of `out` are unspecified.
        """
        part = array, offset, length, selection
        request = name, (version, step, newer_than), part, bool(wait), bool(copy)
        if out is None:
            info, payload = self._native.get(*request, None, epoch, timeout)
            return Object(*decode_info_fields(info), decode_payload(payload))
        with open_output(out) as output:
            info, _ = self._native.get(*request, output.memory, epoch, timeout)
        return Object(*decode_info_fields(info), output.data)

    def get_many(
        self,
        keys: Iterable[str | tuple[str, int | None] | VersionInfo],
        copy: bool = True,
        timeout: float | None = DEFAULT_TIMEOUT,
        *,
        return_errors: bool = False,
        epoch: int | None = None,
        extend_timeout: bool = False,
    ) -> builtins.list[Any]:
        """Return the Object of each key, in order, with few requests to each shard and holder.

        A key is a name, for its latest version, a (name, version) pair or a VersionInfo. The error
        of the first failed key is raised; with `return_errors`, each takes its key's position.
        With `extend_timeout`, `timeout` bounds each wait instead of the call.
        """
        options = bool(copy), bool(return_errors), epoch, bool(extend_timeout)
        return _native.get_many(self._native, keys, *options, timeout)

    def stat(
        self,
        name: str,
        version: int | None = None,
        step: int | None = None,
        timeout: float | None = DEFAULT_TIMEOUT,
    ) -> VersionInfo:
        """Describe a version without moving its data.

        Raises NotFoundError, RetiredError or LostError as `get` does.
        """
        return decode_info(self._native.stat(name, (version, step, None), timeout))

    def list(
        self, pattern: str = "*", timeout: float | None = DEFAULT_TIMEOUT
    ) -> Iterator[VersionInfo]:
        """Iterate lazily, in name order, over the latest version of each matching name."""
        return NameListing(self._native.list(pattern), timeout)

    def list_versions(
        self, pattern: str = "*", timeout: float | None = DEFAULT_TIMEOUT
    ) -> VersionListing:
        """Iterate lazily, by name and number, over the retained versions, lost ones included."""
        return VersionListing(_native.list_versions(self._native, pattern), timeout)

    def subscribe(
        self,
        patterns: str | Iterable[str],
        group: str | None = None,
        start: Literal["earliest", "latest"] = "earliest",
        copy: bool = True,
        timeout: float | None = DEFAULT_TIMEOUT,
        *,
        complete_steps: bool = False,
        max_in_flight: int | None = None,
        ack_timeout: float | None = None,
        max_deliveries: int | None = None,
    ) -> Subscription:
        """Receive each matching name's versions in order.

        The members of a `group` share the names, and resume after the group's acknowledgements.
        With `complete_steps`, a version arrives only once its step is complete.

        A member holds at most `max_in_flight` unacknowledged events. One that it holds for
        `ack_timeout` seconds is delivered again, and parked after `max_deliveries`.
        """
        group = "" if group is None else group
        queue_options = max_in_flight, ack_timeout, max_deliveries
        return Subscription(
            self._native.subscribe(
                patterns, group, start, bool(copy), bool(complete_steps), queue_options, timeout
            ),
            group,
            self._native.get_space_id(),
        )

    def ack(
        self,
        name: str,
        version: int,
        group: str,
        timeout: float | None = DEFAULT_TIMEOUT,
        *,
        epoch: int | None = None,
    ) -> None:
        """Commit the acknowledgement of one version by `group`. Idempotent.

        Raises NotFoundError if the version has not been published, or if the stream was deleted
        after the `epoch` of a Backlog.
        """
        if epoch is None:
            self._native.ack(name, version, group, timeout)
        else:
            self._native.ack_in_epoch(name, version, group, epoch, timeout)

    def ack_many(self, events: Iterable[Event], timeout: float | None = DEFAULT_TIMEOUT) -> None:
        """Call `Event.ack` for all `events`, with one request for each shard.

        One that fails does not affect the others. Raises the first failure.
        """
        _native.ack_many(self._native, encode_acks(events), timeout)

    def ack_ranges(
        self,
        ranges: Iterable[tuple[str, int | range]],
        group: str,
        epoch: int,
        timeout: float | None = DEFAULT_TIMEOUT,
    ) -> None:
        """Like `ack_many`, for the `ranges` and `epoch` of a Backlog. Lost versions are skipped."""
        _native.ack_ranges(self._native, encode_ranges(ranges), group, epoch, None, timeout)

    def list_unacknowledged(
        self, pattern: str, group: str, timeout: float | None = DEFAULT_TIMEOUT
    ) -> Backlog:
        """Return what remains for `group` to pull, lost versions included."""
        return Backlog(*self._native.list_unacknowledged(pattern, group, timeout))

    def retire(self, name: str, version: int, timeout: float | None = DEFAULT_TIMEOUT) -> None:
        """Retire one version, whatever the stream's retention. Idempotent.

        Raises NotFoundError if the version has not been published.
        """
        self._native.retire(name, version, timeout)

    def retire_all(self, pattern: str, timeout: float | None = DEFAULT_TIMEOUT) -> int:
        """Retire every matching version that committed before the call, and return their count.

        After an error, some may have retired. After a failover, the count can be too low.
        """
        return _native.retire_all(self._native, pattern, timeout)

    def begin_run(
        self,
        stream: str,
        name_count: int,
        timeout: float | None = DEFAULT_TIMEOUT,
        *,
        accept_loss: bool = False,
    ) -> Run:
        """Fence the stream's earlier runs, and roll it back to its newest complete, readable step.

        One process calls it at each start of the stage. A step of the new run is complete when
        `name_count` names have it. If steps were complete but none is readable, it raises LostError
        or RetiredError, and retires nothing. It also raises LostError if a newer step is lost while
        its holders may still have it. `accept_loss` skips and retires that step instead.
        """
        return Run(*self._native.begin_run(stream, name_count, accept_loss, timeout))

    def get_run(self, stream: str, timeout: float | None = DEFAULT_TIMEOUT) -> RunStatus:
        """Return the stream's current run, whose id is 0 if it has had none."""
        return RunStatus(*self._native.get_run(stream, timeout))

    def find_complete_step(
        self, pattern: str, name_count: int, timeout: float | None = DEFAULT_TIMEOUT
    ) -> int | None:
        """Return the newest step that is readable for `name_count` matching names, or None.

        Raises LostError instead of returning None if only lost versions prevent that, and if a
        newer step is lost while its holders may still have it.
        """
        return self._native.find_complete_step(pattern, name_count, timeout)

    def retire_after_step(
        self, pattern: str, step: int, timeout: float | None = DEFAULT_TIMEOUT
    ) -> None:
        """Retire every matching version with a higher step, so that no step mixes two runs.

        Subscribers receive a "rollback" event. Unlike `begin_run`, it fences no producer.
        """
        self._native.retire_after_step(pattern, step, timeout)

    def get_step(
        self,
        stream: str,
        step: int | None = None,
        wait: bool = False,
        timeout: float | None = DEFAULT_TIMEOUT,
        *,
        name_count: int | None = None,
    ) -> Step:
        """Return a complete step of `stream`, by default the newest.

        A stream that has had no run needs `name_count`. A step that is not complete raises
        NotFoundError, or is awaited with `wait`. One with a retired version raises RetiredError.
        """
        native = _native.get_step(self._native, stream, step, bool(wait), name_count, timeout)
        return Step(native, self, stream)

    def subscribe_steps(
        self,
        stream: str,
        group: str | None = None,
        timeout: float | None = DEFAULT_TIMEOUT,
        *,
        reader: tuple[int, int] | None = None,
        name_count: int | None = None,
    ) -> StepSubscription:
        """Receive the complete steps of `stream` in order. The members of a `group` share them.

        With `reader=(rank, size)`, every reader receives every step, which is consumed once all
        have acknowledged it. A stream that has had no run needs `name_count`.
        """
        native = _native.subscribe_steps(self._native, stream, group, reader, name_count, timeout)
        return StepSubscription(native, self, stream)

    def register_recipe(
        self, recipe: str, function: RecipeFunction, timeout: float | None = DEFAULT_TIMEOUT
    ) -> None:
        """Serve `function(inputs, parameters) -> data` as `recipe` on a background thread.

        `inputs` is a list of objects. The function must be deterministic. `close` waits until no
        version relies on this worker.
        """
        start_recipe_thread(self._native, recipe, function, timeout)
        _exit.close_at_exit(self)
