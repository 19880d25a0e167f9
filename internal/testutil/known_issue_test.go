package testutil

import (
	"fmt"
	"strings"
	"testing"
)

type failureRecorder struct {
	testing.TB
	failure string
}

func (r *failureRecorder) Fatalf(format string, arguments ...any) {
	r.failure = fmt.Sprintf(format, arguments...)
}

func TestExpectFailurePassesOnlyWithTheFaultyResult(t *testing.T) {
	for actual, expected := range map[string]string{"faulty": "", "correct": "known issue D1 no longer shows", "other": "known issue D1 has changed"} {
		recorder := &failureRecorder{TB: t}
		ExpectFailure(recorder, "D1", "result", actual, "faulty", "correct")
		summary, _, _ := strings.Cut(recorder.failure, ":")
		RequireEqual(t, "failure", summary, expected)
	}
}
