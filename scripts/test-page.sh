#!/usr/bin/env bash
# Runs one file of the pages' tests on the source as it stands, such as test/unit/timing.test.ts.
set -euo pipefail
cd "$(dirname "$0")/.."
if [[ $1 == test/browser/* || $1 == test/console/* ]]; then
    # The pages are compiled into parmix.
    make web bins
else
    make web/node_modules/.package-lock.json
fi
cd web && npx tsx --test --test-reporter spec "$1"
