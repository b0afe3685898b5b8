"""`begin_run` returns the names of a resume step that do not fit in one message."""

import pytest

from large_spaces import put_names

pytestmark = pytest.mark.tmpfs


@pytest.mark.parametrize(
    ("name_count", "name_length"),
    [(17_000, 5), pytest.param(70_000, 1000, marks=pytest.mark.large)],
)
def test_stage_resumes_from_a_large_step(start_cluster, name_count, name_length):
    def make_name(index):
        return f"features/{index:0{name_length}d}"

    cluster = start_cluster(3, ram="128MB")
    client = cluster.connect()
    put_names(
        cluster, make_name, name_count, step=1, run=client.begin_run("features", name_count).id
    )
    run = client.begin_run("features", name_count)
    assert (run.id, run.step) == (2, 1)
    assert sorted(run.names) == list(map(make_name, range(name_count)))
