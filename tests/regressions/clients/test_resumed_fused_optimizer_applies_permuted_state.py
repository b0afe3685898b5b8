"""`get_state` keeps the memory order of tensors, on which fused optimizers rely."""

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


ORDER_SCRIPT = """
    weight = torch.rand(2, 3, 4, 5)
    tensors = [
        weight,
        weight.permute(2, 0, 3, 1),
        weight.to(memory_format=torch.channels_last),
        weight.bfloat16().to(memory_format=torch.channels_last),
        torch.rand(3, 2).T,
    ]
    put_state(client, arguments["stream"], tensors)
    copies = get_state(client, arguments["stream"])
    assert all(map(torch.equal, copies, tensors))
    assert copies[0].data_ptr() == copies[1].data_ptr()
    print(json.dumps([[tensor.stride() for tensor in group] for group in (copies, tensors)]))
"""


def test_tensors_keep_their_strides(shared_cluster, stream):
    strides, expected_strides = run_torch_script(shared_cluster, ORDER_SCRIPT, stream=stream)
    assert strides == expected_strides


def check_resume(cluster, stream, **arguments):
    difference = run_torch_script(cluster, SCRIPT, stream=stream, **arguments)
    if difference is None:
        pytest.skip("needs PyTorch 2.4 or later in ROSTRUM_TEST_TORCH_PYTHON")
    assert difference == 0, f"five steps after the resume, a weight is off by {difference}"


def test_resumed_training_equals_the_uninterrupted_one(shared_cluster, stream):
    check_resume(shared_cluster, stream, format="channels_last", uses_rostrum=True)
