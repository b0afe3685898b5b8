"""A forked process accepts the batch id of another process, and retires a different batch.

Trigger: the dataset is created before a fork, as with Lightning's `ddp_fork` and `ddp_notebook`,
`start_processes(start_method="fork")`, or a supervisor that forks each attempt. One process then
commits an id that another has yielded. Here an attempt saves its id with the model and crashes
after its commit, and the next attempt repeats that commit after it has fetched its first batch.

Cause: SampleTable.__init__ (python/rostrum/_sample_table.py) draws `_first_batch_id` once, and a
fork copies it, so all children give the same ids to different batches. Only `__setstate__` resets
the table.
"""

import pytest

from torch_programs import put_samples, run_torch_script

SCRIPT = """
    import multiprocessing

    def create_dataset():
        return StreamDataset(client, arguments["stream"] + "/*", "training", get_step)

    def run_attempt(saved_id):
        dataset = create_dataset() if inherited_dataset is None else inherited_dataset
        batch_id, batch = next(iter(dataset.load_batches(2)))
        if saved_id is None:
            dataset.commit([batch_id])
            return results.put(batch_id)
        try:
            dataset.commit([saved_id])
            results.put("accepted")
        except rostrum.InvalidArgumentError:
            results.put("refused")

    context = multiprocessing.get_context("fork")
    results = context.SimpleQueue()
    inherited_dataset = create_dataset() if arguments["is_inherited"] else None
    result = None
    for _ in range(2):
        process = context.Process(target=run_attempt, args=(result,))
        process.start()
        process.join()
        result = results.get()
    print(json.dumps(result))
"""


def check_foreign_id(cluster, stream, is_inherited):
    client = cluster.connect()
    put_samples(client, stream, 6)
    outcome = run_torch_script(cluster, SCRIPT, stream=stream, is_inherited=is_inherited)
    retained_steps = [info.step for info in client.list_versions(f"{stream}/*")]
    assert (outcome, retained_steps) == ("refused", [3, 4, 5, 6]), "only 1 and 2 were trained"


@pytest.mark.xfail(strict=False)
def test_id_of_another_process_is_refused(shared_cluster, stream):
    check_foreign_id(shared_cluster, stream, is_inherited=True)
