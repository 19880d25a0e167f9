#!/usr/bin/env bash
# Builds a release, and uses its archive and its package outside the checkout. Needs root on amd64.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly version=v1.2.3-rc1
work_directory=$(mktemp -d /dev/shm/gridpact-release.XXXXXX)
trap 'rm -rf "$work_directory"' EXIT
scripts/release.sh "$version" "$work_directory"
cp scripts/test-package.sh "$work_directory"
cd "$work_directory"

for architecture in amd64 arm64 armhf; do
	test "$(dpkg-deb --field "gridpact_1.2.3~rc1_$architecture.deb" Architecture)" = "$architecture"
done

tar -xf "gridpact-$version-linux-amd64.tar.gz"
cd "gridpact-$version-linux-amd64"
./gridpact version | grep -F "gridpact $version "
if grep -E 'go (run|build)' README.md docs/getting-started.md examples/*/README.md; then
	echo 'these commands of the archive need the source' >&2
	exit 1
fi
grep -roP --include='*.md' '\]\(\K(?!https?:)[^)# ]+' . | while IFS=: read -r page target; do
	if [[ ! -e $(dirname "$page")/$target ]]; then
		echo "$page links to $target, which the archive lacks" >&2
		exit 1
	fi
done
unshare --net bash -c 'ip link set lo up && "$@"' bash \
	examples/under-frequency/run.py examples/under-frequency/synthetic-dip.csv --gridpact ./gridpact --speed 10

cd "$work_directory"
unshare --mount --net --pid --fork ./test-package.sh gridpact_*_amd64.deb
echo 'release: 1 passed, 0 failed'
