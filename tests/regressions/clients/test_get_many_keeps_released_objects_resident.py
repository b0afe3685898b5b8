"""The small objects of `get_many` leave the resident set after their release."""

import numpy as np

from resident_memory import measure_resident_growth

NAME_COUNT = 200

SCRIPT = """
    keys = [f"{arguments['stream']}/{index % arguments['name_count']}" for index in range(8000)]
    if arguments["uses_get_many"]:
        samples = client.get_many(keys)
    else:
        samples = [client.get(key) for key in keys]
    samples = samples[::100]
"""


def check_resident_set(cluster, stream, uses_get_many):
    client = cluster.connect()
    for index in range(NAME_COUNT):
        client.put(f"{stream}/{index}", np.ones(60_000, "u1"))
    growth = measure_resident_growth(
        cluster, SCRIPT, stream=stream, name_count=NAME_COUNT, uses_get_many=uses_get_many
    )
    assert growth < 100, f"the process refers to 5 MB, but has grown by {growth} MiB"


def test_resident_set_follows_the_kept_objects(shared_cluster, stream):
    check_resident_set(shared_cluster, stream, uses_get_many=True)
