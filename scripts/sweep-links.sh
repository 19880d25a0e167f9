#!/usr/bin/env bash
# Plots a scenario's latency and traffic against the roofline, for 1 to 40 ms of delay and for 128 kbit/s to 10 Mbit/s.
# Usage: scripts/sweep-links.sh SCENARIO OUTPUT_DIRECTORY [FLAG...], with flags of `gridpact-research sweep frontier`.
set -euo pipefail

usage="usage: $0 SCENARIO OUTPUT_DIRECTORY [FLAG...]"
scenario=$(realpath "${1:?$usage}")
output_directory=$(realpath -m "${2:?$usage}")
shift 2
cd "$(dirname "$0")/.."

for range in delay=1,3,5,7,10,13,16,20,25,30,40 rate=128,256,512,1000,2000,4000,10000; do
	go run ./cmd/gridpact-research sweep frontier "$scenario" --out "$output_directory" \
		--parameter "${range%=*}" --values "${range#*=}" --slots 120 "$@"
done
