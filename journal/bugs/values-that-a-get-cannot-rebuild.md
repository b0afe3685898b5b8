# A put accepted values that a get could not rebuild

**Symptom:** An array of a NumPy 2 user dtype was acknowledged, and its whole object was then unreadable. A pandas or xarray table was stored without its labels. Five of the nine float8
types, and bfloat16 through DLPack, were refused.

**Cause:** The check for user dtypes was `isbuiltin == 2`, which holds only for the older API. `__array__` drops labels without an error. `np.from_dlpack` knows only NumPy's types.

**Fix:** A dtype is accepted only if each of its leaves has the type number of one of NumPy's own, and its titles are strings; a union of an integer and fields is refused too. A value with column names, coordinates,
an index, a name or a time zone is refused, with the conversion. A column with the default index under its own name loses nothing, so `dict(table)` works. The extension module reads the DLPack capsules that NumPy refuses.

**Cost:** Programs that put a `DataFrame` for its elements need `to_numpy()`.

**Test:** `tests/regressions/clients/test_array_conversions.py`. The label checks were also run on xarray, Polars, Arrow and Astropy objects.
