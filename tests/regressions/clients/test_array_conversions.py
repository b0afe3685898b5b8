"""A put stores the elements that the caller sees or is refused, and a get writes only to `out`."""

import types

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


def test_labels_of_pandas_are_never_dropped(shared_cluster):
    script = """
    table = pandas.DataFrame({"id": [2**53 + 1, 2], "unit": [1, 2]})
    column, described_column = table["id"], pandas.Series([1, 2])
    described_column.attrs["unit"] = "nm"
    for value in (
        table, {"table": table}, column, column.rename(None)[1:], {"other": column},
        {"id": column.rename_axis("atom")}, described_column, table.set_index("id").index,
    ):
        for arguments in ({"data": value}, {"data": b"", "attrs": {"value": value}}):
            try:
                print(client.put("table", **arguments))
            except rostrum.InvalidArgumentError as error:
                assert "would be dropped" in str(error) and "to_numpy()" in str(error), error
    client.put("table", dict(table))
    print({name: array.tolist() for name, array in client.get("table").data.items()})
    """
    output = run_system_script(shared_cluster, "pandas", script)
    assert output == str({"id": [2**53 + 1, 2], "unit": [1, 2]})


class ArrayLike:
    def __array__(self, dtype=None, copy=None):
        return np.ones(2)


@pytest.mark.parametrize(
    ("base", "attributes"),
    [
        (ArrayLike, {"coords": {}}),  # xarray.DataArray
        (ArrayLike, {"dims": ("x",)}),  # xarray.Variable
        (dict, {"coords": {}}),  # xarray.Dataset
        (ArrayLike, {"column_names": ["x"]}),  # pyarrow.Table
        (ArrayLike, {"dtype": types.SimpleNamespace(time_zone="CET")}),  # polars.Series
        (ArrayLike, {"dtype": types.SimpleNamespace(fields=["x", "y"])}),
    ],
)
def test_labelled_container_is_refused(shared_cluster, base, attributes):
    with pytest.raises(rostrum.InvalidArgumentError, match="would be dropped"):
        shared_cluster.connect().put("refused", type("Container", (base,), attributes)())


def make_user_dtype():
    """NumPy's own example of its DType API."""
    return pytest.importorskip("numpy._core._multiarray_umath")._get_sfloat_dtype()(1.0)


@pytest.mark.parametrize(
    "make_dtype",
    [
        make_user_dtype,
        lambda: np.dtype([("inner", [("x", make_user_dtype())])]),
        lambda: np.dtype({"names": ["x"], "formats": ["f8"], "titles": [("a", "b")]}),
        lambda: np.dtype({"names": ["x"], "formats": ["f8"], "titles": [0]}),
        lambda: np.dtype(("<i4", [("low", "<i2"), ("high", "<i2")])),
    ],
)
def test_dtype_that_a_get_cannot_rebuild_is_refused(shared_cluster, make_dtype):
    client, dtype = shared_cluster.connect(), make_dtype()
    client.put("cached_dtype", np.zeros(2))
    with pytest.raises(rostrum.InvalidArgumentError, match=r"'energy'.*astype"):
        client.put("refused", {"x": np.zeros(2), "energy": np.zeros(2, dtype)})
    with pytest.raises(rostrum.InvalidArgumentError, match="astype"):
        client.allocate("refused", 2, dtype)


def test_every_accepted_dtype_comes_back(shared_cluster, stream):
    ml_dtypes = pytest.importorskip("ml_dtypes")
    dtypes = [
        *(np.dtype(code) for code in np.typecodes["All"] if code != "O"),
        *map(np.dtype, [">f8", "M8[3h]", "m8[ns]", "U3", "S3", "V3", [], [("x", "S0")]]),
        np.dtype({"names": ["x", "y"], "formats": ["u1", "f8"], "titles": ["", None]}),
        np.dtype([("x", "u1"), ("y", "f8", (2, 0)), ("z", ml_dtypes.bfloat16, 2)], align=True),
        *(np.dtype(getattr(ml_dtypes, name)) for name in dir(ml_dtypes) if "float8" in name),
    ]
    arrays = {str(index): np.zeros(3, dtype) for index, dtype in enumerate(dtypes)}
    client = shared_cluster.connect()
    client.put(stream, arrays)
    for name, array in client.get(stream).data.items():
        assert (array.dtype, array.shape) == (arrays[name].dtype, arrays[name].shape)


def test_out_with_overlapping_elements_is_refused(shared_cluster, stream):
    client = shared_cluster.connect()
    client.put(stream, np.arange(6.0).reshape(3, 2))
    windows = np.lib.stride_tricks.sliding_window_view(np.zeros(4), 2, writeable=True)
    with pytest.raises(rostrum.InvalidArgumentError, match="share their memory"):
        client.get(stream, out=windows)
    assert client.get(stream, out=np.zeros((3, 4))[::-1, ::3]).data[2, 1] == 5


def test_categories_are_refused_only_if_they_would_be_rounded(shared_cluster):
    values = 'pandas.Series(items, dtype="category") for items in ([1.5], [2**53 + 1, None])'
    output = run_system_script(shared_cluster, "pandas", PUT_SCRIPT.format(values=values))
    assert output.splitlines() == ["[1.5]", "refused"]


def test_record_can_have_a_field_named_unit(shared_cluster, stream):
    client = shared_cluster.connect()
    client.put(stream, np.rec.array(np.ones(2, [("unit", "i4")]))[0])
    assert client.get(stream).data["unit"] == 1


class Quantity(ArrayLike):
    units = "nm"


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
