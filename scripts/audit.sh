#!/usr/bin/env bash
# Runs every step of the black-box audit on small clusters, in parallel. Usage: scripts/audit.sh [FLAG...]
set -euo pipefail
cd "$(dirname "$0")/.."

readonly shard_count=8 exit_inconclusive=3
output_directory=$(mktemp -d /dev/shm/gridpact-audit.XXXXXX)
go build -o "$output_directory" ./cmd/gridpact ./audit

process_ids=()
for ((index = 0; index < shard_count; index++)); do
	unshare -rn "$output_directory/audit" --binary "$output_directory/gridpact" --controllers 25 "$@" \
		--shard-count "$shard_count" --shard-index "$index" --out "$output_directory/$index" >"$output_directory/$index.log" 2>&1 &
	process_ids+=($!)
done

failed_count=0
for index in "${!process_ids[@]}"; do
	exit_status=0
	wait "${process_ids[index]}" || exit_status=$?
	echo "shard $index: $(tail -n 1 "$output_directory/$index.log")"
	((exit_status == 0)) || cat "$output_directory/$index.log"
	((exit_status == 0 || exit_status == exit_inconclusive)) || failed_count=$((failed_count + 1))
done
if ((failed_count > 0)); then
	echo "$failed_count shards failed; their records are in $output_directory"
	exit 1
fi
rm -r "$output_directory"
