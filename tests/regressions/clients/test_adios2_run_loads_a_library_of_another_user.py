"""`rostrum adios2 run` preloads a library that another user has written, into the whole command.

Trigger: XDG_CACHE_HOME is on a shared filesystem, as docs/adios2.md requires. Either the owner has
the umask 002, with which `adios2 build` lets its group write the directories and libraries, or
another user has created `rostrum/adios2-CHECKSUM` there first. That name is the same for all users
of one installation, and the error of `adios2 run` prints it.

Cause: `BuildEngine` (src/cli/adios2_commands.cc) calls `create_directories` and leaves the modes
to the umask. `ExecuteWithEngine` checks only that `preload.so` exists, and `LoadEngine`
(src/adios2_engine/preload.c) only that the engine does.

ROSTRUM_TEST_ADIOS2_PREFIX names an installation of ADIOS2 2.11 or 2.12 that all users can read.
"""

import os
import re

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


def check_library_is_not_loaded(owner):
    result = owner.run_cli("adios2", "run", "--", "true", check=False)
    assert MESSAGE not in result.stderr


def check_built_engine_is_private(directory, umask):
    if not (prefix := os.environ.get("ROSTRUM_TEST_ADIOS2_PREFIX")):
        pytest.skip("needs ROSTRUM_TEST_ADIOS2_PREFIX")
    scratch = create_shared_directory(directory)
    owner = User(OWNER_UID, umask, XDG_CACHE_HOME=scratch / "owner/cache")
    other = User(OTHER_UID, XDG_CACHE_HOME=scratch / "owner/cache")
    owner.run_program("mkdir", "-p", "-m755", scratch / "owner", scratch / "owner/cache")
    engine_directory = find_engine_directory(other)
    owner.run_cli("adios2", "build", "--prefix", prefix)
    library = compile_library(directory)
    other.run_program("cp", library, f"{engine_directory}/preload.so", check=False)
    check_library_is_not_loaded(owner)


@pytest.mark.xfail(strict=False)
def test_group_cannot_replace_the_built_library(disk_directory):
    check_built_engine_is_private(disk_directory, umask="002")


@pytest.mark.xfail(strict=False)
def test_directory_of_another_user_is_refused(disk_directory):
    scratch = create_shared_directory(disk_directory)
    other = User(OTHER_UID, gid=OTHER_UID, XDG_CACHE_HOME=scratch)
    script = 'mkdir -p "$2" && cp "$1" "$2/preload.so"'
    other.run_script(script, compile_library(disk_directory), find_engine_directory(other))
    check_library_is_not_loaded(User(OWNER_UID, "077", XDG_CACHE_HOME=scratch))
