"""Finishes the clients' background work when the process exits normally."""

from __future__ import annotations

import atexit
import functools
import os
import sys
import threading
import weakref
from typing import TYPE_CHECKING

from rostrum import _native

if TYPE_CHECKING:
    from rostrum.client import Client

_recipe_clients: weakref.WeakSet[Client] = weakref.WeakSet()


@atexit.register
def _close_recipe_clients() -> None:
    for client in tuple(_recipe_clients):
        client._native.close(None)


def close_at_exit(client: Client) -> None:
    """Close a client that serves a recipe while the interpreter can still run it."""
    _recipe_clients.add(client)
    finish_puts_at_exit()


def finish_puts_at_exit() -> None:
    """Cover a multiprocessing child, whose os._exit skips the library's own exit handler."""
    multiprocessing = sys.modules.get("multiprocessing")
    if multiprocessing is not None and multiprocessing.parent_process() is not None:
        _register_child_finalizer(os.getpid())


@functools.cache
def _register_child_finalizer(_process_id: int) -> None:
    from multiprocessing.util import Finalize, is_exiting

    finalizer = Finalize(None, _finalize_child, exitpriority=-sys.maxsize)
    if is_exiting():
        finalizer()


def _finalize_child() -> None:
    # Depending on the Python version, finalizers run before or after the child joins its threads,
    # which may still start puts. It marks its main thread as stopped when it begins to join them.
    if (
        threading.current_thread() is threading.main_thread()
        and not threading.main_thread().is_alive()
    ):
        _finish_after_other_threads()
    else:
        threading.Thread(
            target=_finish_after_other_threads, name="rostrum-exit", daemon=False
        ).start()


def _finish_after_other_threads() -> None:
    excluded = threading.current_thread(), threading.main_thread()
    while threads := [
        thread
        for thread in threading.enumerate()
        if thread not in excluded and not thread.daemon and thread.is_alive()
    ]:
        threads[0].join()
    _native.finish_puts_at_exit()
    _close_recipe_clients()
