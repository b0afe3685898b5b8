"""A put stores the elements that the caller sees or is refused, and a get writes only to `out`."""

import numpy as np
import pytest

import rostrum
from client_programs import run_system_script

PUT_SCRIPT = """
    for value in ({values}):
        try:
            client.put("value", value)
            print(client.get("value").data.tolist())
        except rostrum.InvalidArgumentError:
            print("refused")
"""


def test_table_whose_integers_would_be_rounded_is_refused(shared_cluster):
    values = 'pandas.DataFrame({"id": [2**53 + 1], "unit": [item]}) for item in (0.5, 1)'
    output = run_system_script(shared_cluster, "pandas", PUT_SCRIPT.format(values=values))
    assert output.splitlines() == ["refused", str([[2**53 + 1, 1]])]


def test_categories_are_refused_only_if_they_would_be_rounded(shared_cluster):
    values = 'pandas.Series(items, dtype="category") for items in ([1.5], [2**53 + 1, None])'
    output = run_system_script(shared_cluster, "pandas", PUT_SCRIPT.format(values=values))
    assert output.splitlines() == ["[1.5]", "refused"]


def test_record_can_have_a_field_named_unit(shared_cluster, stream):
    client = shared_cluster.connect()
    client.put(stream, np.rec.array(np.ones(2, [("unit", "i4")]))[0])
    assert client.get(stream).data["unit"] == 1


class Quantity:
    units = "nm"

    def __array__(self, dtype=None, copy=None):
        return np.ones(2)


class SlotQuantity(np.ndarray):
    __slots__ = ("scale",)

    def __array_finalize__(self, _):
        self.scale = 1e-9


@pytest.mark.parametrize("value", [Quantity(), np.ones(2).view(SlotQuantity)])
def test_value_with_a_unit_is_refused(shared_cluster, value):
    with pytest.raises(rostrum.InvalidArgumentError, match="would be dropped"):
        shared_cluster.connect().put("refused", value)


def test_get_changes_only_the_fields_of_out(shared_cluster, stream):
    client = shared_cluster.connect()
    dtype = np.dtype([("x", "f8"), ("y", "f8"), ("z", "f8")])
    for fields, expected in [(["x", "z"], (1, 7, 3)), (["x", "y"], (1, 2, 7))]:
        client.put(stream, {"particles": np.array([(1, 2, 3)] * 4, dtype)[fields]})
        first, second = (np.full(4, 7, dtype) for _ in range(2))
        client.get(stream, out={"particles": first[fields]})
        client.get(stream, array="particles", out=second[fields])
        assert first.tolist() == second.tolist() == [expected] * 4


def test_byte_swapped_bfloat16_is_refused(shared_cluster):
    dtype = np.dtype(pytest.importorskip("ml_dtypes").bfloat16)
    with pytest.raises(rostrum.InvalidArgumentError, match="portable"):
        shared_cluster.connect().put("refused", np.ones(2, dtype).view(dtype.newbyteorder()))
