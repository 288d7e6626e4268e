#!/usr/bin/env bash
# Fails if the released parmix holds anything of the lab.
#
# usage: scripts/check-release.sh PARMIX [LIAR]
#
# LIAR is parmix-liar. It must hold everything that is looked for, so that a rename cannot blind this check.
set -euo pipefail
cd "$(dirname "$0")/.."

lab_parts() {
    cargo tree --locked --package "$1" --edges normal,build --prefix none --format '{p} {f},' |
        grep -E '^parmix-(lab|conformance) |^parmix-.*[ ,]lab,' || true
}
fail() { echo "$@" >&2 && exit 1; }

lab_parts parmix-lab | grep '^parmix-crypto' >/dev/null || fail "The lab's own features were not found."
found=$(lab_parts parmix-cli)
[[ -z $found ]] || fail "parmix is built with parts of the lab: $found"

# Symbols hold the names of crates, modules and types, and hazmat's hashes have tags of their own.
for name in parmix_lab parmix_crypto6hazmat 'parmix v3 hazmat' Outlet; do
    [[ $# == 1 ]] || grep -qF "$name" "$2" || fail "$2 does not hold '$name'; bring this check up to date."
    ! grep -qF "$name" "$1" || fail "$1 holds '$name'."
done
echo "$1 holds nothing of the lab."
