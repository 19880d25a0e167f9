#!/usr/bin/env bash
# Builds static Linux archives for amd64, arm64 and armv7, and their SHA256SUMS.
# Usage: scripts/release.sh [VERSION [OUTPUT_DIRECTORY]]
# One commit and one Go version give identical archives.
set -euo pipefail

repository=$(cd "$(dirname "$0")/.." && pwd)
version=${1:-$(git -C "$repository" describe --tags --always --dirty)}
output_directory=$(realpath -m "${2:-$repository/dist}")
if [[ ! $version =~ ^[A-Za-z0-9][A-Za-z0-9._+-]*$ ]]; then
	echo "VERSION=$version, expected letters, digits and . _ + -" >&2
	exit 2
fi

cd "$repository"
commit_time=$(git log -1 --format=%ct)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
mkdir -p "$output_directory"

archives=()
for architecture in amd64 arm64 armv7; do
	name=gridpact-$version-linux-$architecture
	mkdir "$staging_directory/$name"
	CGO_ENABLED=0 GOOS=linux GOARCH=${architecture%v7} GOARM=7 go build -trimpath -ldflags "-s -w -X main.version=$version" \
		-o "$staging_directory/$name/gridpact" ./cmd/gridpact
	git ls-files -z CHANGELOG.md LICENSE README.md audit/README.md deploy docs examples journal scenarios spec/README.md |
		xargs -0 cp --parents -t "$staging_directory/$name"
	tar -C "$staging_directory" --sort=name --owner=0 --group=0 --numeric-owner --mode=u=rwX,go=rX --mtime="@$commit_time" -c "$name" |
		gzip -n >"$output_directory/$name.tar.gz"
	archives+=("$name.tar.gz")
done

cd "$output_directory"
sha256sum "${archives[@]}" | tee SHA256SUMS
