"""`dataclasses.asdict` and `.timings` raise AttributeError for results of the batched calls.

Trigger: no fault. `dataclasses.asdict(info)`, `dataclasses.replace(info)` or `info.timings`, as in
`pandas.DataFrame(client.list_versions(...))`.

Cause: BatchExporter::CreateInstance (python/native/batches.cc) skips `__init__` and fills the slots
of `__match_args__`, which omits the keyword-only field `timings`.
"""

import dataclasses

import pytest


def list_missing_fields(result):
    return [field.name for field in dataclasses.fields(result) if not hasattr(result, field.name)]


@pytest.mark.xfail(strict=False)
def test_batched_results_have_every_field(shared_cluster, stream):
    client = shared_cluster.connect()
    client.put(f"{stream}/0", b"sample")
    results = [*client.get_many([f"{stream}/0"]), *client.list_versions(f"{stream}/*")]
    assert list(map(list_missing_fields, results)) == [[], []]
