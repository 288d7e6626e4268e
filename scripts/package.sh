#!/usr/bin/env bash
# Packs a built parmix as a Debian package and a tarball, with the service, manual pages, completions and guides.
#
# usage: scripts/package.sh PARMIX OUT
set -euo pipefail
program=$(realpath "$1")
mkdir -p "$2"
out=$(realpath "$2")
cd "$(dirname "$0")/.."

umask 022
export LC_ALL=C.UTF-8 TZ=UTC
SOURCE_DATE_EPOCH=$(git log -1 --format=%ct)
export SOURCE_DATE_EPOCH
maintainer=$(git log -1 --format='%cn <%ce>')
version=$("$program" --version | cut -d' ' -f2)
# Commits before a release sort by date, and before that release.
git tag --points-at HEAD | grep -qx "v$version" ||
    version+="~$(date --date="@$SOURCE_DATE_EPOCH" +%Y%m%d.%H%M%S).$(git rev-parse HEAD | cut -c-8)"
git diff --quiet HEAD || version+=+modified

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
name=parmix-$version-$(uname -m)-linux
tree=$work/$name

# The tarball's tree, which fits both /usr and /usr/local.
put() { install -D --mode=644 "$1" "$tree/$2"; }
install -D --strip "$program" "$tree/bin/parmix"
for unit in parmix.service parmix-time.socket parmix-time@.service; do put "deploy/$unit" "lib/systemd/system/$unit"; done
put deploy/parmix.sysusers lib/sysusers.d/parmix.conf
put deploy/parmix.tmpfiles lib/tmpfiles.d/parmix.conf
"$program" completions bash | put /dev/stdin share/bash-completion/completions/parmix
"$program" completions fish | put /dev/stdin share/fish/vendor_completions.d/parmix.fish
"$program" completions zsh | put /dev/stdin share/zsh/site-functions/_parmix
mkdir -p "$tree/share/man/man1"
"$program" manual-pages "$tree/share/man/man1"
doc=share/doc/parmix
git ls-files docs | while read -r file; do put "$file" "$doc/${file#docs/}"; done
for file in deploy/alerts.yml deploy/chrony.conf deploy/nginx.conf CHANGELOG.md SECURITY.md LICENSE-*; do put "$file" "$doc/${file##*/}"; done
# Those files now lie side by side. A link to the source code becomes plain text.
sed -i -E 's#\]\((docs/|\.\./deploy/)#](#g; s#\]\(\.\./(CHANGELOG|SECURITY)#](\1#g;
    s#\[([^]]*)\]\((\.\./|journal/)[^)]*\)#\1#g' "$tree/$doc"/*.md
scripts/third-party-notices.py | put /dev/stdin "$doc/third-party-notices.txt"

tar --create --directory="$work" --format=ustar --sort=name --mtime="@$SOURCE_DATE_EPOCH" \
    --owner=0 --group=0 --numeric-owner "$name" | gzip --no-name >"$out/$name.tar.gz"

# Debian has its own places for the service, the licences and zsh's completions.
debian=$work/source/debian
mkdir -p "$debian"
cp deploy/debian/* deploy/parmix.{service,sysusers,tmpfiles} "$debian"
install -D --mode=644 --target-directory="$work/source/lib/systemd/system" deploy/parmix-time*
install -D --mode=644 deploy/chrony.conf "$work/source/etc/chrony/conf.d/parmix.conf"
rm -r "${tree:?}/lib" "$tree/$doc"/LICENSE-*
mv "$tree/share/zsh/site-functions" "$tree/share/zsh/vendor-completions"
mv "$tree" "$work/source/usr"
printf '%s\n' etc lib usr >"$debian/install"
control=$(<deploy/debian/control)
echo "${control/@MAINTAINER@/"$maintainer"}" >"$debian/control"
sed -n '/^Permission/,$ {s/^$/./; s/^/ /; p}' LICENSE-MIT >>"$debian/copyright"
cat >"$debian/changelog" <<END
parmix ($version) unstable; urgency=medium

  * See CHANGELOG.md.

 -- $maintainer  $(date --rfc-email --date="@$SOURCE_DATE_EPOCH")
END
(cd "$work/source" && dpkg-buildpackage --build=binary --no-sign --no-pre-clean) >"$work/log" 2>&1 ||
    { cat "$work/log" >&2 && exit 1; }
cp "$work"/parmix_*.deb "$out"

cd "$out"
sha256sum "parmix_${version}_"*.deb "$name.tar.gz" | tee SHA256SUMS
