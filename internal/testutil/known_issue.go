package testutil

import (
	"reflect"
	"testing"
)

// ExpectFailure marks a test of the open bug bugID as expected to fail. It ends the test unless actual is deeply equal to faulty,
// the result of the bug. correct is the result without it. `go test -v -run TestKnownIssue ./...` lists all such bugs.
func ExpectFailure[T any](t testing.TB, bugID, name string, actual, faulty, correct T) {
	t.Helper()
	switch {
	case reflect.DeepEqual(actual, correct):
		t.Fatalf("known issue %s no longer shows: %s=%+v; make this a regular test, and remove the issue from docs/known-issues.md", bugID, name, actual)
	case reflect.DeepEqual(actual, faulty):
		t.Logf("expected failure, known issue %s: %s=%+v, expected %+v", bugID, name, actual, correct)
	default:
		t.Fatalf("known issue %s has changed: %s=%+v, expected %+v with the bug, or %+v without it", bugID, name, actual, faulty, correct)
	}
}
