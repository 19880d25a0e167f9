package fieldbus

import (
	"log/slog"
	"sync/atomic"

	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/securitylog"
)

// warnings holds the log messages that masters can cause. Each has its own rate limit, so that a master that polls a
// wrong address or writes cyclically hides no denied command.
type warnings struct {
	refusalWarning, operatorWarning, gatewayWarning                   *inbound.Warning
	rejectionWarning, disconnectWarning, readingWarning, resetWarning *inbound.Warning
	rejectedFrameCount                                                atomic.Uint64
}

func newWarnings(logger *slog.Logger) *warnings {
	credentialLogger := securitylog.NewLogger(logger, securitylog.RefusedCredential)
	writeLogger := securitylog.NewLogger(logger, securitylog.RefusedWrite)
	return &warnings{
		refusalWarning:    inbound.NewWarning(writeLogger, "refused a master's proposal or command"),
		operatorWarning:   inbound.NewWarning(credentialLogger, "denied a master's command"),
		gatewayWarning:    inbound.NewWarning(credentialLogger, "denied a master's report on a feeder"),
		rejectionWarning:  inbound.NewWarning(logger, "rejected a master's malformed or unsupported request"),
		disconnectWarning: inbound.NewWarning(logger, "disconnected a master after a timeout or a protocol error"),
		readingWarning:    inbound.NewWarning(logger, "took an invalid value in a master's report on feeders for none"),
		resetWarning: inbound.NewWarning(logger,
			"reset a master's connection, because TCP was retransmitting a feeder's outdated command"),
	}
}

// LogRejection counts and logs a frame or a request that is malformed or unsupported.
func (w *warnings) LogRejection(master *inbound.Conn, attributes ...any) {
	w.rejectedFrameCount.Add(1)
	w.rejectionWarning.Log(append([]any{"master", master.ClientName}, attributes...)...)
}

// LogDisconnection is LogRejection for a cause that ends the connection.
func (w *warnings) LogDisconnection(master *inbound.Conn, cause error, attributes ...any) {
	w.rejectedFrameCount.Add(1)
	common := []any{"master", master.ClientName, "connection", master.RemoteAddr().String(), "error", cause}
	w.disconnectWarning.Log(append(common, attributes...)...)
}

// LogInvalidReading takes an error of NewReading, whose result is stored nevertheless.
func (w *warnings) LogInvalidReading(master *inbound.Conn, cause error) {
	w.readingWarning.Log("master", master.ClientName, "error", cause)
}
