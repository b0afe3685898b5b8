"""Runs recipe functions for the regeneration and the verification of versions."""

from __future__ import annotations

import contextlib
import logging
import threading
from collections.abc import Callable
from typing import TYPE_CHECKING, Any, TypeAlias

from rostrum._attributes import encode_attributes
from rostrum._exit import create_task_lock
from rostrum._payload import decode_payload, encode_payload
from rostrum.errors import CancelledError, InvalidArgumentError
from rostrum.objects import Lineage, Object, decode_info_fields, decode_json_object

if TYPE_CHECKING:
    from rostrum import _native

RecipeFunction: TypeAlias = Callable[[list[Object], dict[str, Any]], Any]

_logger = logging.getLogger(__name__)


def encode_lineage(lineage: Lineage | None) -> _native.PutLineage | None:
    if lineage is None:
        return None
    try:
        inputs = [(name, version) for name, version in lineage.inputs]
    except (AttributeError, TypeError, ValueError) as error:
        raise InvalidArgumentError(
            f"lineage is {lineage!r:.200}; it must be a Lineage with (name, version) inputs"
        ) from error
    if not isinstance(lineage.single_replica, bool):
        raise InvalidArgumentError(
            f"single_replica is {lineage.single_replica!r:.200}; it must be True or False"
        )
    parameters = encode_attributes(lineage.parameters, "parameters")
    return lineage.recipe, inputs, parameters, lineage.single_replica


def start_recipe_thread(
    client: _native.Client, recipe: str, function: RecipeFunction, timeout: float | None
) -> None:
    if not callable(function):
        raise InvalidArgumentError(f"function is {function!r:.200}; it must be callable")
    worker = client.start_worker(recipe, timeout)

    functions = [function]

    def run_tasks() -> None:
        with contextlib.suppress(CancelledError):  # The client is closed.
            while True:
                task = worker.take_task()
                with task_lock:
                    _run_task(worker, recipe, functions[0], *task)
                    del task  # It pins the inputs.
        with task_lock:
            functions.clear()  # This can be the last reference to a model.

    thread = threading.Thread(target=run_tasks, name=f"rostrum-recipe-{recipe}", daemon=True)
    task_lock = create_task_lock(thread)
    thread.start()


def _describe_error(error: BaseException) -> str:
    try:
        return ascii(error)
    except Exception:
        return ascii(type(error))


def _run_task(
    worker: _native.RecipeWorker,
    recipe: str,
    function: RecipeFunction,
    inputs: list[tuple[_native.Info, _native.Payload]],
    parameters: str,
) -> None:
    try:
        objects = [Object(*decode_info_fields(info), decode_payload(data)) for info, data in inputs]
        worker.submit_output(encode_payload(function(objects, decode_json_object(parameters))))
    except BaseException as error:  # Also asyncio.CancelledError, or the panic of an extension.
        _logger.exception("recipe %r failed", recipe)
        worker.report_failure(_describe_error(error))
