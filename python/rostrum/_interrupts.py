"""Runs a function in which no signal handler can raise."""

from __future__ import annotations

import _thread
import threading
from collections.abc import Callable


def run_uninterrupted(function: Callable[[], None]) -> BaseException | None:
    """Run `function` to its end, and return what a signal handler has raised meanwhile.

    Python runs signal handlers only in the main thread, so that thread waits for another.
    """
    if threading.current_thread() is not threading.main_thread():
        function()
        return None
    outcomes: list[BaseException | None] = []
    completion = threading.Lock()
    completion.acquire()

    def run_function() -> None:
        try:
            function()
            outcomes.append(None)
        except BaseException as error:
            outcomes.append(error)
        completion.release()

    interrupt, is_started = None, False
    while not outcomes:
        try:
            if not is_started:
                # Unlike Thread.start, it runs no handler between this assignment and its effect.
                is_started = True
                _thread.start_new_thread(run_function, ())
            completion.acquire()
        except BaseException as error:
            if isinstance(error, RuntimeError) and "new thread" in str(error):
                raise
            interrupt = interrupt or error
    if failure := outcomes.pop():
        raise failure
    return interrupt
