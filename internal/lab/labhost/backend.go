package labhost

import (
	"context"
	"sync/atomic"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// recordingBackend records the requests that start or end a hold. The launcher
// cannot, because a kill or a pause can come between a request and its reply.
type recordingBackend struct {
	backend.Backend
	lab *Lab
	// hasRecordedHold is set once a proposal has outlasted one slot. Any later one can end its hold.
	hasRecordedHold atomic.Bool
}

// WrapBackend returns the backend that the servers use in the lab.
func (l *Lab) WrapBackend(controller backend.Backend) backend.Backend {
	return &recordingBackend{Backend: controller, lab: l}
}

func (b *recordingBackend) SetProposal(ctx context.Context, request model.ProposalRequest) (first, last model.Slot, confirmation backend.Confirmation, err error) {
	request.HoldsUntilLowered = request.HoldsUntilLowered || b.lab.server.Settings.HoldsUntilLowered
	first, last, confirmation, err = b.Backend.SetProposal(ctx, request)
	if err == nil && (request.SlotCount > 1 || request.HoldsUntilLowered || b.hasRecordedHold.Load()) {
		b.hasRecordedHold.Store(true)
		confirmation = b.recordWrite(history.NewProposalRecord(&request, first, last), confirmation)
	}
	return first, last, confirmation, err
}

func (b *recordingBackend) WithdrawProposal(ctx context.Context, source model.Source) (model.Slot, backend.Confirmation, error) {
	last, confirmation, err := b.Backend.WithdrawProposal(ctx, source)
	if err == nil {
		confirmation = b.recordWrite(history.NewWithdrawalRecord(last), confirmation)
	}
	return last, confirmation, err
}

// recordWrite records request, and returns a confirmation that delivers a success only after recording it.
func (b *recordingBackend) recordWrite(request history.Record, confirmation backend.Confirmation) backend.Confirmation {
	request = b.lab.writeRecord(request)
	result := make(chan error, 1)
	go func() {
		err := <-confirmation
		if err == nil {
			b.lab.writeRecord(history.NewConfirmationRecord(&request))
		}
		result <- err
	}()
	return result
}

// ExecuteCommand records the command before the call, which returns only after its effect.
// If the call fails, the checker allows for both outcomes.
func (b *recordingBackend) ExecuteCommand(ctx context.Context, command model.Command) (model.Slot, error) {
	request := b.lab.writeRecord(history.NewCommandRecord(&command))
	slot, err := b.Backend.ExecuteCommand(ctx, command)
	if err == nil {
		b.lab.writeRecord(history.NewCommandSuccessRecord(&request, slot))
	}
	return slot, err
}

// writeRecord returns the record with its controller and time.
func (l *Lab) writeRecord(record history.Record) history.Record {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	record.Controller, record.At = l.recorder.id, l.clock.trueClock.ReadInstant().Wall
	l.server.WriteRecords([]history.Record{record})
	return record
}
