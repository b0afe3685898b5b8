"""Finds the built-in iterators, such as zip, that can take a batch and then end without it."""

from __future__ import annotations

import contextlib
import gc
import inspect
import itertools
import operator
import sys
import types
import weakref
from collections.abc import Sequence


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


def _is_builtin_wrapper(value: object) -> bool:
    return type(value) in (enumerate, filter, map, zip) or type(value).__module__ == "itertools"


def list_dropping_wrappers(iterator: object) -> list[object]:
    """Return the built-in iterators around `iterator` that can take an item and then end.

    Such a wrapper has no frame, so only the garbage collector can find it.
    """
    dropping_wrappers: list[object] = []
    for referrer in gc.get_referrers(iterator):
        kind = type(referrer)
        if kind is tuple and all(hasattr(type(item), "__next__") for item in referrer):
            wrappers = [owner for owner in gc.get_referrers(referrer) if type(owner) in (zip, map)]
            can_drop = referrer[-1] is not iterator
        else:
            wrappers = [referrer] if _is_builtin_wrapper(referrer) else []
            can_drop = kind in (itertools.takewhile, itertools.compress)
        for wrapper in wrappers:
            dropping_wrappers += [wrapper] * can_drop + list_dropping_wrappers(wrapper)
    return dropping_wrappers


def _list_direct_wrappers(iterators: list[object]) -> list[object]:
    referrers = gc.get_referrers(*iterators) if iterators else []
    tuples = [referrer for referrer in referrers if type(referrer) is tuple]
    # With +=, the list would contain itself, and keep the wrappers until a garbage collection.
    referrers = referrers + (gc.get_referrers(*tuples) if tuples else [])
    return [referrer for referrer in referrers if _is_builtin_wrapper(referrer)]


def _list_outer_wrappers(iterators: list[object]) -> list[object]:
    """Return the built-in iterators that take items from `iterators`, directly or not."""
    wrappers = _list_direct_wrappers(iterators)
    return wrappers and wrappers + _list_outer_wrappers(wrappers)


def _list_source_items(source: object) -> list[object]:
    """Return all items of the tuple, list or dict values over which `source` iterates."""
    for container in gc.get_referents(source):
        if type(container) in (tuple, list):
            return list(container)
        if type(container) is dict and type(source) is type(iter({}.values())):
            return list(container.values())
    return []


def has_chained_consumers(iterator: object) -> bool:
    """Whether a running chain has several arguments over `iterator`, and none of them twice."""
    consumers = [] if iterator is None else [iterator, *_list_outer_wrappers([iterator])]
    consumer_ids = set(map(id, consumers))
    chains = [consumer for consumer in consumers if type(consumer) is itertools.chain]
    sources = [item for item in gc.get_referents(*chains) if id(item) not in consumer_ids]
    for source in sources:
        argument_ids = [id(item) for item in _list_source_items(source) if id(item) in consumer_ids]
        if len(argument_ids) == len(set(argument_ids)) > 1:
            return True
    return False


def _list_referents(wrapper: object) -> list[object]:
    referents = gc.get_referents(wrapper)
    tuples = [referent for referent in referents if type(referent) is tuple]
    return list(itertools.chain(referents, *tuples))


def _count_taken_items(wrapper: object, iterator: object) -> int:
    """Return how many items of `iterator` make one of `wrapper`, or 0 if that is not known."""
    if type(wrapper) not in (enumerate, filter, itertools.chain, itertools.islice, map, zip):
        return int(wrapper is iterator)
    referents = _list_referents(wrapper)
    if type(wrapper) is itertools.chain:
        del referents[:1]  # The source, each of whose items makes any number of the chain's.
    return sum(_count_taken_items(item, iterator) for item in referents)


def find_group_size(iterator: object) -> int:
    """Return the most items of `iterator` that a wrapper combines, as in zip(*[iterator] * n)."""
    wrappers = [iterator, *_list_outer_wrappers([iterator])]
    return max(_count_taken_items(wrapper, iterator) for wrapper in wrappers)


def is_argument(iterator: object, wrapper: object) -> bool:
    """Whether the built-in `wrapper` takes items from `iterator` directly."""
    return any(item is iterator for item in _list_referents(wrapper))


def _takes_items_from(wrapper: object, iterators: Sequence[object]) -> bool:
    """Whether `wrapper` is in `iterators`, or is a chain of built-in iterators over one of them."""
    if not _is_builtin_wrapper(wrapper):
        return wrapper is not None and any(wrapper is iterator for iterator in iterators)
    return any(_takes_items_from(item, iterators) for item in _list_referents(wrapper))


def list_later_arguments(wrapper: object, iterators: Sequence[object]) -> list[object]:
    """Return what the zip or map `wrapper` advances after it has taken an item of `iterators`."""
    for referent in gc.get_referents(wrapper) if type(wrapper) in (zip, map) else []:
        for index, argument in enumerate(referent if type(referent) is tuple else ()):
            if _takes_items_from(argument, iterators):
                return list(referent[index + 1 :])
    return []


class IndirectLoop:
    """Detects the end of a loop with a dropping wrapper, if the next loop does not call __iter__.

    That loop can reuse an iterator between the wrapper and the batches, or have an older wrapper. A
    wrapper supports no weak reference, and its address is reused, so this class holds the wrappers
    and reads their reference counts: a for statement refers to its iterator until it ends.
    """

    def __init__(self, wrappers: Sequence[object] = ()) -> None:
        self._wrappers = [*wrappers, *_list_outer_wrappers(list(wrappers))]
        self._reference_counts: list[int] | None = None
        self._has_ended = False
        self._has_single_wrapper = len(wrappers) == 1
        self.has_wrapper = bool(wrappers)

    def record_reference_counts(self) -> None:
        """Call it within the loop, once the search for wrappers holds no reference."""
        self._reference_counts = list(map(sys.getrefcount, self._wrappers))

    def release_discarded_wrapper(self) -> None:
        if self._reference_counts is None:
            return
        counts = list(map(sys.getrefcount, self._wrappers))
        # With several wrappers, a new reference can be that of a loop over another one.
        indicates_end = operator.lt if self._has_single_wrapper else operator.ne
        if any(map(indicates_end, counts, self._reference_counts)):
            self._has_ended = True
            self._wrappers.clear()
        self._reference_counts = counts

    def has_ended(self) -> bool:
        self.release_discarded_wrapper()
        return self._has_ended


class InnerWrappers:
    """The dropping wrappers that no for statement advances directly, as in tqdm(zip(...))."""

    def __init__(
        self, iterators: Sequence[object] = (), previous_ids: frozenset[int] = frozenset()
    ) -> None:
        """`iterators` are the batches' own, and then those that pass them on."""
        groups = [[] if item is None else list_dropping_wrappers(item) for item in iterators]
        self.drops_only_last_batch = not any(groups[1:])
        self._wrappers = list(itertools.chain(*groups))
        self.has_wrapper = bool(self._wrappers)
        # Whether one did not exist during the previous loop, and so is presumably in use.
        self.has_new_wrapper = not previous_ids.issuperset(map(id, self._wrappers))

    def get_wrappers(self) -> list[object]:
        return self._wrappers

    def has_ended(self) -> bool:
        """Whether the program has discarded one. All are then released."""
        [unshared_count] = map(sys.getrefcount, [object()])
        if unshared_count in map(sys.getrefcount, self._wrappers):
            self._wrappers.clear()
        return self.has_wrapper and not self._wrappers


class OuterIterator:
    """Recognizes the outermost Python iterator that passes the batches on, if there is one."""

    def __init__(self, iterator: object = None) -> None:
        self._reference: weakref.ref[object] | None = None
        with contextlib.suppress(TypeError):
            self._reference = weakref.ref(iterator)

    def is_advanced_by(self, iterator_frames: list[types.FrameType]) -> bool:
        iterator = self._reference and self._reference()
        if iterator is None or not iterator_frames:
            return False
        if isinstance(iterator, types.GeneratorType):
            return iterator.gi_frame in iterator_frames
        return any(frame.f_locals.get("self") is iterator for frame in reversed(iterator_frames))

    def is_replaced_by(self, iterator_frames: list[types.FrameType]) -> bool:
        return self._reference is not None and not self.is_advanced_by(iterator_frames)
