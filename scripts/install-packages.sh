#!/bin/sh
# Installs those of the given Debian packages that are missing. Needs root or sudo only if some are.
set -eu

if ! command -v dpkg-query >/dev/null; then
  echo "This system has no dpkg; assuming that equivalents of these packages exist: $*" >&2
  exit 0
fi

missing=
for package in "$@"; do
  dpkg-query --show --showformat='${db:Status-Status}\n' "$package" 2>/dev/null |
    grep -qx installed || missing="$missing $package"
done
[ -n "$missing" ] || exit 0

echo "Installing with apt-get, which needs root:$missing" >&2
[ "$(id -u)" = 0 ] && sudo= || sudo=sudo
$sudo apt-get update -qq
# shellcheck disable=SC2086
$sudo env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends $missing
