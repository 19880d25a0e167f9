// Package api serves a controller's HTTP API, event stream, metrics and dashboard.
package api

import (
	"context"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Backend is the controller behind the HTTP and Modbus servers. Its methods are
// called concurrently. An error means that the controller is stopping or that
// ctx ended; the client receives its text with status 503.
type Backend interface {
	// GetStatus computes the status from the clock at the time of the call.
	GetStatus(ctx context.Context) (model.Status, error)
	// GetRecord returns false if the outcome of slot is not known here, which includes
	// future slots and corrupt records. The API applies the retention limit.
	GetRecord(ctx context.Context, slot model.Slot) (model.SlotRecord, bool, error)
	// SetProposal replaces the proposal from the next cut-off. The arguments are validated.
	SetProposal(ctx context.Context, kilowatts uint32, slotCount int64) (first, last model.Slot, err error)
	// WithdrawProposal returns the last slot for which a proposal can have stood.
	WithdrawProposal(ctx context.Context) (model.Slot, error)
}
