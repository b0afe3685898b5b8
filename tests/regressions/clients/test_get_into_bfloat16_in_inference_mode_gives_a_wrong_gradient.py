"""Autograd notices a get into a bfloat16 parameter in `torch.inference_mode()`."""

from torch_programs import run_torch_script

SCRIPT = """
    dtype = getattr(torch, arguments["dtype"])
    client.put(arguments["stream"], new_weight := torch.full((4,), 3, dtype=dtype))
    weight = torch.nn.Parameter(torch.ones(4, dtype=dtype))
    inputs = torch.ones(4, dtype=dtype, requires_grad=True)
    loss = (weight * inputs).sum()
    with torch.inference_mode():
        if arguments["uses_get"]:
            client.get(arguments["stream"], out=weight)
        else:
            weight.copy_(new_weight)
    try:
        loss.backward()
        print(json.dumps(inputs.grad.tolist()))
    except RuntimeError:
        print(json.dumps("error"))
"""


def check_gradient(cluster, stream, **arguments):
    gradient = run_torch_script(cluster, SCRIPT, stream=stream, **arguments)
    assert gradient in ("error", [1, 1, 1, 1])


def test_backward_raises_or_is_right(shared_cluster, stream):
    check_gradient(shared_cluster, stream, dtype="bfloat16", uses_get=True)
