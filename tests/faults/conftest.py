"""The fixture of the fault tests."""

import contextlib

import pytest

from checked_run import CheckedRun


@pytest.fixture
def start_run(create_cluster):
    """A function with the arguments of CheckedRun. The run closes before its cluster does."""
    with contextlib.ExitStack() as cleanup:
        yield lambda cluster, **options: cleanup.enter_context(
            contextlib.closing(CheckedRun(cluster, **options))
        )
