"""Under DDP, a rank finishes its empty epochs after rank 0 has exited with the store."""

import concurrent.futures
import socket

from torch_programs import put_samples, run_torch_script

SCRIPT = """
    rank = torch.distributed.get_rank()
    dataset = StreamDataset(client, arguments["stream"] + "/*", "training", get_step)
    batches = dataset.load_batches(2)
    error = None
    try:
        for epoch in range(arguments["epoch_count"]):
            for batch_id, batch in batches:
                dataset.commit([batch_id])
            if rank == 1:
                time.sleep(3)  # Evaluates the model.
    except Exception as caught:
        error = f"rank {rank} in epoch {epoch}: {caught!r:.300}"
    torch.distributed.destroy_process_group()
    print(json.dumps(error))
"""


def check_ranks_finish(cluster, stream, epoch_count, closes_stream):
    client = cluster.connect()
    put_samples(client, stream, 8)
    script = SCRIPT
    if closes_stream:
        client.close_stream(stream)
    else:
        script = SCRIPT.replace("load_batches(2)", "load_batches(2, idle_timeout=0)")
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]

    def run_rank(rank):
        rendezvous = f"tcp://127.0.0.1:{port}?world_size=2&rank={rank}"
        return run_torch_script(
            cluster, script, stream=stream, epoch_count=epoch_count, rendezvous=rendezvous
        )

    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        assert list(pool.map(run_rank, range(2))) == [None, None]


def test_all_ranks_finish_their_epochs(shared_cluster, stream):
    check_ranks_finish(shared_cluster, stream, epoch_count=4, closes_stream=True)
