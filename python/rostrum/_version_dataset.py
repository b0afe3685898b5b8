"""A map-style dataset of retained versions, for shuffled training over many epochs."""

from __future__ import annotations

import operator
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple, SupportsIndex

import numpy as np
import torch.utils.data
from numpy.typing import NDArray

from rostrum._rank_group import RankGroup, describe_rank_failure
from rostrum._sample_reader import VersionReader, get_arrays
from rostrum.client import Client
from rostrum.errors import Error, InvalidArgumentError
from rostrum.objects import Object, VersionInfo


class _VersionTable(NamedTuple):
    """Arrays instead of Python objects, whose pages each forked worker would copy."""

    names: NDArray[np.bytes_]
    versions: NDArray[np.uint64]
    max_size: int
    map_epoch: int

    def list_keys(self, indexes: list[int] | slice) -> list[tuple[str, int]]:
        names = map(bytes.decode, self.names[indexes].tolist())
        return list(zip(names, self.versions[indexes].tolist(), strict=True))


def _refuse_refresh(_: VersionInfo) -> bool:
    raise InvalidArgumentError("`where` is not pickled, so only the original dataset can refresh")


class VersionDataset(torch.utils.data.Dataset):  # type: ignore[misc]
    """The retained versions of the names that match `pattern`, for which `where(info)` is true.

    The list changes only in `refresh`. `transform` converts an Object to a sample in a DataLoader
    worker; the default is its `data`. Reading a version that has retired or is lost raises an error
    that names it. The dataset acknowledges nothing.
    """

    def __init__(
        self,
        client: Client,
        pattern: str,
        transform: Callable[[Object], Any] | None = None,
        *,
        where: Callable[[VersionInfo], object] | None = None,
    ) -> None:
        self._client = client
        self._pattern = pattern
        self._transform = transform or get_arrays
        self._where = where
        self._table: _VersionTable | None = None
        # Among several ranks a refresh usually follows, in which only one of them lists.
        if RankGroup(None).count_ranks() == 1:
            self._get_table()

    def __getstate__(self) -> dict[str, Any]:
        where = None if self._where is None else _refuse_refresh
        return vars(self) | {"_table": self._get_table(), "_where": where}

    def __len__(self) -> int:
        return len(self._get_table().versions)

    def __getitem__(self, index: SupportsIndex) -> Any:
        read_samples = self._read_samples if self._overrides_only_getitem() else self.__getitems__
        return read_samples([index])[0]

    def __getitems__(self, indexes: Iterable[SupportsIndex]) -> list[Any]:
        """DataLoader calls it with the indexes of each batch, instead of `__getitem__`."""
        if self._overrides_only_getitem():
            return [self[index] for index in indexes]
        return self._read_samples(indexes)

    def _overrides_only_getitem(self) -> bool:
        return (
            type(self).__getitem__ is not VersionDataset.__getitem__
            and type(self).__getitems__ is VersionDataset.__getitems__
        )

    def _read_samples(self, indexes: Iterable[SupportsIndex]) -> list[Any]:
        table = self._get_table()
        keys = table.list_keys(list(map(operator.index, indexes)))
        samples = []
        results = VersionReader(self._client, table.max_size).read(keys, table.map_epoch)
        for (name, version), result in zip(keys, results, strict=True):
            if isinstance(result, Error):
                raise type(result)(f'cannot read version {version} of "{name}": {result}')
            samples.append(self._transform(result))
        return samples

    def get_key(self, index: SupportsIndex) -> tuple[str, int]:
        """Return the name and the version number of a sample."""
        return self._get_table().list_keys([operator.index(index)])[0]

    def refresh(self, process_group: Any = None) -> None:
        """Append the new versions, and remove those that have retired. After an error, do neither.

        Under torch.distributed, every rank of `process_group` (default: all) calls it, and gets
        the list of the first. Afterwards, create the sampler, splits and DataLoader again.
        """
        ranks = RankGroup(process_group)
        result: _VersionTable | Error | None = None
        if ranks.get_rank() == 0:
            try:
                result = self._list_versions()
            except Exception as error:
                ranks.broadcast_value(describe_rank_failure(error))
                raise
        result = ranks.broadcast_value(result)
        if isinstance(result, Error):
            raise result
        self._table = result

    def _get_table(self) -> _VersionTable:
        if self._table is None:
            self._table = self._list_versions()
        return self._table

    def _list_versions(self) -> _VersionTable:
        listing = self._client.list_versions(self._pattern)
        sizes = {
            (info.name, info.version): info.size
            for info in listing
            if self._where is None or self._where(info)
        }
        old_keys = [] if self._table is None else self._table.list_keys(slice(None))
        keys = dict.fromkeys(filter(sizes.__contains__, old_keys)) | sizes
        return _VersionTable(
            np.array([name.encode() for name, _ in keys], np.bytes_),
            np.array([version for _, version in keys], np.uint64),
            max(sizes.values(), default=0),
            listing.epoch,
        )
