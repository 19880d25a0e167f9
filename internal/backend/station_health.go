package backend

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// StationHealth describes a Modbus, IEC 104 or DNP3 server for the metrics.
type StationHealth struct {
	Interface   model.Interface
	IsListening bool
	// RejectedFrameCount counts malformed or unsupported input.
	RejectedFrameCount uint64
	// CertificateExpiry is that of the station's chain, and AuthorityExpiry the first of the masters' CAs. Both are zero without TLS.
	CertificateExpiry, AuthorityExpiry time.Time
	HasReloadFailed                    bool
}
