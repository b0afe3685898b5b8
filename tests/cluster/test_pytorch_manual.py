"""Runs each training loop of docs/pytorch.md, with real DDP and Lightning."""

import concurrent.futures
import os
import re
import socket
import sys

import pytest

from client_programs import SYSTEM_PYTHON, require_modules
from harness import SOURCE_DIRECTORY, make_environment, run_program

PAGE = (SOURCE_DIRECTORY / "docs/pytorch.md").read_text()
CODE_BLOCK = re.compile(r"^```python\n(.*?)^```", re.MULTILINE | re.DOTALL)
PRODUCER, PREAMBLE = CODE_BLOCK.findall(PAGE)[:2]
# Stores the features of each trained batch as a version of "trained".
RECORDER = """
model.register_forward_hook(lambda _, inputs, output: client.put("trained", inputs[0]) and None)
"""
# Lightning 2.2 imports torch.distributed._shard for this method, which in Debian's PyTorch fails on
# Python 3.11. The example has no sharded tensor.
LIGHTNING_PATCH = """
from pytorch_lightning import LightningModule
LightningModule._register_sharded_tensor_state_dict_hooks_if_available = lambda self: None
"""


def get_example(heading):
    return CODE_BLOCK.search(PAGE, PAGE.index(f"# {heading}\n"))[1]


def list_features(client, name, versions):
    arrays = (client.get(name, version).data for version in versions)
    return [array["features"].tolist() for array in arrays]


class Training:
    """A space with the page's 40 samples."""

    def __init__(self, cluster, directory):
        self.client = cluster.connect()
        self._directory = directory
        self._environment = make_environment(cluster.space) | {
            "GLOO_SOCKET_IFNAME": "lo",
            "OMP_NUM_THREADS": "1",
        }
        if "ROSTRUM_TEST_TORCH_PYTHON" not in os.environ:
            self._environment["PYTHONPATH"] += f":{sys.prefix}/torch-packages"
        for stream in ("reduced", "trained", "model"):
            self.client.delete_stream(stream)
        run_program(SYSTEM_PYTHON, "-c", PRODUCER, env=self._environment)
        self._samples = list_features(self.client, "reduced/0", range(1, 41))

    def run_example(self, code, rank_count=1):
        path = self._directory / "train.py"
        path.write_text(PREAMBLE + RECORDER + code)
        # The port stays reserved, because both sockets have SO_REUSEADDR and only one listens.
        with socket.socket() as reservation:
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reservation.bind(("127.0.0.1", 0))
            address = {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": str(reservation.getsockname()[1])}

            def run_rank(rank):
                ranks = {"RANK": str(rank), "WORLD_SIZE": str(rank_count)} if rank_count > 1 else {}
                environment = self._environment | address | ranks
                run_program(SYSTEM_PYTHON, path, env=environment, cwd=self._directory)

            with concurrent.futures.ThreadPoolExecutor(rank_count) as pool:
                list(pool.map(run_rank, range(rank_count)))

    def list_trained_samples(self):
        versions = range(1, self.client.stat("trained").version + 1)
        batches = (self.client.get("trained", version).data.tolist() for version in versions)
        return [sample for batch in batches for sample in batch]

    def count_optimizer_steps(self):
        """Adam's state shows how many steps the saved model has learned from."""
        return int(self.client.get("model").data["state['optimizer']['state'][0]['step']"])

    def check_committed_samples(self, expected_samples):
        ranges = self.client.list_unacknowledged("reduced/*", "training").ranges
        remaining_samples = [
            sample for entry in ranges for sample in list_features(self.client, *entry)
        ]
        assert sorted(expected_samples + remaining_samples) == sorted(self._samples)


@pytest.fixture
def training(shared_cluster, tmp_path):
    require_modules("rostrum, torch")
    return Training(shared_cluster, tmp_path)


@pytest.mark.parametrize(
    ("heading", "rank_count", "committed_count"),
    [
        ("Plain PyTorch", 1, 40),
        ("Gradient accumulation", 1, 32),
        ("DistributedDataParallel", 2, 40),
    ],
)
def test_loop_commits_its_trained_samples(training, heading, rank_count, committed_count):
    training.run_example(get_example(heading), rank_count)
    samples = training.list_trained_samples()
    assert len(samples) == 40
    training.check_committed_samples(samples[:committed_count])


@pytest.mark.parametrize(
    ("heading", "rank_count", "step_count"),
    [("Gradient accumulation", 1, 2), ("DistributedDataParallel", 2, 5)],
)
def test_restarted_loop_continues_the_saved_model(training, heading, rank_count, step_count):
    code = get_example(heading)
    training.run_example(re.sub(r"( +)dataset\.commit\(.*", r"\g<0>\n\1break", code), rank_count)
    assert training.count_optimizer_steps() == 1
    training.run_example(code, rank_count)
    assert training.count_optimizer_steps() == step_count


def test_lightning_commits_no_prefetched_batch_and_resumes(training):
    code = LIGHTNING_PATCH + get_example("Lightning")
    training.run_example(code.replace("max_epochs=4", "max_epochs=2, accumulate_grad_batches=2"))
    samples = training.list_trained_samples()
    assert len(samples) == 24
    training.check_committed_samples(samples)

    training.run_example(code)
    samples = training.list_trained_samples()
    assert len(samples) == 40
    training.check_committed_samples(samples)
    assert training.count_optimizer_steps() == 4 + 4


def test_lightning_trains_each_sample_once_on_two_ranks(training):
    code = LIGHTNING_PATCH + get_example("Lightning")
    training.run_example(code.replace("devices=1", "devices=2, strategy='ddp'"))
    samples = training.list_trained_samples()
    assert len(samples) == 40
    training.check_committed_samples(samples)


def test_version_dataset_trains_each_selected_sample_in_each_epoch(training):
    training.run_example(get_example("VersionDataset"), rank_count=2)
    versions = [version for version in range(1, 41) if version % 5]
    expected_samples = list_features(training.client, "reduced/0", versions)
    assert sorted(training.list_trained_samples()) == sorted(expected_samples * 2)
    training.check_committed_samples([])
