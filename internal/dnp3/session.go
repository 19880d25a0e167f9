package dnp3

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/inbound"
)

// session is the application layer of one connection. It is not safe for concurrent use.
type session struct {
	*server
	master       *inbound.Conn
	sendFragment func([]byte) error
	cursor       *fieldbus.EventCursor
	commands     fieldbus.CommandTracker
	// err is the first failure, which ends the connection.
	err error

	// key and association apply once hasMasterAddress is set. Before that, nothing can be sent.
	hasMasterAddress bool
	key              associationKey
	association      association

	// solicited and unsolicited are nil unless such a fragment awaits its confirmation.
	solicited, unsolicited  *unconfirmedFragment
	nextUnsolicitedSequence byte
	// remainingRead follows the confirmation of solicited, and deferredRead the end of the wait for unsolicited.
	remainingRead readPlan
	deferredRead  []byte

	selector fieldbus.Selector[selection]
	exchange commandExchange
	// provenSendTime is when the newest fragment was sent that the master has provably received. Its further requests
	// are newer. selectionProofTime is what the operate request for the current selection proves.
	provenSendTime, selectionProofTime time.Time
}

func (s *server) newSession(master *inbound.Conn, sendFragment func([]byte) error) *session {
	cursor := s.events.OpenCursor(master.ClientName)
	// The restart indication takes the place of this event.
	for _, event := range cursor.ReadEvents(fieldbus.AllBlocks, 1).Events {
		if event.Kind == fieldbus.EventStart {
			cursor.MarkDelivered(event.Receipt)
		}
	}
	return &session{server: s, master: master, sendFragment: sendFragment, cursor: cursor}
}

func (s *session) setMasterAddress(address int) {
	if !s.hasMasterAddress && address != AnyMaster {
		s.hasMasterAddress, s.key = true, associationKey{s.master.ClientName, address}
		s.association = s.associations.getAssociation(s.key)
	}
}

func (s *session) updateAssociation(update func(*association)) {
	update(&s.association)
	s.associations.updateAssociation(s.key, update)
}

func (s *session) recordFailure(err error) { s.err = cmp.Or(s.err, err) }

func (s *session) recordProof(sentAt time.Time) {
	if sentAt.After(s.provenSendTime) {
		s.provenSendTime = sentAt
	}
}

func (s *session) handleInput(ctx context.Context, input linkInput) {
	s.setMasterAddress(input.masterAddress)
	// A master that waits for unsolicited commands shows only by its frames that it still runs.
	s.recordIdleReads(ctx, s.association.unsolicitedBlocks)
	switch request := input.fragment; {
	case request == nil:
	case len(request) < requestHeaderBytes || request[0]&fragmentIsComplete != fragmentIsComplete,
		request[1] >= functionResponse || request[0]&fragmentIsUnsolicited != 0 && request[1] != functionConfirm:
		s.station.LogRejection(s.master, "error", fmt.Errorf("fragment=%.16x, expected a request with FIR and FIN",
			request))
	case request[1] == functionConfirm:
		s.handleConfirmation(ctx, request[0])
	case bytes.Equal(request, s.exchange.request):
		// The master has missed the response, and the commands must not run twice.
		s.answerCommands()
	default:
		s.handleRequest(ctx, input)
	}
}

// handleRequest takes a new request, with which the master gives up the previous one. A read is always new, because
// masters repeat sequence numbers, and must not get old values.
func (s *session) handleRequest(ctx context.Context, input linkInput) {
	sequence, function := input.fragment[0]&fragmentSequenceMask, input.fragment[1]
	objects := input.fragment[requestHeaderBytes:]
	s.solicited, s.deferredRead, s.exchange = nil, nil, commandExchange{}
	if function != functionOperate {
		s.selector.EndSelection(time.Now())
	}
	var reply response
	var err error
	switch {
	case function == functionRead:
		s.deferredRead = input.fragment
		s.startDeferredRead(ctx)
		return
	case function == functionSelect || isOperateFunction(function):
		err = s.handleCommands(ctx, input)
		if err == nil {
			return
		}
	case function == functionWrite:
		err = s.handleWrite(objects)
	case function == functionEnableUnsolicited || function == functionDisableUnsolicited:
		err = s.switchUnsolicited(objects, function == functionEnableUnsolicited)
	case function == functionMeasureDelay:
		delay := min(time.Since(input.arrival.ReceivedAt).Milliseconds(), math.MaxUint16)
		reply.objects = binary.LittleEndian.AppendUint16([]byte{groupTimeDelay, 2, qualifierCount8, 1}, uint16(delay))
	default:
		err = errUnsupportedFunction
	}
	reply.errors = s.recordRejection(function, err)
	if !slices.Contains(functionsWithoutResponse, function) {
		s.sendResponse(fragmentIsComplete|sequence, reply)
	}
}

// recordRejection logs err unless it is nil, and returns its indications.
func (s *session) recordRejection(function byte, err error) indications {
	if err == nil {
		return 0
	}
	s.station.LogRejection(s.master, "function", function, "error", err)
	if function == functionSelect || isOperateFunction(function) {
		s.station.LogRefusal(s.master, err)
	}
	return convertErrors(err)
}

// handleWrite accepts only the clearing of the restart indication. It refuses the time, because the host's clock
// numbers the slots.
func (s *session) handleWrite(objects []byte) error {
	const restartIndex = 7
	reader := objectReader{rest: objects}
	header := reader.readHeader()
	if header.objectType != (objectType{groupIndications, 1}) {
		reader.recordError(fmt.Errorf("%w: write of %v", errUnknownObject, header.objectType))
	}
	if header.first != restartIndex || header.count != 1 || reader.readNumber(1)&1 != 0 || reader.hasInput() {
		reader.recordError(fmt.Errorf("objects=%.16x, expected only a 0 for the indication %d", objects, restartIndex))
	}
	if reader.err == nil {
		s.updateAssociation(func(a *association) { a.isRestartCleared = true })
	}
	return reader.err
}

// sendResponse adds the indications. The events of sent count as reported for those of the classes.
func (s *session) sendResponse(control byte, sent response) {
	flags, preview := sent.errors, *s.cursor
	if !s.association.isRestartCleared {
		flags |= indicationRestart
	}
	if events := preview.ReadEvents(
		fieldbus.AllBlocks,
		1,
	).Events; len(events) > 0 &&
		events[0].Kind == fieldbus.EventOverflow {
		flags |= indicationEventOverflow
	}
	for _, receipt := range sent.receipts {
		preview.SkipEvents(receipt)
	}
	for class := 1; class <= maxClass; class++ {
		if len(preview.ReadEvents(getClassBlocks(class), 1).Events) > 0 {
			flags |= 1 << class
		}
	}
	fragment := []byte{control, functionResponse}
	if control&fragmentIsUnsolicited != 0 {
		fragment[1] = functionUnsolicitedResponse
	}
	fragment = append(binary.LittleEndian.AppendUint16(fragment, uint16(flags)), sent.objects...)
	s.recordFailure(s.commands.SendCommands(sent.commands, func() error { return s.sendFragment(fragment) }))
}
