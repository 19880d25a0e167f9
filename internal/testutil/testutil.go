// Package testutil holds the assertions that the tests of several packages share.
package testutil

import (
	"flag"
	"reflect"
	"testing"
	"time"
)

// RequireNoError ends the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// RequireEqual ends the test unless actual is deeply equal to expected.
func RequireEqual[T any](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s=%+v, expected %+v", name, actual, expected)
	}
}

// WaitUntil polls isMet, and ends the test if it is still false after timeout.
func WaitUntil(t testing.TB, timeout time.Duration, description string, isMet func() bool) {
	t.Helper()
	const pollInterval = 20 * time.Millisecond
	for deadline := time.Now().Add(timeout); !isMet(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v: %s", timeout, description)
		}
	}
}

// RunWithFixedSeed runs the tests of a package that has rapid's property tests. The flag -rapid.seed overrides their seed.
func RunWithFixedSeed(m *testing.M) {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
	m.Run()
}
