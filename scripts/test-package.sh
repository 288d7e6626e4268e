#!/usr/bin/env bash
# Packs a built parmix twice, and checks what comes out. scripts/check-dist.sh is the slow and thorough check.
#
# usage: scripts/test-package.sh PARMIX
set -euo pipefail
program=$(realpath "$1")
cd "$(dirname "$0")/.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
fail() { echo "$@" >&2 && exit 1; }

export DPKG_DEB_COMPRESSOR_LEVEL=0
scripts/package.sh "$program" "$work/first" >/dev/null
(umask 077 && TZ=Asia/Tokyo LC_ALL=C scripts/package.sh "$program" "$work/second" >/dev/null)
diff "$work"/{first,second}/SHA256SUMS || fail "Packing depends on the time, the folder or the environment."

cd "$work"
dpkg-deb --raw-extract first/*.deb deb
mkdir tar && tar --extract --file first/*.tar.gz --strip-components=1 --directory tar
cmp {deb/usr,tar}/bin/parmix
cmp "$(find deb -name parmix.service)" tar/lib/systemd/system/parmix.service
for unit in parmix-time.socket parmix-time@.service; do cmp "$(find deb -name $unit)" tar/lib/systemd/system/$unit; done
grep -qx 'authselectmode require' deb/etc/chrony/conf.d/parmix.conf || fail "The package does not set up NTS."
[[ $(dpkg-deb --field first/*.deb Depends) == *chrony*tzdata* ]] || fail "The package lacks chrony or tzdata."
! grep -q timesyncd deb/DEBIAN/control || fail "The package names a time daemon that has no NTS."

# An upgrade of a node with one round, which has this version and these marks, and of which `parmix status` says this.
upgrade() {
    local round=$work/root/var/lib/parmix/node/rounds/0123
    rm -rf "$work/root" && mkdir -p "$round" "$work/root/bin"
    printf '{\n  "version": %s,\n' "$1" >"$round/manifest.json"
    for mark in $2; do touch "$round/$mark"; done
    printf '#!/bin/sh\necho %q\n' "$3" >"$work/root/bin/setpriv" && chmod +x "$work/root/bin/setpriv"
    DPKG_ROOT=$work/root PATH=$work/root/bin:$PATH deb/DEBIAN/preinst upgrade 0.3.0 2>&1
}
for status in '' '{"phase":"intake"}' '{"phase":"answers-published"}'; do
    ! said=$(upgrade 3 approved "$status") && [[ $said == *"round 0123"* ]] || fail "The package replaces a running round: $status"
done
upgrade 3 approved '{"given_up":true}' && upgrade 3 approved '{"phase":"published"}' && upgrade 3 'approved ended.json' '' &&
    upgrade 3 'approved retired' '' && upgrade 3 '' '' && upgrade 4 approved '' || fail "The package refuses an upgrade that is safe."
for phase in intake answers-published published; do
    ! said=$(upgrade 4 begun "{\"phase\":\"$phase\"}") && [[ $said == *"round 0123"* ]] || fail "The package replaces a round of version 4: $phase"
done
upgrade 4 begun '{"phase":"ready"}' && upgrade 4 'begun retired' '{"phase":"published"}' && upgrade 5 begun '{"phase":"intake"}' ||
    fail "The package refuses an upgrade from version 4 that is safe."

commands=$(tar/bin/parmix --help | sed -n '/^Commands:/,/^$/ s/^  \([a-z-]\+\).*/\1/p' | grep -vx help)
for root in deb/usr tar; do
    for command in $commands; do
        page=$(man --warnings --no-justification --manpath "$root/share/man" "parmix-$command" 2>&1)
        [[ $page == *"parmix $command"* && $page != *warning:\ * ]] || fail "$root has no sound manual page for $command: $page"
    done
    bash -c ". $root/share/bash-completion/completions/parmix && complete -p parmix" >/dev/null
    grep -ohP '\]\(\K(?!https?:)[^)#]+' "$root"/share/doc/parmix/*.md | while read -r link; do
        [[ -e $root/share/doc/parmix/$link ]] || fail "A guide in $root links to $link, which is missing."
    done
done
grep -q '^rustls v' tar/share/doc/parmix/third-party-notices.txt || fail "The libraries' notices are missing."
echo "The package and the tarball are complete, and packing them is reproducible."
