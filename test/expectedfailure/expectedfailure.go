// Package expectedfailure marks the check of an open bug as expected to fail.
//
// The test does its setup with ordinary assertions, and passes the result of the check that the
// bug breaks as an error. Only the failure that it names is accepted:
//
//	expectedfailure.RequireFailure(t, checkRangesAreServed(cluster), "ranges have no owner")
//
// docs/known-issues.md lists each such test. The fix replaces the call by require.NoError.
package expectedfailure

import "strings"

// Reporter is the part of testing.TB that the package calls.
type Reporter interface {
	Helper()
	Logf(format string, arguments ...any)
	Errorf(format string, arguments ...any)
}

// RequireFailure is for a bug that shows in every run. It fails the test unless the message of checkError contains expectedMessage.
func RequireFailure(t Reporter, checkError error, expectedMessage string) {
	t.Helper()
	switch {
	case expectedMessage == "":
		t.Errorf("expectedMessage is empty, which would accept every failure")
	case checkError == nil:
		t.Errorf("the check passed, expected the failure %q: if the bug is fixed, require success and remove its known issue", expectedMessage)
	case strings.Contains(checkError.Error(), expectedMessage):
		t.Logf("expected failure: %v", checkError)
	default:
		t.Errorf("the check failed with %q, expected the failure %q", checkError, expectedMessage)
	}
}

// RequireIntermittentFailure is RequireFailure for a bug that shows only in some runs. It repeats check while that passes, at most maxAttemptCount times.
func RequireIntermittentFailure(t Reporter, maxAttemptCount int, check func(attempt int) error, expectedMessage string) {
	t.Helper()
	var checkError error
	for attempt := 0; attempt < maxAttemptCount && checkError == nil; attempt++ {
		t.Logf("attempt %d of at most %d", attempt+1, maxAttemptCount)
		checkError = check(attempt)
	}
	RequireFailure(t, checkError, expectedMessage)
}
