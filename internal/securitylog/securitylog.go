// Package securitylog marks the entries of the process log that a security team collects.
package securitylog

import (
	"context"
	"log/slog"
)

// Kind is the value of the attribute security_event.
type Kind string

// The kinds of security events.
const (
	Command           Kind = "command"
	Configuration     Kind = "configuration"
	RefusedCredential Kind = "refused_credential"
	RefusedWrite      Kind = "refused_write"
)

// NewLogger returns a logger whose entries have the attribute security_event, and pass every level filter of logger.
func NewLogger(logger *slog.Logger, kind Kind) *slog.Logger {
	return slog.New(unfilteredHandler{logger.With("security_event", string(kind)).Handler()})
}

type unfilteredHandler struct{ slog.Handler }

func (unfilteredHandler) Enabled(context.Context, slog.Level) bool { return true }
