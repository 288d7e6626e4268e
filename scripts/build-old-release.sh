#!/usr/bin/env bash
# Builds `parmix` 0.3.0, or that of the commit which is given second, from this repository's history into a folder, for the tests of an upgrade.
# Their votes are tiny, so only the arithmetic is optimised.
set -euo pipefail
COMMIT=${2:-3abadb8a}
mkdir -p "$1"
out=$(realpath "$1")
cd "$(dirname "$0")/.."
git cat-file -e "$COMMIT^{commit}" || {
    echo "This needs commit $COMMIT, so a clone with its history. In a shallow one, run: git fetch --unshallow" >&2
    exit 1
}
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
git archive $COMMIT | tar -x -C "$work"
cd "$work"
cat >>Cargo.toml <<END

[profile.cheap]
inherits = "release"
opt-level = 0
debug = false
lto = "off"
strip = true
package = { curve25519-dalek = { opt-level = 2 }, parmix-simd = { opt-level = 2 }, blake3 = { opt-level = 2 } }
END
cargo build --quiet --locked --profile cheap --package parmix-cli --bin parmix --target-dir target
cp target/cheap/parmix "$out/parmix.new"
mv "$out/parmix.new" "$out/parmix"
