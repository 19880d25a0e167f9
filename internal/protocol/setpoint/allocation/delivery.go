package allocation

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A command that no client has read moves no breaker. The converse does not hold, because a client can be a display.

// maxSelectionAge is the time after the last applied slot from which its selection can be outdated.
const maxSelectionAge = (model.MaxStrideSlots + 1) * model.SlotDuration

// delivery is how far a command to open has got.
type delivery uint8

const (
	deliveryNone delivery = iota
	// deliverySent can have reached the gateway without an acknowledgement.
	deliverySent
	deliveryRead
)

// commandReads is what the clients have read of a feeder's commands.
type commandReads struct {
	// delivery is that of the last command to open.
	delivery     delivery
	lastReadTime time.Duration
	// isUnreachable is set from the withdrawal of an unread command until the next read, or the end of the event.
	isUnreachable bool
}

// TrackCommandReads states that RecordCommandRead gets each command that equipment can follow.
// Without this call, each command counts as delivered at once.
func (s *Site) TrackCommandReads() { s.rules.tracksReads = true }

// RecordCommandRead ignores a point without a feeder. The command can have changed since the client has read it.
func (s *Site) RecordCommandRead(now time.Duration, read model.FeederCommandRead) {
	feeder, err := s.findFeeder(read.Point)
	if err != nil {
		return
	}
	feeder.advanceTime(now)
	if read.IsUnacknowledged {
		feeder.recordDelivery(now, deliverySent)
		return
	}
	feeder.reads.lastReadTime, feeder.reads.isUnreachable = now, false
	switch {
	case read.Command == model.FeederCommandOpen:
		feeder.recordDelivery(now, deliveryRead)
	case read.Command == model.FeederCommandClose && feeder.opener == openerOrder &&
		(feeder.state == model.FeederClosing || feeder.state == model.FeederStranded):
		feeder.opener = openerEnded
	}
}

// recordDelivery takes the progress of a command to open. Its first read restarts the breaker timeout.
func (f *siteFeeder) recordDelivery(now time.Duration, progress delivery) {
	if progress == deliveryRead && f.reads.delivery != deliveryRead && f.command == model.FeederCommandOpen {
		f.deadline = now + f.rules.breakerTimeout
	}
	if f.isIdleState() && f.reads.delivery == deliveryNone {
		f.opener, f.lateOpeningEnd = openerEnded, model.Never
		f.handleEvent(now, eventLateDelivery)
	}
	f.reads.delivery = max(f.reads.delivery, progress)
}

func (f *siteFeeder) isGatewaySilent(now time.Duration) bool {
	return now >= max(f.reads.lastReadTime, f.rules.startTime)+maxReportPeriod
}

// lacksGateway allows for a poll period that is longer than maxReportPeriod, but within the breaker timeout.
func (f *siteFeeder) lacksGateway(now time.Duration) bool {
	return f.rules.tracksReads && f.isGatewaySilent(now) && now >= f.reads.lastReadTime+f.rules.breakerTimeout
}

// withdrawUnreadCommands ends each command to open that has timed out unread, once other feeders cover outputKilowatts or
// its gateway is silent. The feeder then counts toward no limit, and the gateway's return opens nothing.
// Until then the command stays, so that a gateway that polls too rarely still sheds in the order of the priorities.
func (s *Site) withdrawUnreadCommands(now time.Duration, outputKilowatts uint32) {
	isCovered, hasSilentGateway := s.certificate.OffKilowatts >= int64(outputKilowatts), false
	for index := range s.feeders {
		f := &s.feeders[index]
		if f.state == model.FeederUnconfirmed && f.reads.delivery != deliveryRead && (isCovered || f.isGatewaySilent(now)) {
			f.handleEvent(now, eventOpenWithdrawn)
			f.reads.isUnreachable = true
			hasSilentGateway = hasSilentGateway || f.isGatewaySilent(now)
		}
	}
	for index := range s.feeders {
		// The other feeders of a silent gateway would each delay the shedding by a breaker timeout.
		f := &s.feeders[index]
		isUnreachable := f.reads.isUnreachable || hasSilentGateway && f.isGatewaySilent(now) && f.isIdleState()
		f.reads.isUnreachable = outputKilowatts > 0 && isUnreachable
	}
}

// ExpireUnreadCommands is for a site that applies no slots, because it is paused, cut off, unlisted or disarmed. Its order
// can have ended, so it withdraws each command to open that no client has read. outputKilowatts is that of its newest
// decision. The result reports whether ReportChanges has a change.
func (s *Site) ExpireUnreadCommands(now time.Duration, outputKilowatts uint32) bool {
	if now >= s.appliedAt+maxSelectionAge {
		s.advanceTime(now)
		s.withdrawUnreadCommands(now, outputKilowatts)
		for index := range s.feeders {
			if f := &s.feeders[index]; f.reads.delivery == deliveryNone {
				f.handleEvent(now, eventOpenOutdated)
			}
		}
	}
	return slices.ContainsFunc(s.feeders, func(f siteFeeder) bool { return f.command != f.reportedCommand })
}
