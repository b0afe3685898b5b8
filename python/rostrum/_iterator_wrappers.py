"""Finds the built-in iterators, such as zip, that can take a batch and then end without it."""

from __future__ import annotations

import gc
import inspect
import itertools
import sys
import types
from collections.abc import Iterator


def is_generator(frame: types.FrameType) -> bool:
    return bool(frame.f_code.co_flags & inspect.CO_GENERATOR)


def is_iterator_frame(frame: types.FrameType) -> bool:
    return is_generator(frame) or frame.f_code.co_name == "__next__"


def find_iterator(frame: types.FrameType) -> object:
    """Return the iterator that `frame` advances, or None. Requires is_iterator_frame."""
    if is_generator(frame):
        owners = gc.get_referrers(frame)
        generators = [owner for owner in owners if type(owner) is types.GeneratorType]
        return next((owner for owner in generators if owner.gi_frame is frame), None)
    return frame.f_locals.get("self")


def find_dropping_wrapper(iterator: object) -> object:
    """Return a built-in iterator around `iterator` that can take an item and then end, or None.

    Such a wrapper has no frame, so only the garbage collector can find it.
    """
    for referrer in gc.get_referrers(iterator):
        kind = type(referrer)
        if kind is tuple and all(isinstance(item, Iterator) for item in referrer):
            wrappers = [owner for owner in gc.get_referrers(referrer) if type(owner) in (zip, map)]
            if wrappers and referrer[-1] is not iterator:
                return wrappers[0]
        elif kind in (itertools.takewhile, itertools.compress):
            return referrer
        else:
            is_wrapper = kind in (enumerate, filter) or kind.__module__ == "itertools"
            wrappers = [referrer] if is_wrapper else []
        for wrapper in wrappers:
            if (dropping_wrapper := find_dropping_wrapper(wrapper)) is not None:
                return dropping_wrapper
    return None


def is_argument(iterator: object, wrapper: object) -> bool:
    """Whether the built-in `wrapper` takes items from `iterator` directly."""
    referents = gc.get_referents(wrapper)
    tuples = [referent for referent in referents if type(referent) is tuple]
    return any(item is iterator for item in itertools.chain(referents, *tuples))


class IndirectLoop:
    """Detects the end of a loop whose dropping wrapper takes the batches through another iterator.

    The next loop can reuse that iterator, which hides the call of __iter__. A wrapper supports no
    weak reference, and its address is reused, so this class holds it and reads its reference count.
    """

    def __init__(self, wrapper: object = None) -> None:
        self._wrapper = wrapper
        self._unshared_object = object()
        self.has_wrapper = wrapper is not None

    def release_discarded_wrapper(self) -> None:
        if sys.getrefcount(self._wrapper) <= sys.getrefcount(self._unshared_object):
            self._wrapper = None

    def has_ended(self) -> bool:
        self.release_discarded_wrapper()
        return self.has_wrapper and self._wrapper is None
