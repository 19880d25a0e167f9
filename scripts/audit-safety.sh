#!/usr/bin/env bash
# Runs the audit's safety checks on small clusters, in about 2 minutes. Usage: scripts/audit-safety.sh [FLAG...]
set -euo pipefail

# None of these steps needs the host to act within milliseconds. Each column runs in one shard.
steps=(
	kill-coordinators empty-disks corrupt-disks old-disks quick-restarts long-pauses pause-quorum kill-cluster-disks
	one-way-cuts partition-halves wrong-clocks old-output lost-quorum-disk absent-proposer unconfirmed-write misfire
	destroyed-site inherited-hold release-absent emergency-outage emergency-restart replace-committee remove-sites storm
	release-cut-off replace-key stride revoke-site
)
# The priority keeps other work on the host from stalling the clusters. Without root, nice only warns.
exec nice -n -15 "$(dirname "$0")/audit.sh" --safety-only --controllers 15 --steps "$(IFS=,; echo "${steps[*]}")" "$@"
