"""The results of `get_many` and `list_versions` raise AttributeError in ordinary dataclass calls.

Trigger: `info.timings`, `dataclasses.asdict(info)` or `dataclasses.replace(info, ...)` on any such
result, for example to write a manifest of a training set. No fault is needed.

Cause: `BatchExporter::CreateInstance` (python/native/batches.cc) bypasses `__init__` and sets only
the fields in `__match_args__`. That omits the keyword-only `timings`, whose slot stays empty.
"""

import dataclasses

import pytest

READERS = {
    "get_many": lambda client, name: client.get_many([name, name])[0],
    "list_versions": lambda client, name: next(client.list_versions(name)),
    "get": lambda client, name: client.get(name),
    "list": lambda client, name: next(client.list(name)),
}


def list_missing_fields(cluster, stream, call_name):
    client = cluster.connect()
    client.put(f"{stream}/0", b"x")
    result = READERS[call_name](client, f"{stream}/0")
    return [field.name for field in dataclasses.fields(result) if not hasattr(result, field.name)]


@pytest.mark.xfail(strict=False)
@pytest.mark.parametrize("call_name", ["get_many", "list_versions"])
def test_batch_result_has_every_field(shared_cluster, stream, call_name):
    assert list_missing_fields(shared_cluster, stream, call_name) == []
