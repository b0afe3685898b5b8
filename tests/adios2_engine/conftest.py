import contextlib

import pytest
from installations import ENVIRONMENT_NAMES, Installation, Workspace


def pytest_generate_tests(metafunc):
    """Run each test with every environment, or with those that its `environments` mark lists."""
    mark = metafunc.definition.get_closest_marker("environments")
    names = [name for name in ENVIRONMENT_NAMES if (name in mark.args if mark else name != "warpx")]
    # One worker runs all tests of an environment, so that it compiles each program once.
    parameters = [pytest.param(name, marks=pytest.mark.xdist_group(name)) for name in names]
    metafunc.parametrize("installation", parameters, indirect=True)


@pytest.fixture(scope="session")
def built_installations():
    return {}


@pytest.fixture
def installation(request, built_installations, tmp_path_factory):
    if request.param not in built_installations:
        directory = tmp_path_factory.mktemp("engine")
        built_installations[request.param] = Installation(request.param, directory).build_engine()
    return built_installations[request.param]


@pytest.fixture
def workspace(installation, shared_cluster, disk_directory):
    with contextlib.closing(Workspace(installation, shared_cluster, disk_directory)) as workspace:
        yield workspace


@pytest.fixture
def fault_workspace(installation, start_cluster, disk_directory):
    """Like `workspace`, with four nodes that the test may kill."""
    cluster = start_cluster(4)
    with contextlib.closing(Workspace(installation, cluster, disk_directory)) as workspace:
        yield workspace
