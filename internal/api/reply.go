package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/mistral-grid/gridpact/client"
)

// newError returns an error that writeError sends with statusCode.
func newError(statusCode int, format string, arguments ...any) error {
	return &client.Error{StatusCode: statusCode, Message: fmt.Sprintf(format, arguments...)}
}

// writeError sends an error that newError did not create, which is one of the Backend, with status 503.
func writeError(writer http.ResponseWriter, err error) {
	reply, ok := errors.AsType[*client.Error](err)
	if !ok {
		reply = &client.Error{StatusCode: http.StatusServiceUnavailable, Message: err.Error()}
	}
	if reply.StatusCode == http.StatusTooManyRequests {
		writer.Header().Set("Retry-After", "1")
	}
	writeJSON(writer, reply.StatusCode, reply)
}

func writeJSON(writer http.ResponseWriter, statusCode int, reply any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	writer.WriteHeader(statusCode)
	_ = json.NewEncoder(writer).Encode(reply) // It fails only if the client has disconnected.
}

// serveJSON sends the reply or the error of getReply.
func serveJSON[Reply any](getReply func(*http.Request) (Reply, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		reply, err := getReply(request)
		if err != nil {
			writeError(writer, err)
			return
		}
		writeJSON(writer, http.StatusOK, reply)
	}
}
