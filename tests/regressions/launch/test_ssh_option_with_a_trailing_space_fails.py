"""`up --ssh` ignores a trailing space."""

from diskless_site import start_space


def check_start(site, suffix):
    result = start_space(site, site.start_ssh() + suffix, ["h1", "h2", "h3"], check=False)
    assert result.returncode == 0, result.stderr


def test_up_ignores_a_trailing_space(site):
    check_start(site, " ")
