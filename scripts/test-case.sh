#!/usr/bin/env bash
# Runs the cases of one bug, by its number, on the source as it stands.
set -euo pipefail
cd "$(dirname "$0")/.."
make bins
tests/cases/run "${CARGO_TARGET_DIR:-target}/debug" "$1"
