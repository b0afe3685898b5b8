"""`fill_value` is stored by value or refused, also for a dtype that holds only bits."""

import numpy as np
import pytest

import rostrum
from torch_programs import run_torch_script

SCRIPT = """
    ones = torch.ones(2, dtype=torch.bfloat16)
    client.put(arguments["stream"] + "/0", rostrum.Block(ones, 0, 3), step=1)
    step = client.get_step(arguments["stream"], name_count=1)
    results = []
    for fill_value in (1.0, 0, torch.tensor(1.5, dtype=torch.bfloat16)):
        try:
            step.read(out=(out := torch.ones(3, dtype=torch.bfloat16) * 7), fill_value=fill_value)
            results.append(out[2].item())
        except rostrum.InvalidArgumentError:
            results.append("refused")
    print(json.dumps(results))
"""


def test_gap_has_the_fill_value_or_the_call_is_refused(shared_cluster, stream):
    results = run_torch_script(shared_cluster, SCRIPT, stream=stream)
    assert results in ([1, 0, 1.5], ["refused", 0, 1.5])


def test_integer_field_is_not_truncated(shared_cluster, stream):
    client = shared_cluster.connect()
    client.put(f"{stream}/0", rostrum.Block(np.ones(1, "i4,f4"), 0, 2), step=1)
    step = client.get_step(stream, name_count=1)
    assert step.read(fill_value=(2, 0.5))[1].tolist() == (2, 0.5)
    for fill_value in (0.5, (0.5, 2)):
        with pytest.raises(rostrum.InvalidArgumentError, match="fill_value"):
            step.read(fill_value=fill_value)
