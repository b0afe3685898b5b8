"""Identifies the batches that a zip drops because a later argument, such as a range, has ended."""

from __future__ import annotations

import operator
import types

from rostrum._iterator_wrappers import is_argument, list_later_arguments


def _is_sized(iterator: object) -> bool:
    is_builtin = type(iterator).__module__ in ("builtins", "itertools")
    try:
        return is_builtin and operator.length_hint(iterator, -1) >= 0
    except (OverflowError, NotImplementedError):  # A huge range, or the __len__ of a sequence.
        return False


class ExhaustedZips:
    """Watches the remaining lengths of the zips' arguments, whoever keeps or advances the zips.

    A length falls when its zip passes a batch on. At 0, that zip drops every batch that it takes.
    """

    def __init__(self) -> None:
        self._arguments: list[object] = []
        self._lengths: list[int] = []
        # For each argument, the indexes of those of the zips directly around its own zip.
        self._outer_indexes: list[list[int]] = []
        self._is_exhausted = False  # The zip that has passed a batch on most recently.
        self._drop_count = 0  # Since then.
        self._statement: tuple[types.CodeType, int] | None = None  # Has received that batch.
        self._dropped_indexes: list[int] = []

    def watch_arguments(self, wrappers: list[object], iterators: list[object]) -> None:
        """Watch what `wrappers` advance after they have taken an item of `iterators`."""
        pairs = [
            (wrapper, argument)
            for wrapper in wrappers
            for argument in filter(_is_sized, list_later_arguments(wrapper, iterators))
        ]
        self._arguments = [argument for _, argument in pairs]
        self._outer_indexes = [
            [index for index, (outer, _) in enumerate(pairs) if is_argument(inner, outer)]
            for inner, _ in pairs
        ]
        self._lengths = list(map(operator.length_hint, self._arguments))
        self._is_exhausted &= 0 in self._lengths

    def forget_exhausted_zip(self) -> None:
        """Assume that another iterator takes the next batch. The dropped ones stay recorded."""
        self._is_exhausted = False

    def has_arguments(self) -> bool:
        return bool(self._arguments)

    def has_just_ended(self) -> bool:
        """Whether the last batch is the first that a zip has dropped. Call it before a fetch."""
        self._check_progress()
        return self._is_exhausted and self._drop_count == 1

    def record_fetch(self, index: int, frame: types.FrameType, has_called_iter: bool) -> None:
        """`frame` runs the statement that takes batch `index`."""
        statement = frame.f_code, frame.f_lineno  # f_lasti changes when a call is specialized.
        # Its statement can enter the exhausted zip again. Others presumably use another iterator.
        if has_called_iter or (self._drop_count > 0 and statement != self._statement):
            self._is_exhausted = False
        if self._is_exhausted:
            self._drop_count += 1
            self._dropped_indexes.append(index)
        else:
            self._statement = statement

    def take_dropped_indexes(self) -> list[int]:
        self._check_progress()
        # An exhausted zip yields nothing to commit, so the statement may have another iterator.
        self._is_exhausted &= self._drop_count < 2
        indexes, self._dropped_indexes = self._dropped_indexes, []
        return indexes

    def _check_progress(self) -> None:
        lengths = list(map(operator.length_hint, self._arguments))
        # An exhausted zip still advances the one inside it, but passes nothing on.
        changed = [
            new
            for new, old, indexes in zip(lengths, self._lengths, self._outer_indexes, strict=False)
            if new != old and (new == 0 or all(self._lengths[index] for index in indexes))
        ]
        self._lengths = lengths
        if not changed:
            return
        if self._is_exhausted and self._drop_count > 0:
            del self._dropped_indexes[-1:]  # Another zip has passed that batch on.
        self._is_exhausted, self._drop_count = 0 in changed, 0
