#!/usr/bin/env bash
# Checks what `make dist` has built. With no argument it does all five parts.
#
# usage: scripts/check-dist.sh [again] [lint] [round] [upgrade] [upgrade-0.3]
#
#   again         builds the last commit from nothing in another folder, and expects the same hashes
#   lint          runs lintian
#   round         as root: boots a clean Debian with no network, installs the package, and holds a round
#   upgrade       likewise, on nodes that have held a round with the last release
#   upgrade-0.3   likewise from 0.3.0, whose protocol is another
#
# SUITE is the Debian release (bookworm). DEBIAN_MIRROR is where debootstrap gets it.
# OLD_PACKAGE is the last release's package, and OLDER_PACKAGE that of 0.3.0. Each is otherwise built from its commit.
set -euo pipefail
cd "$(dirname "$0")/.."
LAST_RELEASE=44c34d58
RELEASE_0_3=3abadb8a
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
    copy_debian round
    boot round
}

upgrade() {
    copy_debian upgrade
    cp "$OLD_PACKAGE" "$root/srv/old.deb"
    boot upgrade
}

upgrade-0.3() {
    copy_debian upgrade-0.3
    cp "$OLDER_PACKAGE" "$root/srv/old.deb"
    # That release took the time from timesyncd. chrony's package stays in apt's cache, for the upgrade to find.
    quietly chroot "$root" apt-get install --yes --purge systemd-timesyncd
    boot upgrade-0.3
}

# Builds the package of a commit, and exports its path in the variable that is named first.
build_release() {
    git clone --quiet --no-checkout . "$work/$2"
    git -C "$work/$2" checkout --quiet "$2"
    env -u CARGO_TARGET_DIR "$work/$2/scripts/dist.sh"
    export "$1=$(echo "$work/$2"/dist/*.deb)"
}

as_root() {
    if [[ $(id -u) == 0 ]]; then "$1"; else sudo --preserve-env=SUITE,DEBIAN_MIRROR,OLD_PACKAGE,OLDER_PACKAGE scripts/check-dist.sh "$1"; fi
}

quietly() { "$@" >"$work/log" 2>&1 || { cat "$work/log" && exit 1; }; }

# Sets `root` to a clean Debian with no compiler. Pebble stands in for Let's Encrypt, and a copy of chronyd for the time servers.
copy_debian() {
    [[ -d $work/debian ]] ||
        quietly debootstrap --variant=minbase --include=systemd-sysv,ca-certificates,procps,chrony,tzdata,curl,man-db,sudo,pebble \
            "${SUITE:-bookworm}" "$work/debian" ${DEBIAN_MIRROR:+"$DEBIAN_MIRROR"}
    root=$work/$1
    cp --archive "$work/debian" "$root"
    cp "$root/usr/sbin/chronyd" "$root/srv/time-server"
    cp dist/*.deb dist/*.tar.gz scripts/round-in-debian.sh "$root/srv"
}

boot() {
    cat >"$root/etc/systemd/system/check.service" <<END
[Unit]
Requires=multi-user.target
After=multi-user.target
SuccessAction=exit
FailureAction=exit

[Service]
Type=oneshot
ExecStart=/srv/round-in-debian.sh $1
TimeoutStartSec=15min
StandardOutput=file:/srv/log
END
    systemd-nspawn --quiet --directory "$root" --register=no --keep-unit --private-network --console=pipe \
        --boot systemd.unit=check.service </dev/null || true
    cat "$root/srv/log"
    [[ -e $root/srv/passed ]]
}

(($#)) || set -- again lint round upgrade upgrade-0.3
for part; do
    case $part in
        again | lint) $part ;;
        round) as_root round ;;
        upgrade)
            [[ ${OLD_PACKAGE:-} ]] || build_release OLD_PACKAGE $LAST_RELEASE
            as_root upgrade
            ;;
        upgrade-0.3)
            [[ ${OLDER_PACKAGE:-} ]] || build_release OLDER_PACKAGE $RELEASE_0_3
            as_root upgrade-0.3
            ;;
        *) echo "There is no part $part." >&2 && exit 2 ;;
    esac
done
