#!/usr/bin/env bash
# Builds static Linux archives and Debian packages for amd64, arm64 and armv7, and their SHA256SUMS.
# Usage: scripts/release.sh [VERSION [OUTPUT_DIRECTORY]]
# One commit and one Go version give identical files.
set -euo pipefail

repository=$(cd "$(dirname "$0")/.." && pwd)
version=${1:-$(git -C "$repository" describe --tags --always --dirty)}
output_directory=$(realpath -m "${2:-$repository/dist}")
if [[ ! $version =~ ^[A-Za-z0-9][A-Za-z0-9._+-]*$ ]]; then
	echo "VERSION=$version, expected letters, digits and . _ + -" >&2
	exit 2
fi

# A Debian version starts with a digit. A name such as a commit's hash sorts before all numbered releases.
package_version=0~${version//[_-]/.}
if [[ $version =~ ^v?([0-9]+\.[0-9.]+)(.*)$ ]]; then
	number=${BASH_REMATCH[1]} suffix=${BASH_REMATCH[2]}
	# The commit count of `git describe` sorts after its tag, and any other suffix, such as -rc1, before it.
	[[ $suffix =~ ^-[0-9]+-g ]] && separator=+ || separator='~'
	package_version=$number${suffix/#-/$separator}
	package_version=${package_version//[_-]/.}
fi

cd "$repository"
commit_time=$(git log -1 --format=%ct)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
umask 022
mkdir -p "$output_directory" "$staging_directory/manual"
GOBIN=$staging_directory go install github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.48.0

git ls-files -z '*.md' LICENSE deploy docs examples journal scenarios internal/lab/acceptance/testdata/known |
	xargs -0 cp --parents -t "$staging_directory/manual"
# The commands of a release use its binary instead of the source.
find "$staging_directory/manual" -name '*.md' -not -path '*/journal/*' -exec sed -i -E \
	-e 's|go run \./cmd/gridpact|./gridpact|' -e '/^go build .*cmd\/gridpact$/d' -e '/^scripts\/test\.sh/d' \
	-e 's/You need Linux and Go( [0-9.]*[0-9])?/You need Linux/' -e "s/the repository's root/the archive's root/" {} +

file_names=()
for architecture in amd64 arm64 armv7; do
	name=gridpact-$version-linux-$architecture
	package_name=gridpact_${package_version}_${architecture/v7/hf}.deb
	cp -r "$staging_directory/manual" "$staging_directory/$name"
	CGO_ENABLED=0 GOOS=linux GOARCH=${architecture%v7} GOARM=7 go build -trimpath -ldflags "-s -w -X main.version=$version" \
		-o "$staging_directory/$name/gridpact" ./cmd/gridpact
	tar -C "$staging_directory" --sort=name --owner=0 --group=0 --numeric-owner --mode=u=rwX,go=rX --mtime="@$commit_time" -c "$name" |
		gzip -n >"$output_directory/$name.tar.gz"
	env -C "$staging_directory/$name" SOURCE_DATE_EPOCH="$commit_time" PACKAGE_VERSION="$package_version" \
		PACKAGE_ARCHITECTURE="${architecture/v7/7}" \
		../nfpm package --config deploy/debian/nfpm.yaml --target "$output_directory/$package_name" >/dev/null
	file_names+=("$name.tar.gz" "$package_name")
done

cd "$output_directory"
sha256sum "${file_names[@]}" | tee SHA256SUMS
