package dnp3

import (
	"context"
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/fieldbus"
)

// unconfirmedFragment is a sent fragment with the bit CON. Its events stay due until the master confirms it.
type unconfirmedFragment struct {
	sequence byte
	sentAt   time.Time
	receipts []fieldbus.Receipt
}

// sendUnconfirmed sets the bit CON.
func (s *session) sendUnconfirmed(control byte, sent response) *unconfirmedFragment {
	// The master can act on the fragment before the write returns, so a later time would prove too much.
	fragment := &unconfirmedFragment{control & fragmentSequenceMask, time.Now(), sent.receipts}
	s.sendResponse(control|fragmentNeedsConfirm, sent)
	return fragment
}

// handleConfirmation ignores a confirmation that matches no fragment, as after a timeout.
func (s *session) handleConfirmation(ctx context.Context, control byte) {
	isUnsolicited, confirmed := control&fragmentIsUnsolicited != 0, s.solicited
	if isUnsolicited {
		confirmed = s.unsolicited
	}
	if confirmed == nil || confirmed.sequence != control&fragmentSequenceMask {
		return
	}
	s.recordProof(confirmed.sentAt)
	for _, receipt := range confirmed.receipts {
		s.cursor.MarkDelivered(receipt)
	}
	if isUnsolicited {
		s.unsolicited = nil
		s.updateAssociation(func(a *association) { a.isNullResponseConfirmed = true })
		s.startDeferredRead(ctx)
		return
	}
	s.solicited = nil
	if !s.remainingRead.isComplete() {
		s.continueRead(ctx, (confirmed.sequence+1)&fragmentSequenceMask, 0)
	}
}

// startDeferredRead answers the waiting read, if any, unless unsolicited events await their confirmation.
// The read would report those again.
func (s *session) startDeferredRead(ctx context.Context) {
	request := s.deferredRead
	if request == nil || s.unsolicited != nil && len(s.unsolicited.receipts) > 0 {
		return
	}
	plan, err := parseRead(request[requestHeaderBytes:])
	s.deferredRead, s.remainingRead = nil, plan
	s.continueRead(ctx, fragmentIsFirst|request[0]&fragmentSequenceMask, s.recordRejection(functionRead, err))
}

// continueRead sends the next fragment of remainingRead.
func (s *session) continueRead(ctx context.Context, control byte, errors indications) {
	s.recordFailure(s.events.RecordChanges(ctx))
	if s.err != nil {
		return
	}
	s.recordIdleReads(ctx, s.remainingRead.getEventBlocks())
	reply := s.buildResponse(&s.remainingRead)
	reply.errors |= errors
	if s.remainingRead.isComplete() {
		control |= fragmentIsFinal
	}
	if s.remainingRead.isComplete() && len(reply.receipts) == 0 {
		s.sendResponse(control, reply)
	} else {
		s.solicited = s.sendUnconfirmed(control, reply)
	}
}

func (s *session) buildResponse(plan *readPlan) response {
	built, err := plan.buildResponse(s.cursor, s.options.AnalogEventVariation)
	built.errors = s.recordRejection(functionRead, err)
	return built
}

// switchUnsolicited changes nothing after an error.
func (s *session) switchUnsolicited(objects []byte, isEnabled bool) error {
	var blocks fieldbus.BlockSet
	reader := objectReader{rest: objects}
	for reader.hasInput() {
		header := reader.readHeader()
		if getEventClass(header.objectType) == 0 {
			reader.recordError(fmt.Errorf("%w: %v, expected a class from 1 to 3", errUnknownObject, header.objectType))
		} else if header.qualifier != qualifierAll {
			reader.recordError(fmt.Errorf("%v has qualifier=%#02x, expected 06", header.objectType, header.qualifier))
		}
		blocks |= getClassBlocks(getEventClass(header.objectType))
	}
	switch {
	case reader.err != nil:
	case isEnabled:
		s.updateAssociation(func(a *association) { a.unsolicitedBlocks |= blocks })
	default:
		s.updateAssociation(func(a *association) { a.unsolicitedBlocks &^= blocks })
		// The master's next read must not wait for events that it no longer confirms.
		if s.association.isNullResponseConfirmed {
			s.unsolicited = nil
		}
	}
	return reader.err
}

// sendUnsolicited sends what is due, unless a fragment awaits its confirmation. After a timeout that is a new fragment
// with the current values, not a copy of the old one.
//
// A master that has not enabled a class gets the null response only if the options state its address. Otherwise nothing
// shows that it expects unsolicited responses.
func (s *session) sendUnsolicited() {
	blocks := s.association.unsolicitedBlocks
	if s.err != nil || s.solicited != nil || s.unsolicited != nil ||
		blocks == 0 && s.options.MasterAddress == AnyMaster {
		return
	}
	var report response
	if s.association.isNullResponseConfirmed {
		report = s.buildResponse(&readPlan{events: []eventQuery{{blocks: blocks, remainingCount: indexCount}}})
		if len(report.receipts) == 0 {
			return
		}
	}
	s.unsolicited = s.sendUnconfirmed(fragmentIsComplete|fragmentIsUnsolicited|s.nextUnsolicitedSequence, report)
	s.nextUnsolicitedSequence = (s.nextUnsolicitedSequence + 1) & fragmentSequenceMask
}

// getNextDeadline returns when handleTimeouts is due, or else latest.
func (s *session) getNextDeadline(latest time.Time) time.Time {
	for _, fragment := range []*unconfirmedFragment{s.solicited, s.unsolicited} {
		if fragment != nil && fragment.sentAt.Add(s.options.ConfirmTimeout).Before(latest) {
			latest = fragment.sentAt.Add(s.options.ConfirmTimeout)
		}
	}
	if len(s.exchange.pending) > 0 && s.exchange.deadline.Before(latest) {
		return s.exchange.deadline
	}
	return latest
}

func (s *session) handleTimeouts(ctx context.Context) {
	if s.solicited != nil && time.Since(s.solicited.sentAt) >= s.options.ConfirmTimeout {
		s.solicited = nil
	}
	if s.unsolicited != nil && time.Since(s.unsolicited.sentAt) >= s.options.ConfirmTimeout {
		s.unsolicited = nil
		s.startDeferredRead(ctx)
	}
	if len(s.exchange.pending) > 0 {
		s.answerCommands()
	}
}
