#!/usr/bin/env bash
# Runs every property test on new cases. To repeat a run, give the seed that it printed.
set -euo pipefail
cd "$(dirname "$0")/.."
export PROPTEST_RNG_SEED=${1:-$SRANDOM}
# A property test's arguments are drawn: `fn name(value in strategy)` or `fn name(value: Type)`, within `proptest!`.
names=$(git grep -lz 'proptest!' -- '*.rs' | xargs -0 perl -0ne 'print "$1\n" while /#\[test\]\s*fn (\w+)\(\s*[^)\s]/g')
echo "Property tests with the seed $PROPTEST_RNG_SEED"
cargo nextest run --workspace --locked --profile logic --filterset "test(/(^|::)($(paste -sd '|' <<<"$names"))\$/)" ||
    { echo "error: repeat this with scripts/new-cases.sh $PROPTEST_RNG_SEED"; exit 1; }
