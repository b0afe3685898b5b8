"""`get(out=parameter.data)` before `backward` gives a wrong gradient, without an error.

The get increments the version counter of the tensor that it receives. `.data` shares the memory of
the parameter, but has its own counter, so autograd does not notice the change.
"""

import pytest

from torch_programs import run_torch_script

SCRIPT = """
    client.put(arguments["stream"], torch.full((4,), 3.0))
    weight = torch.nn.Parameter(torch.ones(4))
    inputs = torch.ones(4, requires_grad=True)
    loss = (weight * inputs).sum()
    try:
        client.get(arguments["stream"], out=weight.data)
        loss.backward()
        print(json.dumps(inputs.grad.tolist()))
    except (RuntimeError, rostrum.InvalidArgumentError):
        print(json.dumps("error"))
"""


@pytest.mark.xfail(reason=".data has its own version counter", raises=AssertionError, strict=True)
def test_backward_after_a_get_into_data_raises_or_is_right(shared_cluster, stream):
    assert run_torch_script(shared_cluster, SCRIPT, stream=stream) in ("error", [1, 1, 1, 1])
