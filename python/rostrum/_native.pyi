import builtins
from collections.abc import Iterable
from typing import Any, TypeAlias

from rostrum._payload import EncodedPayload
from rostrum.objects import VersionInfo

_Timeout: TypeAlias = float | None
# (recipe, [(name, version)], parameters)
Lineage: TypeAlias = tuple[str, list[tuple[str, int]], str]
# A Lineage, and single_replica.
PutLineage: TypeAlias = tuple[str, list[tuple[str, int]], str, bool]
# (source, origin, number)
_Sequence: TypeAlias = tuple[int, int, int]
# (step, attributes, sequence, lineage, run)
PutOptions: TypeAlias = tuple[
    int | None, str, int | _Sequence | None, PutLineage | None, int | None
]
# (version, step, newer_than)
_Selector: TypeAlias = tuple[int | None, int | None, int | None]
# (name, version, step, size, checksum, attributes, [(node, rack)], lineage, relies_on_lineage, run,
# timings)
Info: TypeAlias = tuple[
    str,
    int,
    int | None,
    int,
    int,
    str,
    list[tuple[str, str]],
    Lineage | None,
    bool,
    int,
    tuple[float, ...] | None,
]
# (name, dtype, shape, is_column_major, buffer)
Array: TypeAlias = tuple[str, str, list[int], bool, Buffer]
Payload: TypeAlias = Buffer | Array | list[Array]
# (kind, name, version, last_version, object, step, sequence, epoch, pattern)
Event: TypeAlias = tuple[
    int, str, int, int, tuple[Info, Payload] | None, int | None, _Sequence | None, int, str, int
]
_Ranges: TypeAlias = list[tuple[str, range]]
# The fields of a Backlog.
_Backlog: TypeAlias = tuple[_Ranges, bool, int, int, _Ranges, _Ranges]

version: str

class Buffer:
    def __buffer__(self, flags: int, /) -> memoryview: ...

class PutFuture:
    def is_done(self) -> bool: ...
    def wait(self, timeout: _Timeout, /) -> Info: ...

class AckFuture:
    def is_done(self) -> bool: ...
    def wait(self, timeout: _Timeout, /) -> None: ...

class Writer:
    def get_buffer(self) -> Buffer: ...
    def commit(self, timeout: _Timeout, /) -> Info: ...
    def abort(self) -> None: ...

class NameIterator:
    def fetch_next(self, timeout: _Timeout, infos: list[Info], /) -> bool: ...

class VersionPage:
    def export(self) -> list[VersionInfo]: ...

class VersionIterator:
    def get_epoch(self) -> int: ...
    def fetch_page(self, timeout: _Timeout, pages: list[VersionPage], /) -> bool: ...

class Step:
    def describe(self) -> tuple[int, int, int, dict[str, int]]: ...
    def list_arrays(self, timeout: _Timeout, /) -> list[str]: ...
    def describe_array(self, array: str, timeout: _Timeout, /) -> tuple[str, list[int]]: ...
    def list_blocks(
        self, array: str, timeout: _Timeout, /
    ) -> list[tuple[str, list[int], list[int]]]: ...
    def read_many(self, requests: list[Any], timeout: _Timeout, /) -> list[Any]: ...
    def record_get(self, name: str, is_lost: bool, /) -> None: ...
    def ack(self, timeout: _Timeout, /) -> None: ...

class StepSubscription:
    def poll(self, steps: list[Step], timeout: _Timeout, /) -> bool: ...
    def has_ended(self) -> bool: ...
    def get_retired_count(self) -> int: ...
    def get_incomplete_count(self) -> int: ...
    def list_skipped_steps(self) -> list[tuple[int, str]]: ...
    def close(self) -> None: ...

class Subscription:
    def has_ended(self) -> bool: ...
    def poll(self, events: list[Event], timeout: _Timeout, /) -> bool: ...
    def ack(
        self,
        name: str,
        version: int,
        last_version: int,
        kind: int,
        epoch: int,
        timeout: _Timeout,
        /,
    ) -> None: ...
    def close(self) -> None: ...

class RecipeWorker:
    def take_task(self) -> tuple[list[tuple[Info, Payload]], str]: ...
    def submit_output(self, data: EncodedPayload, /) -> None: ...
    def report_failure(self, message: str, /) -> None: ...

# (name, version, epoch)
_SampleKey: TypeAlias = tuple[str, int, int]
# (samples_per_step, max_sample_count, shuffle)
_RoundShape: TypeAlias = tuple[int, int, bool]

class SampleQueue:
    def __init__(self, pattern: str, group: str, complete_steps: bool, seed: int, /) -> None: ...
    # Returns (has_stream_ended, has_pending_steps, incomplete_keys, epoch, deletion_epoch).
    def prepare_round(
        self, client: Client, shape: _RoundShape, timeout: float, /
    ) -> tuple[bool, bool, list[_SampleKey], int, int]: ...
    def take_round(self, shape: _RoundShape, /) -> list[_SampleKey]: ...
    def return_keys(self, keys: Iterable[_SampleKey], /) -> None: ...
    def mark_committed(self, keys: Iterable[_SampleKey], /) -> None: ...
    def invalidate_listing(self) -> None: ...

class Client:
    def start_worker(self, recipe: str, timeout: _Timeout, /) -> RecipeWorker: ...
    def close(self, timeout: _Timeout, /) -> None: ...
    def flush(self, timeout: _Timeout, /) -> None: ...
    def create_stream(
        self, stream: str, settings: dict[str, Any], timeout: _Timeout, /
    ) -> None: ...
    def update_stream(
        self,
        stream: str,
        settings: dict[str, Any],
        add_groups: Iterable[str],
        remove_groups: Iterable[str],
        force: bool,
        timeout: _Timeout,
        /,
    ) -> None: ...
    def get_stream(self, stream: str, timeout: _Timeout, /) -> dict[str, Any]: ...
    def reopen_stream(self, stream: str, timeout: _Timeout, /) -> None: ...
    def close_stream(self, stream: str, timeout: _Timeout, /) -> None: ...
    def delete_stream(self, stream: str, timeout: _Timeout, /) -> None: ...
    def put(
        self, name: str, data: EncodedPayload, options: PutOptions, timeout: _Timeout, /
    ) -> Info: ...
    def put_async(
        self, name: str, data: EncodedPayload, options: PutOptions, timeout: _Timeout, /
    ) -> PutFuture: ...
    def allocate(
        self,
        name: str,
        layout: tuple[str, int, Iterable[int]],
        options: PutOptions,
        timeout: _Timeout,
        /,
    ) -> Writer: ...
    def get(
        self,
        name: str,
        selector: _Selector,
        part: tuple[str | None, int | None, int | None, Any],
        wait: bool,
        copy: bool,
        out: EncodedPayload | None,
        epoch: int | None,
        timeout: _Timeout,
        /,
    ) -> tuple[Info, Payload]: ...  # With `out`, the payload is None.
    def stat(self, name: str, selector: _Selector, timeout: _Timeout, /) -> Info: ...
    def list(self, pattern: str, /) -> NameIterator: ...
    def subscribe(
        self,
        patterns: Iterable[str],
        group: str,
        start: str,
        copy: bool,
        complete_steps: bool,
        queue_options: tuple[int | None, float | None, int | None],
        timeout: _Timeout,
        /,
    ) -> Subscription: ...
    def ack(self, name: str, version: int, group: str, timeout: _Timeout, /) -> None: ...
    def ack_in_epoch(
        self, name: str, version: int, group: str, epoch: int, timeout: _Timeout, /
    ) -> None: ...
    def stop_workers(self, timeout: _Timeout, /) -> None: ...
    def get_space_id(self) -> int: ...
    def list_unacknowledged(self, pattern: str, group: str, timeout: _Timeout, /) -> _Backlog: ...
    def retire(self, name: str, version: int, timeout: _Timeout, /) -> None: ...
    def begin_run(
        self, stream: str, name_count: int, accept_loss: bool, timeout: _Timeout, /
    ) -> tuple[int, int | None, builtins.list[str]]: ...
    def get_run(self, stream: str, timeout: _Timeout, /) -> tuple[int, int | None, int, int]: ...
    def find_complete_step(
        self, pattern: str, name_count: int, timeout: _Timeout, /
    ) -> int | None: ...
    def retire_after_step(self, pattern: str, step: int, timeout: _Timeout, /) -> None: ...

def import_dlpack(data: Any, /) -> tuple[int, int, int, list[int], list[int], int, object]: ...
def finish_puts_at_exit() -> None: ...
def recreate_client(space: bytes, node: str, shared_memory: bool, space_id: int, /) -> Client: ...
def connect(space: bytes, node: str, shared_memory: bool, timeout: _Timeout, /) -> Client: ...
def get_many(
    client: Client,
    keys: Iterable[Any],
    copy: bool,
    return_errors: bool,
    epoch: int | None,
    extends_timeout: bool,
    timeout: _Timeout,
    /,
) -> list[Any]: ...
def get_step(
    client: Client,
    stream: str,
    step: int | None,
    wait: bool,
    name_count: int | None,
    timeout: _Timeout,
    /,
) -> Step: ...
def subscribe_steps(
    client: Client,
    stream: str,
    group: str | None,
    reader: tuple[int, int] | None,
    name_count: int | None,
    timeout: _Timeout,
    /,
) -> StepSubscription: ...
def list_versions(client: Client, pattern: str, /) -> VersionIterator: ...
def retire_all(client: Client, pattern: str, timeout: _Timeout, /) -> int: ...

AckFields: TypeAlias = tuple[str, int, int, int, int, str, int]

def ack_many(client: Client, events: list[AckFields], timeout: _Timeout, /) -> None: ...
def ack_ranges(
    client: Client,
    ranges: list[tuple[str, int, int]],
    group: str,
    epoch: int,
    is_consumed: bool | None,
    timeout: _Timeout,
    /,
) -> None: ...
def ack_async(subscription: Subscription, event: AckFields, timeout: _Timeout, /) -> AckFuture: ...
def report_undecodable(
    subscription: Subscription, event: AckFields, delivery_count: int, timeout: _Timeout, /
) -> None: ...
def nack(
    subscription: Subscription, event: AckFields, delivery_count: int, timeout: _Timeout, /
) -> None: ...
