#!/usr/bin/env bash
# Runs test/wholecluster with the given flags, and prints the share of the server's and master's statements that it executes.
set -euo pipefail
cd "$(dirname "$0")/.."

profile=${COVERAGE_PROFILE:-$(mktemp)}
packages=$(go list ./internal/{server,master,rules,storage}/... | grep -Ev '/(dashboard|memfs|[a-z]+test)$' | paste -sd,)
go test ./test/wholecluster -timeout 0 -coverpkg "$packages" -coverprofile "$profile" "$@" | sed 's/ of statements in .*/ of statements/'
echo "go tool cover -html $profile"
