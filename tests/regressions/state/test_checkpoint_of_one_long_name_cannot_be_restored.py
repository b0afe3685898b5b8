"""`checkpoint` saves a name with 2.9 million outputs, but `up --restore` can never restore it.

Trigger: no fault. A stage has put its outputs with `event.sequence` to one name.

Cause: DescribeName (src/directory/state/name_state.cc) encodes the sequence of each live version,
about 24 bytes, into one history. NameRestorer::RestoreStates (src/archive/name_restore.cc)
sends that as one message, which the client's connection refuses above 64 MiB.

The first test takes seven minutes and about 8 GB, so both run only with ROSTRUM_TEST_LARGE=1.
"""

import os

import pytest

from harness import run_cli
from large_spaces import put_outputs_to_one_name

pytestmark = [
    pytest.mark.tmpfs,
    pytest.mark.timeout(1200),
    pytest.mark.skipif("ROSTRUM_TEST_LARGE" not in os.environ, reason="needs ROSTRUM_TEST_LARGE=1"),
]


def check_checkpoint_restores(start_cluster, disk_directory, version_count):
    cluster = start_cluster(3, ram="256MB", disk="1GB", max_copies=8_000_000)
    put_outputs_to_one_name(cluster, version_count, has_sequences=True)
    print(cluster.run_cli("checkpoint", disk_directory / "checkpoint").stdout)
    cluster.close()

    space = f"--space={cluster.directory / 'restored-space'}"
    try:
        result = run_cli(
            "up",
            space,
            "--nodes=3",
            "--ram=256MB",
            "--disk=1GB",
            "--max-copies=8000000",
            f"--data-dir={cluster.directory / 'restored-data'}",
            "--allow-any-filesystem",
            f"--restore={disk_directory / 'checkpoint'}",
            check=False,
            timeout=900,
        )
    finally:
        run_cli("down", "--discard", space, check=False)
    assert result.returncode == 0, f"the checkpoint cannot be restored: {result.stderr[-600:]}"


@pytest.mark.xfail(strict=False)
def test_checkpoint_of_a_long_name_restores(start_cluster, disk_directory):
    check_checkpoint_restores(start_cluster, disk_directory, version_count=2_900_000)
