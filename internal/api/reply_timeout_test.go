package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend/replytimeout"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

type writeDeadlineRecorder struct {
	http.ResponseWriter
	deadline time.Time
}

func (r *writeDeadlineRecorder) SetWriteDeadline(deadline time.Time) error {
	r.deadline = deadline
	return nil
}

func TestWriteDeadlineExceedsTheLongestReplyDelay(t *testing.T) {
	f := startFixture(t, newOptions())
	for method, expected := range map[string]bool{"PUT": true, "POST": true, "DELETE": true, "GET": false} {
		recorder := &writeDeadlineRecorder{}
		f.server.service.prepareBody(recorder, httptest.NewRequestWithContext(t.Context(), method, "/v1/proposal", nil))
		testutil.RequireEqual(t, method+" has an extended deadline", time.Until(recorder.deadline) > replytimeout.GetMaximum(), expected)
	}
}

func TestFleetPageUsesTheCommandTimeoutOfTheClient(t *testing.T) {
	script, err := os.ReadFile("fleetview/assets/commands.js")
	testutil.RequireNoError(t, err)
	expected := fmt.Sprintf("commandTimeoutMs = %d;", client.GetDefaultCommandTimeout().Milliseconds())
	testutil.RequireEqual(t, "commands.js contains "+expected, strings.Contains(string(script), expected), true)
}
