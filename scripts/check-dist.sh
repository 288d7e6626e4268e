#!/usr/bin/env bash
# Checks what `make dist` has built. With no argument it does all three parts.
#
# usage: scripts/check-dist.sh [again] [lint] [round]
#
#   again   builds the last commit from nothing in another folder, and expects the same hashes
#   lint    runs lintian
#   round   as root: boots a clean Debian with no network, installs the package, and holds a round
#
# SUITE is the Debian release (bookworm). DEBIAN_MIRROR is where debootstrap gets it.
set -euo pipefail
cd "$(dirname "$0")/.."
work=$(mktemp -d --tmpdir=/var/tmp)
trap 'rm -rf --one-file-system "$work"' EXIT

again() {
    git clone --quiet . "$work/another/folder"
    # The crates' sources get another path too.
    mkdir "$work/cargo"
    find "${CARGO_HOME:-$HOME/.cargo}" -maxdepth 1 \( -name registry -o -name 'config*' \) -exec ln -s {} "$work/cargo" \;
    (umask 077 && CARGO_HOME=$work/cargo TZ=Asia/Tokyo env -u CARGO_TARGET_DIR "$work/another/folder/scripts/dist.sh")
    diff dist/SHA256SUMS "$work/another/folder/dist/SHA256SUMS" ||
        { echo "The builds differ. Was everything committed before \`make dist\`?" >&2 && exit 1; }
    echo "Two builds gave the same bytes."
}

lint() {
    lintian --fail-on error,warning dist/*.deb
    echo "lintian found nothing."
}

round() {
    [[ $(id -u) == 0 ]] || exec sudo --preserve-env=SUITE,DEBIAN_MIRROR scripts/check-dist.sh round
    root=$work/debian
    # No compiler. Pebble stands in for Let's Encrypt.
    debootstrap --variant=minbase --include=systemd,ca-certificates,procps,chrony,tzdata,curl,man-db,sudo,pebble \
        "${SUITE:-bookworm}" "$root" ${DEBIAN_MIRROR:+"$DEBIAN_MIRROR"} >"$work/log" || { cat "$work/log" && exit 1; }
    cp dist/*.deb dist/*.tar.gz scripts/round-in-debian.sh "$root/srv"
    cat >"$root/etc/systemd/system/check.service" <<END
[Unit]
Requires=multi-user.target
After=multi-user.target
SuccessAction=exit
FailureAction=exit

[Service]
Type=oneshot
ExecStart=/srv/round-in-debian.sh
TimeoutStartSec=15min
StandardOutput=file:/srv/log
END
    systemd-nspawn --quiet --directory "$root" --register=no --keep-unit --private-network --console=pipe \
        --boot systemd.unit=check.service </dev/null || true
    cat "$root/srv/log"
    [[ -e $root/srv/passed ]]
}

(($#)) || set -- again lint round
for part; do
    case $part in
        again | lint | round) $part ;;
        *) echo "There is no part $part." >&2 && exit 2 ;;
    esac
done
