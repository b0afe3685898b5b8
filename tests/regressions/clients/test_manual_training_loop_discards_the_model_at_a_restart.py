"""A restarted training loop of docs/pytorch.md continues the saved model."""

from manual_programs import find_python_with, read_code_block, start_program

BATCH_COUNT = 10
# Adam counts its steps in the saved state, which shows how many batches the model has learned from.
PRINT_STEP_COUNT = """
import rostrum
from rostrum.torch import get_state

state = get_state(rostrum.connect(), "model")
with open("step_count", "w") as file:
    file.write(str(int(state["optimizer"]["state"][0]["step"])))
"""


def count_learned_batches(start_cluster, directory, has_crash):
    python = find_python_with("torch")
    cluster = start_cluster(3)

    def run_source(source):
        (directory / "program.py").write_text(source)
        return start_program(cluster, directory, "program.py", python=python).wait(100)

    preamble = read_code_block("pytorch.md", "dataset = StreamDataset(")
    loop = read_code_block("pytorch.md", "only now may the samples retire")
    assert run_source(read_code_block("pytorch.md", 'client.put("reduced/0"')) == 0
    if has_crash:
        crash = "    if next(batch_numbers) == 8:\n        os._exit(1)\n"
        counter = "import itertools, os\nbatch_numbers = itertools.count(1)\n"
        assert run_source(counter + preamble + loop + crash) == 1
    assert run_source(preamble + loop) == 0
    assert list(cluster.connect().list_versions("reduced/*")) == []
    assert run_source(PRINT_STEP_COUNT) == 0
    return int((directory / "step_count").read_text())


def test_restarted_loop_continues_the_saved_model(start_cluster, tmp_path):
    assert count_learned_batches(start_cluster, tmp_path, has_crash=True) == BATCH_COUNT, (
        "all samples have retired, so the latest model must have learned from every batch"
    )
