#!/usr/bin/env bash
# Runs a command with much output. If it fails, repeats the lines that name the failures, so that the end of a log is enough.
set -uo pipefail
log=$(mktemp)
trap 'rm -f "$log"' EXIT
"$@" 2>&1 | tee "$log" && exit
failed=$?
echo "What failed:"
{
    grep -a -A 1 --no-group-separator 'panicked at' "$log" | tail -n 6
    grep -aE '^ *(FAIL|TIMEOUT|SIG[A-Z]+) \[|^ *✖ |^(FAIL|ERROR): |^make.*\*\*\* \[' "$log" | sort -u | head -n 12
} | cut -c 1-200
exit $failed
