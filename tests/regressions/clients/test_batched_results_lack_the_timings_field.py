"""The results of `get_many` and `list_versions` have every field of their dataclass."""

import dataclasses


def list_missing_fields(result):
    return [field.name for field in dataclasses.fields(result) if not hasattr(result, field.name)]


def test_batched_results_have_every_field(shared_cluster, stream):
    client = shared_cluster.connect()
    client.put(f"{stream}/0", b"sample")
    results = [*client.get_many([f"{stream}/0"]), *client.list_versions(f"{stream}/*")]
    assert list(map(list_missing_fields, results)) == [[], []]
