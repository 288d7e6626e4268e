#!/usr/bin/env bash
# Builds the Debian package and the tarball into dist/. The same commit, Rust and system packages give the same
# bytes, in any folder and at any time.
set -euo pipefail
cd "$(dirname "$0")/.."

target=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}/dist")
cargo fetch --locked --quiet --target "$(rustc --print host-tuple)"

# No path of this machine may reach the program. Where two prefixes match, the later one wins.
paths=("$PWD=/parmix" "$target=/target"
    "$(rustc --print sysroot)/lib/rustlib/src/rust=/rustc/$(rustc -vV | sed -n 's/^commit-hash: //p')")
for registry in "${CARGO_HOME:-$HOME/.cargo}"/registry/src/*; do paths+=("$registry=/crates"); done

# RUSTFLAGS would replace the flags in .cargo/config.toml, and --config adds to them.
unset RUSTFLAGS CARGO_ENCODED_RUSTFLAGS
CFLAGS=$(printf -- '-ffile-prefix-map=%s ' "${paths[@]}") \
    cargo build --release --locked --package parmix-cli --target-dir "$target" \
    --config "target.'cfg(unix)'.rustflags = [$(printf "'--remap-path-prefix=%s'," "${paths[@]}")]"

scripts/check-release.sh "$target/release/parmix"
rm -rf dist
scripts/package.sh "$target/release/parmix" dist
