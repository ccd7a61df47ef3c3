#!/usr/bin/env bash
# Builds the programs of commit b3288a9 for "bellbench suite": its unchanged bellstore, and this checkout's bellbench
# around its client. That bellbench speaks only clear text. The source is not modified.
set -euo pipefail

if [[ $# != 1 && $# != 2 ]]; then
	echo "usage: $0 OUTPUT_DIRECTORY [CHECKOUT_OF_b3288a9]   (default: that commit in this repository)" >&2
	exit 2
fi
repository=$(realpath "$(dirname "$0")/..") output_directory=$(realpath -m "$1") tree=$(mktemp -d)
trap 'rm -rf "$tree"' EXIT
if [[ $# == 2 ]]; then
	cp -r "$2"/{go.mod,go.sum,client,cmd,internal} "$tree"
else
	git -C "$repository" archive b3288a9 | tar -x -C "$tree"
fi
cd "$tree"
go build -trimpath -o "$output_directory/" ./cmd/bellstore

for package in cmd/bellbench internal/{bench,localcluster,parallel}; do
	rm -rf $package
	cp -r "$repository/$package" $package
	find $package -name '*.go' -exec sed -i -E 's#internal/(rpc|storage)/#internal/#' {} +
done

# Adds the names that bellbench uses and b3288a9 lacks. No code on the path of a request changes.
sed -i -E '/^type (Config|Security) struct/a InsecureCleartext bool' client/client.go internal/transport/security.go
sed -E 's/^package operation/package leaderclient/; /internal\/leaderclient"/d; s/leaderclient\.//g; s/^func Run\(/func RunOperation(/' \
	internal/operation/operation.go >internal/leaderclient/run_operation.go
cat >internal/transport/new_dialer.go <<'END'
package transport

import "net"

func NewDialer(ClientConfig) *net.Dialer { return &net.Dialer{} }
END
cat >internal/wait/is_closed.go <<'END'
package wait

func IsClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
END
go build -trimpath -o "$output_directory/" ./cmd/bellbench
