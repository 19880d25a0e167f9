package client

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend/replytimeout"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// slowTransport replies after the longest delay of a controller.
type slowTransport struct{}

func (slowTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !timeutil.SleepUnlessDone(request.Context(), replytimeout.GetMaximum()) {
		return nil, errors.New("timeout")
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

func TestOnlyTheDefaultTimeoutOfAWriteCoversTheLongestReplyDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, timeout := range []time.Duration{0, DefaultTimeout} {
			controller, err := New("127.0.0.1:1", Options{Timeout: timeout})
			if err != nil {
				t.Fatal(err)
			}
			controller.commandClient.httpClient.Transport = slowTransport{}
			if _, err := controller.SetProposal(t.Context(), 1, 1); (err == nil) != (timeout == 0) {
				t.Errorf("Timeout=%v: error=%v, expected success only with Timeout=0", timeout, err)
			}
		}
	})
}
