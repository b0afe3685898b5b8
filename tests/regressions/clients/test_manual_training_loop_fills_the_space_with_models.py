"""The training loops of docs/pytorch.md retain only their latest model."""

from manual_programs import find_python_with, read_code_block, read_last_log_line, start_program

SAMPLE_COUNT = 200


def run_plain_loop(start_cluster, directory, declares_model_stream):
    python = find_python_with("torch")
    cluster = start_cluster(3, ram="32MB", disk="100MB")
    if declares_model_stream:
        cluster.connect().create_stream("model", keep_last=1)
    samples = read_code_block("pytorch.md", 'client.put("reduced/0"')
    preamble = read_code_block("pytorch.md", "dataset = StreamDataset(")
    loop = read_code_block("pytorch.md", "only now may the samples retire")
    assert "range(40)" in samples and "torch.nn.Linear(4, 1)" in preamble
    (directory / "samples.py").write_text(samples.replace("range(40)", f"range({SAMPLE_COUNT})"))
    larger_model = (
        "torch.nn.Sequential(torch.nn.Linear(4, 500), torch.nn.Linear(500, 500), "
        "torch.nn.Linear(500, 1))"
    )
    (directory / "train.py").write_text(
        preamble.replace("torch.nn.Linear(4, 1)", larger_model) + loop
    )
    assert start_program(cluster, directory, "samples.py", python=python).wait(60) == 0
    exit_code = start_program(cluster, directory, "train.py", python=python).wait(120)
    return None if exit_code == 0 else read_last_log_line(directory, "train.py")


def test_plain_loop_trains_on_every_sample(start_cluster, tmp_path):
    error = run_plain_loop(start_cluster, tmp_path, declares_model_stream=False)
    assert error is None, "50 batches with a training state of 3 MB must fit in 83 MB"
