// Package knownbug marks the tests of open bugs as expected failures. docs/known-issues.md lists those bugs.
package knownbug

import "testing"

// ExpectFailure runs check, which returns the violation of a promise, and fails t if it returns nil. The bug must
// show in every run. A set-up error must fail t directly, so that it is never taken for the bug.
func ExpectFailure(t testing.TB, bugID string, check func() error) {
	t.Helper()
	if violation := check(); violation != nil {
		t.Logf("expected failure of bug %s: %v", bugID, violation)
	} else {
		t.Errorf("bug %s no longer shows: assert the check directly, and remove the bug from docs/known-issues.md", bugID)
	}
}
