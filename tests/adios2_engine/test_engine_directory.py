"""Only the user can write the libraries that `rostrum adios2 build` compiles."""

import os

import pytest
from installations import Installation


@pytest.mark.environments("2.12-serial")
def test_engine_is_private_under_any_umask(installation, tmp_path):
    old_umask = os.umask(0)
    try:
        Installation(installation.name, tmp_path).build_engine()
    finally:
        os.umask(old_umask)
    paths = list(tmp_path.rglob("*"))
    assert {"preload.so", "engine-2.12.so"} < {path.name for path in paths}
    assert [path for path in paths if path.stat().st_mode & 0o077] == []
