# A put changed array-like values

**Found by:** An independent tester (a model).

**Symptom:** A DataFrame's integers were rounded to floats, and a unit and a tensor subclass's
attributes were dropped.

**Cause:** The put stored whatever `__array__` returned, and checked attributes only on NumPy
subclasses.

**Fix:** It refuses a value with a unit, declared integers that became floats, and tensor subclasses
with attributes or slots. Tried with pandas, Polars, Arrow, xarray and pint. Refusing all tables was
rejected, because homogeneous ones keep their elements.

An independent tester (a model) found three needless refusals, which are gone: a tensor subclass as
`out`, categories of floats, and a record with a field named `unit`.

**Cost:** Programs that put such values must convert them first. Row and column labels are still not
stored.

**Test:** `tests/regressions/clients/test_array_conversions.py`.
