#!/usr/bin/env bash
# Runs every Go test. Real controllers and servers have wall-clock deadlines, so their tests do not compete for CPU time with the simulations.
set -euo pipefail
cd "$(dirname "$0")/.."

real_time_pattern='/(cmd/gridpact|internal/(api|dnp3|fieldbus|goose|iec104|inbound|modbus|node))(/|$)'
go list ./... | grep -E "$real_time_pattern" | xargs go test
go list ./... | grep -Ev "$real_time_pattern" | xargs go test -timeout 60m
