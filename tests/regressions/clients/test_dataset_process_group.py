"""Datasets share one process group, which has the timeout of the default group."""

from torch_programs import run_torch_ranks

SCRIPT = """
import datetime
torch.distributed.destroy_process_group()
url = arguments["rendezvous"].replace("?", "-second?")
torch.distributed.init_process_group("gloo", url, timeout=datetime.timedelta(seconds=77))
timeouts, new_group = [], torch.distributed.new_group

def record_timeout(timeout=None):
    timeouts.append(timeout and timeout.total_seconds())
    return new_group()

torch.distributed.new_group = record_timeout
for _ in range(3):
    list(StreamDataset(client, arguments["stream"] + "/*", "training").load_batches(idle_timeout=0))
torch.distributed.barrier()
print(json.dumps(timeouts), flush=True)
os._exit(0)
"""


def test_datasets_share_one_group_with_the_default_timeout(shared_cluster, stream):
    assert run_torch_ranks(shared_cluster, SCRIPT, 2, stream=stream) == [[77], [77]]
