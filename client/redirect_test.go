package client

import (
	"errors"
	"io"
	"net/http"
	"testing"
)

func TestReplyOfAnotherRequestConfirmsNoChangeOfTheConfiguration(t *testing.T) {
	sendConfiguration := func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, `{"epoch": 2}`) }
	for _, isDryRun := range []bool{false, true} {
		request := ConfigurationRequest{IsDryRun: isDryRun}
		redirecting := startScriptedServer(t, http.RedirectHandler("/moved", http.StatusMovedPermanently).ServeHTTP, sendConfiguration)
		_, err := redirecting.ApplyConfiguration(t.Context(), request)
		if !HasStatusCode(err, http.StatusMovedPermanently) || errors.Is(err, ErrOutcomeUnknown) {
			t.Errorf("dry run=%t: error=%v, expected a refusal with status 301", isDryRun, err)
		}
		if _, err := startScriptedServer(t, sendConfiguration).ApplyConfiguration(t.Context(), request); !errors.Is(err, ErrOutcomeUnknown) {
			t.Errorf("dry run=%t: error=%v, expected an unknown outcome", isDryRun, err)
		}
	}
}
