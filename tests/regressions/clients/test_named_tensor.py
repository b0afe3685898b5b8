"""A put accepts a tensor with dimension names."""

from torch_programs import run_torch_script

SCRIPT = """
client.put("tensor", torch.ones(2, names=arguments["names"]))
print(json.dumps(client.get("tensor").data.tolist()))
"""


def test_named_tensor_is_stored(start_cluster):
    assert run_torch_script(start_cluster(3), SCRIPT, names=["atom"]) == [1, 1]
