"""The command of `rostrum run` cannot supersede it with `begin_run`."""

import sys

from harness import make_environment, run_cli

STAGE = """
import sys
import rostrum

rostrum.connect().begin_run(sys.argv[1], name_count=1)
"""


def test_command_can_begin_only_the_runs_of_other_streams(shared_cluster, stream):
    options = [f"--space={shared_cluster.space}", f"--stream={stream}", "--name-count=1"]
    command = ["run", *options, "--attempts=2", "--", sys.executable, "-c", STAGE]
    environment = make_environment(shared_cluster.space)
    result = run_cli(*command, stream, check=False, env=environment)
    assert result.returncode == 1
    assert "resume from $ROSTRUM_START_STEP" in result.stderr
    run_cli(*command, f"{stream}-other", env=environment)
