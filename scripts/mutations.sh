#!/usr/bin/env bash
# Breaks one safety rule at a time in a copy of the tree, and fails unless a test notices each break.
#
# usage: scripts/mutations.sh [PATCH...]        (default: tests/mutations/*.patch)
#        scripts/mutations.sh --only-apply      checks only that each patch still fits the code
#
# A patch begins with "# caught by: cargo test ...", "... scripts/test-page.sh FILE" or "... scripts/test-case.sh BUG". That command
# must pass without it. With it, the code must still compile and the command must fail. Logs stay in target/mutations.
# MUTATIONS_COPIES=8 shares the patches among eight copies at once. Each takes about 5 GB.
# Its context must match exactly: with fuzz, a hunk can slide into another function when the code changes.
set -euo pipefail

root=$(git -C "$(dirname "$0")" rev-parse --show-toplevel)
scratch=${MUTATIONS_DIR:-$root/target/mutations}
if [[ ${1:-} == --only-apply ]]; then
    stale=0
    for patch in "$root"/tests/mutations/*.patch; do
        patch -d "$root" -p1 --dry-run --force --fuzz=0 <"$patch" >/dev/null ||
            { echo "$patch does not apply; bring it up to date"; stale=1; }
    done
    exit $stale
fi
(($#)) || set -- "$root"/tests/mutations/*.patch
mapfile -t patches < <(realpath "$@")

command_of() { sed -n 's/^# caught by: //p' "$1" | head -n 1; }

# Patches with one command stay together, so that each copy builds few tests.
copies=${MUTATIONS_COPIES:-1}
if ((copies > 1)); then
    mapfile -t patches < <(for patch in "${patches[@]}"; do echo "$(command_of "$patch")|$patch"; done | sort | cut -d '|' -f 2)
    each=$(((${#patches[@]} + copies - 1) / copies)) pids=() failed=0
    for ((at = 0; at < ${#patches[@]}; at += each)); do
        MUTATIONS_COPIES=1 MUTATIONS_DIR=$scratch/$((at / each)) "$0" "${patches[@]:at:each}" &
        pids+=($!)
    done
    for pid in "${pids[@]}"; do wait "$pid" || failed=1; done
    exit $failed
fi

rm -rf "$scratch/tree"
mkdir -p "$scratch/tree" "$scratch/target"
# Tests look for the mail server beside their own build.
[[ -e $scratch/target/tools ]] || ln -sfT "$(realpath -m "${CARGO_TARGET_DIR:-$root/target}")/tools" "$scratch/target/tools"
(cd "$root" && git ls-files -z --cached --others --exclude-standard | tar -c --null -T -) |
    tar -x --touch -C "$scratch/tree"
cd "$scratch/tree"
export CARGO_TARGET_DIR=$scratch/target RUST_BACKTRACE=0

declare -A passes
failed=0
for patch in "${patches[@]}"; do
    name=$(basename "$patch" .patch) command=$(command_of "$patch")
    log=$scratch/$name.log
    if [[ -z $command ]] || ! patch -p1 --dry-run --force --fuzz=0 <"$patch" >"$log" 2>&1; then
        echo "$name: DOES NOT APPLY; bring the patch up to date"
        failed=1
        continue
    fi
    if [[ -z ${passes[$command]:-} ]] && ! $command >"$log" 2>&1 </dev/null; then
        echo "$name: FAILS WITH NOTHING BROKEN: $command; see $log"
        failed=1
        continue
    fi
    passes[$command]=yes
    patch -p1 --silent --fuzz=0 --no-backup-if-mismatch <"$patch"
    if $command >"$log" 2>&1; then
        echo "$name: NOT CAUGHT by $command"
        failed=1
    elif grep -q '^test result: FAILED' "$log"; then
        echo "$name: caught: $(grep -m 1 -A 1 'panicked at' "$log" | tail -n 1 | cut -c 1-120)"
    elif grep -q ' \.\.\. FAILED$' "$log"; then
        # The taint test has a harness of its own, which prints no summary.
        echo "$name: caught: $(grep -m 1 ' \.\.\. FAILED$' "$log" | cut -c 1-120)"
    elif grep -q '^✖ failing tests' "$log"; then
        echo "$name: caught: $(grep -m 1 '^✖' "$log" | cut -c 1-120)"
    elif grep -q 'THE BUG IS BACK' "$log"; then
        echo "$name: caught: $(grep -m 1 'BROKEN' "$log" | cut -c 1-120)"
    else
        echo "$name: DOES NOT COMPILE; see $log"
        failed=1
    fi
    patch -p1 --silent --fuzz=0 --no-backup-if-mismatch --reverse <"$patch"
done
exit $failed
