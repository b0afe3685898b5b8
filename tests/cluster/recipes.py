"""Recipes for tests of lineage, and a put that relies on one."""

import time


def copy_input(inputs, _parameters):
    return bytes(inputs[0].data)


def repeat_bytes(inputs, _parameters):
    return bytes(inputs[0].data) * 3


def put_until_lineage(cluster, producer, name, data, lineage):
    """Repeat a put until the workers count, and return the version that relies on `lineage`."""

    def put_output():
        info = producer.put(name, data, lineage=lineage)
        if info.protection == "lineage":
            return info
        time.sleep(0.3)
        producer.retire(name, info.version)
        return None

    return cluster.wait_until(put_output, description="a put to rely on lineage")
