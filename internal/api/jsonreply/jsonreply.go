// Package jsonreply writes the JSON replies and errors of the API and the dashboard.
package jsonreply

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"

	"github.com/mistral-grid/gridpact/client"
)

// NewError returns an error that WriteError sends with statusCode.
func NewError(statusCode int, format string, arguments ...any) error {
	return &client.Error{StatusCode: statusCode, Message: fmt.Sprintf(format, arguments...)}
}

type headerError struct {
	error
	header http.Header
}

func (e *headerError) Unwrap() error { return e.error }

// AddHeader returns an error that WriteError sends like err, but with header.
func AddHeader(err error, header http.Header) error { return &headerError{err, header} }

type interceptingWriter struct {
	http.ResponseWriter
	intercept func(*client.Error) *client.Error
}

// Unwrap serves http.ResponseController.
func (w interceptingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// InterceptErrors returns a writer for which WriteError sends the result of intercept instead of its reply.
func InterceptErrors(writer http.ResponseWriter, intercept func(*client.Error) *client.Error) http.ResponseWriter {
	return interceptingWriter{writer, intercept}
}

// WriteError sends an error that NewError did not create, which is one of the controller, with status 503.
func WriteError(writer http.ResponseWriter, err error) {
	reply, ok := errors.AsType[*client.Error](err)
	if !ok {
		reply = &client.Error{StatusCode: http.StatusServiceUnavailable, Message: err.Error()}
	}
	if wrapped, ok := errors.AsType[*headerError](err); ok {
		maps.Copy(writer.Header(), wrapped.header)
	}
	for inner, ok := writer.(interceptingWriter); ok; inner, ok = inner.ResponseWriter.(interceptingWriter) {
		reply = inner.intercept(reply)
	}
	writeReply(writer, reply.StatusCode, reply)
}

// NewHandler returns a handler that sends the reply or the error of getReply.
func NewHandler[Reply any](getReply func(*http.Request) (Reply, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		reply, err := getReply(request)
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
