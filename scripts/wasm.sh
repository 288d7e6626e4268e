#!/bin/sh
# Builds crates/audit into web/dist/verifier.wasm, which is committed so that cargo needs no WebAssembly toolchain.
# verifier.txt beside it says what it was built from, and with what.
#
# usage: scripts/wasm.sh                  builds it
#        scripts/wasm.sh --check-sources  fails if the sources have changed since; needs no toolchain
#        scripts/wasm.sh --check-bytes    builds it again, and fails unless the bytes are the same
set -eu
cd "$(dirname "$0")/.."
TARGET=$(realpath -m "${CARGO_TARGET_DIR:-target}")
RUST=$TARGET/tools/debian-rust/usr/bin
WASM=web/dist/verifier.wasm
NOTE=web/dist/verifier.txt
BUILT=$TARGET/wasm/wasm32-wasip1/release/parmix_audit.wasm

sha256() { sha256sum | cut -d' ' -f1; }

# A hash of this script, of every crate's version and features, and of the code of our own crates.
sources() {
    crates=$(cargo tree --locked --package parmix-audit --target wasm32-wasip1 --edges normal,build --prefix none --format '{p} {f}' |
        sed 's/ (.*)//' | LC_ALL=C sort -u)
    [ -n "$crates" ]
    {
        echo "$crates"
        for name in $(echo "$crates" | sed -n 's/^parmix-\([a-z]*\) .*/\1/p'); do
            find "crates/$name/src" -name '*.rs' | LC_ALL=C sort | xargs sha256sum
        done
        sha256sum scripts/wasm.sh
    } | sha256
}

toolchain() {
    [ -x "$RUST/rustc" ] || { echo "no toolchain" && return; }
    echo "$("$RUST/rustc" --version | cut -d' ' -f1,2) on $(uname -m)," \
        $(dpkg-query --show --showformat '${Package}=${Version}\n' libstd-rust-web-dev lld-22 rust-web-src wasi-libc)
}

# The target is WASI. Debian's C library for it has no threads, so those functions become imports, which nothing calls.
# No path or line number goes into the module.
# `usize` has 32 bits there, so an overflow in our own code stops the audit.
# Most crates are built for size. The level of parmix-audit is also that of the link, where loops become vectors.
build() {
    flags="-Clinker=wasm-ld-22 -Clink-self-contained=no -Lnative=/usr/lib/wasm32-wasi -Ctarget-feature=+simd128"
    flags="$flags -Clink-arg=--import-undefined -Clink-arg=--export=__wasm_call_ctors -Clink-arg=--strip-all"
    flags="$flags -Zlocation-detail=none"
    set -- lto='"fat"' codegen-units=1 panic='"abort"' debug=false opt-level='"s"' package.parmix-audit.opt-level=2
    for crate in blake3 curve25519-dalek fiat-crypto parmix-crypto parmix-simd sha2; do set -- "$@" "package.$crate.opt-level=3"; done
    for crate in audit download protocol record; do set -- "$@" "package.parmix-$crate.overflow-checks=true"; done
    RUSTC="$RUST/rustc" RUSTC_BOOTSTRAP=1 "$RUST/cargo" fetch --locked --target wasm32-wasip1 -Zbuild-std=std,panic_abort
    env -i PATH=/usr/bin:/bin CARGO_HOME="${CARGO_HOME:-$HOME/.cargo}" RUSTC="$RUST/rustc" RUSTC_BOOTSTRAP=1 RUSTFLAGS="$flags" \
        "$RUST/cargo" rustc --frozen --release --package parmix-audit --crate-type cdylib --target wasm32-wasip1 \
        --target-dir "$TARGET/wasm" -Zbuild-std=std,panic_abort $(printf -- '--config=profile.release.%s ' "$@")
}

noted() { sed -n "s/^$1: //p" "$NOTE"; }
stale() { echo "$WASM $1; run \`make wasm\`, and commit what changes" >&2 && exit 1; }

case ${1:-} in
    "")
        from=$(sources)
        build
        install -m 644 "$BUILT" "$WASM"
        printf 'sha256: %s\nsources: %s\ntoolchain: %s\n' "$(sha256 <"$WASM")" "$from" "$(toolchain)" >"$NOTE"
        ;;
    --check-sources)
        [ "$(noted sha256)" = "$(sha256 <"$WASM")" ] || stale "is not the file that $NOTE names"
        [ "$(noted sources)" = "$(sources)" ] || stale "was built from other sources"
        ;;
    --check-bytes)
        # Debian replaces its compiler every few months, and stops serving the old one. That is no fault of a commit.
        if [ "$(noted toolchain)" != "$(toolchain)" ]; then
            echo "Warning: $WASM was not built again. It needs $(noted toolchain), and this machine has $(toolchain)." >&2
            echo "Run \`make wasm\` to move to that." >&2
            exit 0
        fi
        build
        cmp "$BUILT" "$WASM" || stale "is not what its sources build"
        ;;
    *) echo "usage: $0 [--check-sources | --check-bytes]" >&2; exit 2 ;;
esac
