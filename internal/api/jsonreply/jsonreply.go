// Package jsonreply writes the JSON replies and errors of the API and the dashboard.
package jsonreply

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path"

	"github.com/mistral-grid/gridpact/client"
)

// NewError returns an error that WriteError sends with statusCode.
func NewError(statusCode int, format string, arguments ...any) error {
	return &client.Error{StatusCode: statusCode, Message: fmt.Sprintf(format, arguments...)}
}

// WriteError sends an error that NewError did not create, which is one of the controller, with status 503.
func WriteError(writer http.ResponseWriter, err error) {
	reply, ok := errors.AsType[*client.Error](err)
	if !ok {
		reply = &client.Error{StatusCode: http.StatusServiceUnavailable, Message: err.Error()}
	}
	writeReply(writer, reply.StatusCode, reply)
}

// NewHandler returns a handler that sends the reply or the error of getReply.
func NewHandler[Reply any](getReply func(*http.Request) (Reply, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		reply, err := getReply(request)
		if failure, ok := errors.AsType[*client.Error](err); ok && failure.StatusCode == http.StatusTemporaryRedirect {
			// A client that still waits for the reply then repeats the request.
			writer.Header().Set("Location", path.Base(request.URL.Path))
		}
		if err != nil {
			WriteError(writer, err)
			return
		}
		writeReply(writer, http.StatusOK, reply)
	}
}

func writeReply(writer http.ResponseWriter, statusCode int, reply any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	// No browser may read the reply as HTML, so characters such as & need no escapes.
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.WriteHeader(statusCode)
	encoder := json.NewEncoder(writer)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(reply) // It fails only if the client has disconnected.
}
