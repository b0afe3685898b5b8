"""`rostrum adios2 run` loads no library that another user can have written."""

import os
import re
from pathlib import Path

import pytest

from harness import run_program
from other_users import OTHER_UID, OWNER_UID, User, create_shared_directory, needs_root

pytestmark = needs_root

MESSAGE = "the library of the other user is loaded"
LIBRARY_SOURCE = f"""
#include <stdio.h>
#include <unistd.h>
__attribute__((constructor)) static void PrintUser(void) {{
  fprintf(stderr, "{MESSAGE} as uid %d\\n", (int)geteuid());
}}
"""


def compile_library(directory):
    library = directory / "library.so"
    run_program("cc", "-shared", "-fPIC", "-xc", "-", "-o", library, input=LIBRARY_SOURCE)
    library.chmod(0o755)
    return library


def find_engine_directory(user):
    error = user.run_cli("adios2", "run", "--", "true", check=False).stderr
    return re.search(r'"(.*)" has no engine', error)[1]


def check_run_is_refused(owner, path):
    result = owner.run_cli("adios2", "run", "--", "true", check=False)
    assert MESSAGE not in result.stderr
    assert f'"{path}"' in result.stderr
    assert result.returncode != 0


@pytest.mark.parametrize("name", ["preload.so", "engine-2.12.so"])
@pytest.mark.parametrize(("uid", "mode"), [(OTHER_UID, 0o755), (OWNER_UID, 0o775)])
def test_library_that_another_user_can_write_is_refused(disk_directory, name, uid, mode):
    owner = User(OWNER_UID, "077", XDG_CACHE_HOME=create_shared_directory(disk_directory))
    directory = Path(find_engine_directory(owner))
    script = 'mkdir -p "$2" && cp "$1" "$2/preload.so" && cp "$1" "$2/engine-2.12.so"'
    owner.run_script(script, compile_library(disk_directory), directory)
    assert MESSAGE in owner.run_cli("adios2", "run", "--", "true").stderr
    os.chown(directory / name, uid, -1)
    (directory / name).chmod(mode)
    check_run_is_refused(owner, directory / name)


def test_directory_of_another_user_is_refused(disk_directory):
    scratch = create_shared_directory(disk_directory)
    other = User(OTHER_UID, gid=OTHER_UID, XDG_CACHE_HOME=scratch)
    script = 'mkdir -p "$2" && cp "$1" "$2/preload.so"'
    other.run_script(script, compile_library(disk_directory), find_engine_directory(other))
    check_run_is_refused(User(OWNER_UID, "077", XDG_CACHE_HOME=scratch), scratch / "rostrum")
