// Package knownbug marks the tests of open bugs as expected failures. docs/known-issues.md lists those bugs.
//
// Each function takes the real assertion as a check that returns the violation, or nil if the promise holds.
// A set-up error must fail t directly, so that it is never taken for the bug.
package knownbug

import "testing"

// ExpectFailure runs the check of a deterministic bug, and fails t if the bug no longer shows.
func ExpectFailure(t testing.TB, bugID string, check func() error) {
	t.Helper()
	if !runCheck(t, bugID, check) {
		t.Errorf("bug %s no longer shows: assert the check directly, and remove the bug from docs/known-issues.md", bugID)
	}
}

// ExpectIntermittentFailure runs the check of a bug that depends on timing, and logs whether it showed.
func ExpectIntermittentFailure(t testing.TB, bugID string, check func() error) {
	t.Helper()
	if !runCheck(t, bugID, check) {
		t.Logf("intermittent bug %s did not show in this run", bugID)
	}
}

func runCheck(t testing.TB, bugID string, check func() error) (hasFailed bool) {
	t.Helper()
	violation := check()
	if violation != nil {
		t.Logf("expected failure of bug %s: %v", bugID, violation)
	}
	return violation != nil
}
