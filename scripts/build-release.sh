#!/usr/bin/env bash
# Builds static linux/amd64 and linux/arm64 archives, and their SHA256SUMS.
#
# Usage: [VERSION=v1.2.3] scripts/build-release.sh [OUTPUT_DIRECTORY]
# OUTPUT_DIRECTORY defaults to dist/, and VERSION to the output of "git describe".
set -euo pipefail
shopt -s nullglob

repository=$(realpath "$(dirname "$0")/..")
output_directory=$(realpath -m "${1:-$repository/dist}")
cd "$repository"
version=${VERSION:-$(git describe --tags --match 'v*' --always --dirty)}

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
mkdir -p "$output_directory"

archives=()
for architecture in amd64 arm64; do
  name="bellstore-$version-linux-$architecture"
  CGO_ENABLED=0 GOOS=linux GOARCH=$architecture go build -trimpath \
    -ldflags "-s -w -X $(go list -m)/internal/buildinfo.version=$version" \
    -o "$staging_directory/$name/" ./cmd/...
  # The manual links to the journal and to the pages beside the code.
  cp -R --parents ./*.md deploy docs journal workloads test/*.md "$staging_directory/$name/"
  # Fixed metadata makes the archives of one commit identical.
  tar --sort=name --owner=0 --group=0 --numeric-owner --mode=u=rwX,go=rX --mtime=2000-01-01T00:00Z \
    -C "$staging_directory" -czf "$output_directory/$name.tar.gz" "$name"
  archives+=("$name.tar.gz")
done

cd "$output_directory"
sha256sum "${archives[@]}" | tee SHA256SUMS
