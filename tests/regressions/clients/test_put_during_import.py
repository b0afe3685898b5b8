"""A put works while another thread is importing multiprocessing."""

import sys
import types


def test_put_with_a_partly_imported_module(shared_cluster, stream, monkeypatch):
    monkeypatch.setitem(sys.modules, "multiprocessing", types.ModuleType("multiprocessing"))
    assert shared_cluster.connect().put_async(stream, b"").result().version == 1
