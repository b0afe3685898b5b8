"""After `get_state`, a fused optimizer silently applies each moment to the wrong weight.

Trigger: no fault besides the restart. A model in `channels_last` (or any parameter that is not in
row-major order), and `fused=True` in Adam, AdamW or SGD. It needs PyTorch 2.4, which has fused
optimizers for the CPU; set ROSTRUM_TEST_TORCH_PYTHON.

Cause: _StateEncoder._add_tensor and _build_value (python/rostrum/_training_state.py) keep no
strides, so every tensor returns in row-major order. `Optimizer.load_state_dict` adopts those
tensors as they are, and the fused kernels walk the memory of a parameter and of its state together.
"""

import pytest

from torch_programs import run_torch_script

SCRIPT = """
    import io

    if tuple(map(int, torch.__version__.split(".")[:2])) < (2, 4):
        print("null")
        sys.exit()

    def create_trainer():
        torch.manual_seed(0)
        model = torch.nn.Conv2d(3, 4, 3).to(memory_format=getattr(torch, arguments["format"]))
        return model, torch.optim.AdamW(model.parameters(), lr=0.01, fused=True)

    def train(model, optimizer, steps):
        for step in steps:
            batch = torch.randn(2, 3, 5, 5, generator=torch.Generator().manual_seed(step))
            optimizer.zero_grad()
            model(batch).square().mean().backward()
            optimizer.step()
        return model.weight.detach()

    model, optimizer = create_trainer()
    train(model, optimizer, range(5))
    state = {"model": model.state_dict(), "optimizer": optimizer.state_dict()}
    if arguments["uses_rostrum"]:
        put_state(client, arguments["stream"], state)
        saved_state = get_state(client, arguments["stream"])
    else:
        torch.save(state, file := io.BytesIO())
        saved_state = torch.load(io.BytesIO(file.getvalue()))
    expected_weight = train(model, optimizer, range(5, 10))

    model, optimizer = create_trainer()
    model.load_state_dict(saved_state["model"])
    optimizer.load_state_dict(saved_state["optimizer"])
    print((train(model, optimizer, range(5, 10)) - expected_weight).abs().max().item())
"""


def check_resume(cluster, stream, **arguments):
    difference = run_torch_script(cluster, SCRIPT, stream=stream, **arguments)
    if difference is None:
        pytest.skip("needs PyTorch 2.4 or later in ROSTRUM_TEST_TORCH_PYTHON")
    assert difference == 0, f"five steps after the resume, a weight is off by {difference}"


@pytest.mark.xfail(strict=False)
def test_resumed_training_equals_the_uninterrupted_one(shared_cluster, stream):
    check_resume(shared_cluster, stream, format="channels_last", uses_rostrum=True)
