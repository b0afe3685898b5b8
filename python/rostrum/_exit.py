"""Finishes the clients' background work when the process exits normally."""

from __future__ import annotations

import atexit
import contextlib
import functools
import importlib
import inspect
import os
import sys
import threading
import time
import weakref
from typing import TYPE_CHECKING, Any

from rostrum import _native

if TYPE_CHECKING:
    from rostrum.client import Client

_EXIT_THREAD_NAME = "rostrum-exit"
_POLL_INTERVAL = 0.05
_TASK_TIMEOUT = 60.0

_recipe_clients: weakref.WeakSet[Client] = weakref.WeakSet()
_task_locks: weakref.WeakKeyDictionary[threading.Thread, threading.Lock] = (
    weakref.WeakKeyDictionary()
)


@atexit.register  # It runs after the hook below.
def _wait_for_tasks() -> None:
    """Finalization unwinds a daemon thread at the GIL, which aborts in C++ code such as PyTorch."""
    deadline = time.monotonic() + _TASK_TIMEOUT
    for thread, lock in tuple(_task_locks.items()):
        if thread.is_alive():  # In a forked child it is not.
            lock.acquire(timeout=max(deadline - time.monotonic(), 0))


def create_task_lock(thread: threading.Thread) -> threading.Lock:
    """Return a lock for `thread` to hold during each task. The exit takes it, and keeps it."""
    return _task_locks.setdefault(thread, threading.Lock())


@atexit.register
def _close_recipe_clients() -> None:
    for client in tuple(_recipe_clients):
        client._native.close(None)


def close_at_exit(client: Client) -> None:
    """Close a client that serves a recipe while the interpreter can still run it."""
    _recipe_clients.add(client)
    _register_shutdown_hook()
    finish_puts_at_exit()


@functools.cache
def _register_shutdown_hook() -> None:
    """A recipe may need an executor, and those stop before atexit. The latest hook runs first."""
    with contextlib.suppress(RuntimeError):  # The hooks have run already.
        for module in ("thread", "process"):
            importlib.import_module(f"concurrent.futures.{module}")
        threading._register_atexit(_stop_workers_before_executors)  # type: ignore[attr-defined]


def _stop_workers_before_executors() -> None:
    """A thread may wait for the main thread, so another awaits it and runs the executors' hooks."""
    if not _recipe_clients or _stop_workers_unless_threads_run():
        return
    hooks = threading._threading_atexits  # type: ignore[attr-defined]
    deferred_hooks = {index: hook for index, hook in enumerate(hooks) if _is_executor_hook(hook)}

    def stop_after_other_threads() -> None:
        try:
            while not _stop_workers_unless_threads_run():
                time.sleep(_POLL_INTERVAL)
        finally:
            for hook in reversed(deferred_hooks.values()):
                hook()

    with contextlib.suppress(RuntimeError):  # Python 3.12.0 to 3.12.2 start no thread at exit.
        threading.Thread(
            target=stop_after_other_threads, name=_EXIT_THREAD_NAME, daemon=False
        ).start()
        for index in deferred_hooks:
            hooks[index] = lambda: None


def _is_executor_hook(hook: Any) -> bool:
    """threading wraps a hook in a functools.partial, or since Python 3.12 in a lambda."""
    is_partial = isinstance(hook, functools.partial)
    return _is_executor_code(
        hook.func if is_partial else inspect.getclosurevars(hook).nonlocals.get("func")
    )


def _stop_workers_unless_threads_run() -> bool:
    """Return whether the workers have stopped."""
    if not all(map(_is_idle_executor_thread, _list_other_threads())):
        return False
    for client in tuple(_recipe_clients):
        client._native.stop_workers(None)
    return True


def _is_idle_executor_thread(thread: threading.Thread) -> bool:
    target = getattr(thread, "_target", None)
    if target is None:
        return _is_executor_code(thread)  # The manager of a process pool.
    frame = sys._current_frames().get(thread.ident or 0)
    return _is_executor_code(target) and (frame is None or frame.f_code is target.__code__)


def _is_executor_code(code: object) -> bool:
    return str(getattr(code, "__module__", "")).startswith("concurrent.futures.")


def _list_other_threads() -> list[threading.Thread]:
    """Return the application's threads that the exit waits for."""
    return [
        thread
        for thread in threading.enumerate()
        if thread is not threading.main_thread()
        and thread.name != _EXIT_THREAD_NAME
        and not thread.daemon
        and thread.is_alive()
    ]


def finish_puts_at_exit() -> None:
    """Cover a multiprocessing child, whose os._exit skips the library's own exit handler."""
    # The module lacks the function while another thread imports it, which is never so in a child.
    get_parent = getattr(sys.modules.get("multiprocessing"), "parent_process", None)
    if get_parent is not None and get_parent() is not None:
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
        # A child that an executor's thread has forked fails to join itself, and so joins no other.
        executors = sys.modules.get("concurrent.futures.thread")
        getattr(executors, "_threads_queues", {}).pop(threading.main_thread(), None)
        _stop_workers_unless_threads_run()
        threading.Thread(
            target=_finish_after_other_threads, name=_EXIT_THREAD_NAME, daemon=False
        ).start()


def _finish_after_other_threads() -> None:
    while threads := _list_other_threads():
        threads[0].join()
    _native.finish_puts_at_exit()
    _close_recipe_clients()
