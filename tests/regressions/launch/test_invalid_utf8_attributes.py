"""Attributes that are not UTF-8 are an invalid argument."""

import os


def put_with_attributes(cluster, stream, attributes):
    arguments = ["put", f"{stream}/0", "-", "--attrs", os.fsdecode(attributes)]
    return cluster.run_cli(*arguments, input=b"x", text=False, check=False).returncode


def test_latin1_attributes_are_an_invalid_argument(shared_cluster, stream):
    assert put_with_attributes(shared_cluster, stream, '{"site": "Malmö"}'.encode("latin-1")) == 2
