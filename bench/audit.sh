#!/usr/bin/env bash
# Holds a round on this machine, starts its nodes again, and times the audit page against them.
#
# usage: bench/audit.sh DIR BALLOTS WINDOW_S RUN...
#
# A run is CORES:BROWSER:RECORD, such as 0-3:chromium:answers or 4-7:firefox:whole. Runs with the same cores take turns,
# and others run side by side. PROGRAMS is the folder of parmix and parmix-lab, and NODE_CORES is where they run.
# COMMENT_BYTES=28 spares the disk, and changes nothing in the answers' record.
set -euo pipefail
dir=$(realpath -m "$1") ballots=$2 window_s=$3
shift 3
cd "$(dirname "$0")/.."
programs=${PROGRAMS:-target/release}
on_nodes_cores=(taskset -c "${NODE_CORES:-0-$(($(nproc) - 1))}")

if [[ ! -d $dir/round ]]; then
    "$programs/parmix-lab" workload "$dir/workload" --submissions "$ballots" --window-s "$window_s" --steady --tidy --apart --ranked \
        --comment-bytes "${COMMENT_BYTES:-140}"
    "$programs/parmix-lab" rehearse "$dir/workload" --out "$dir/round" --keep-nodes --no-mirror --no-receipts
fi

nodes=()
trap 'kill "${nodes[@]}"' EXIT
for node in "$dir"/round/nodes/*/; do
    "${on_nodes_cores[@]}" "$programs/parmix" serve "$node" >"${node%/}.again.log" 2>&1 &
    nodes+=($!)
done
for url in $(sed -n 's/.*"url": "\(.*\)".*/\1/p' "$dir/round/record/manifest.json"); do
    curl --silent --fail --retry 600 --retry-delay 1 --retry-all-errors --output /dev/null "$url/v1/result"
done

in_turn() {
    for run in "${@:2}"; do
        IFS=: read -r cores browser record <<<"$run"
        [[ $cores != "$1" ]] ||
            taskset -c "$cores" npm --prefix web run --silent bench:audit -- "$dir/round/record" --browser "$browser" --from "$record"
    done
}
auditors=()
for cores in $(printf '%s\n' "${@%%:*}" | sort -u); do
    in_turn "$cores" "$@" &
    auditors+=($!)
done
for auditor in "${auditors[@]}"; do wait "$auditor"; done
