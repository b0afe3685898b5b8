"""`up --ssh "ssh $OPTIONS"` starts no node if the variable is empty.

Trigger: no fault. The value of --ssh ends with a space.

Cause: RemoteLauncher::CreateRemoteShell (src/launch/remote_launcher.cc) keeps the empty word that
boost::split yields, and ssh takes it for the host: "Could not resolve hostname :".
"""

import pytest

from diskless_site import start_space


def check_start(site, suffix):
    result = start_space(site, site.start_ssh() + suffix, ["h1", "h2", "h3"], check=False)
    assert result.returncode == 0, result.stderr


@pytest.mark.xfail(strict=False)
def test_up_ignores_a_trailing_space(site):
    check_start(site, " ")
