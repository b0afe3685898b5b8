"""Without `ml_dtypes`, `fill_value=1.0` fills a bfloat16 array with 9.2e-41, and gives no error.

Trigger: no fault. PyTorch is installed but `ml_dtypes` is not, and `fill_value` is positive.

Cause: Step._encode_fill_value (python/rostrum/steps.py) calls np.array(value, dtype) with the
one-field structured dtype that holds the bits, so the value becomes an integer bit pattern. Its
check that the value is unchanged omits the kind "V".
"""

import pytest

from client_programs import run_system_script

SCRIPT = """
    ones = torch.ones(2, dtype=torch.{dtype})
    client.put("{stream}/0", rostrum.Block(ones, 0, 4), step=1)
    out = torch.zeros(4, dtype=torch.{dtype})
    try:
        client.get_step("{stream}", name_count=1).read(out=out, fill_value=1.0)
        print(out.tolist())
    except rostrum.InvalidArgumentError:
        print("refused")
"""


def read_with_fill_value(cluster, stream, dtype):
    query = 'print(importlib.util.find_spec("ml_dtypes"))'
    if run_system_script(cluster, "importlib.util", query) != "None":
        pytest.skip("needs an interpreter without ml_dtypes")
    return run_system_script(cluster, "torch", SCRIPT.format(stream=stream, dtype=dtype))


@pytest.mark.xfail(strict=False)
def test_gap_has_the_fill_value_or_the_call_is_refused(shared_cluster, stream):
    result = read_with_fill_value(shared_cluster, stream, "bfloat16")
    assert result in ("[1.0, 1.0, 1.0, 1.0]", "refused")
