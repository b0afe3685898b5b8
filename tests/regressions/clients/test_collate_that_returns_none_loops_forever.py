"""StreamDataset yields the None that `collate_fn` returns, as a DataLoader does."""

from torch_programs import put_samples, run_torch_script

SCRIPT = """
    def collate_valid_samples(steps):
        assert steps not in collated_batches
        collated_batches.append(steps)
        return None if steps == [3] else steps

    collated_batches = []
    dataset = StreamDataset(client, arguments["stream"] + "/*", "training", get_step)
    pairs = dataset.load_batches(1, collate_fn=collate_valid_samples, idle_timeout=0)
    print(json.dumps([batch for _, batch in pairs]))
"""


def test_epoch_ends_if_collate_returns_none(shared_cluster, stream):
    put_samples(shared_cluster.connect(), stream, 4)
    assert run_torch_script(shared_cluster, SCRIPT, stream=stream) == [[1], [2], None, [4]]
