package allocation

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A command that no client has read moves no breaker. The converse does not hold, because a client can be a display.

// delivery is what the clients have read of a feeder's commands.
type delivery struct {
	lastReadCommand model.FeederCommand
	lastReadTime    time.Duration
	// isOpenUnread is set while siteFeeder.mayBeOpen holds only for a command that no client has read.
	isOpenUnread bool
	// isUnreachable is set from the withdrawal of an unread command until the next read, or the end of the event.
	isUnreachable bool
}

// TrackCommandReads states that RecordCommandRead gets each command that equipment can follow.
// Without this call, each command counts as delivered at once.
func (s *Site) TrackCommandReads() { s.tracksReads = true }

// RecordCommandRead ignores a point without a feeder. The command can have changed since the client has read it.
func (s *Site) RecordCommandRead(now time.Duration, read model.FeederCommandRead) {
	if feeder, err := s.findFeeder(read.Point); err == nil && read.IsUnacknowledged {
		feeder.isOpenSent = true
	} else if err == nil {
		isOpen := read.Command == model.FeederCommandOpen
		feeder.delivery = delivery{lastReadCommand: read.Command, lastReadTime: now, isOpenUnread: feeder.isOpenUnread && !isOpen}
		if feeder.mayBeOpen = feeder.mayBeOpen || isOpen; read.Command == model.FeederCommandClose {
			feeder.closingDeadline = min(feeder.closingDeadline, now+s.breakerTimeout)
		}
	}
}

// computeClosingDeadline includes up to maxReportPeriod for a client to read the command to close. RecordCommandRead ends that wait.
func (s *Site) computeClosingDeadline(now time.Duration, feeder *siteFeeder) time.Duration {
	if feeder.lastReadCommand == model.FeederCommandOpen && s.isControllable(feeder) {
		return now + maxReportPeriod + s.breakerTimeout
	}
	return now + s.breakerTimeout
}

// getPendingEnd returns the time from which other feeders replace an unconfirmed one. It
// awaits no cyclic report if the last command that was read is the one to close.
func (f *siteFeeder) getPendingEnd() time.Duration {
	if f.lastReadCommand == model.FeederCommandClose {
		return f.confirmationDeadline
	}
	deadline := f.cyclicReportDeadline
	if f.lastReportTime != 0 {
		deadline = min(deadline, f.lastReportTime+f.reportTimeout)
	}
	return max(f.confirmationDeadline, deadline)
}

// withdrawUnreadCommands skips each feeder whose command to open has timed out unread, once other feeders cover
// outputKilowatts or its gateway is silent. It then counts toward no limit, and the gateway's return opens nothing.
func (s *Site) withdrawUnreadCommands(now time.Duration, outputKilowatts uint32) {
	isSilent := func(f *siteFeeder) bool { return now >= max(f.lastReadTime, s.startTime)+maxReportPeriod }
	isCovered, hasSilentGateway := s.certificate.OffKilowatts >= int64(outputKilowatts), false
	for index := range s.feeders {
		f := &s.feeders[index]
		if f.isOpenUnread && f.command == model.FeederCommandOpen && now >= f.confirmationDeadline && (isCovered || isSilent(f)) {
			f.command, f.selection, f.wasCommandedOpen = model.FeederCommandNone, selectionSkipped, false
			f.mayBeOpen, f.isOpenUnread, f.isUnreachable = false, false, true
			// The command can have arrived, although its acknowledgement has not.
			f.mayBeOpenUnreported = true
			hasSilentGateway = hasSilentGateway || isSilent(f)
		}
	}
	for index := range s.feeders {
		// The other feeders of a silent gateway would each delay the shedding by a breaker timeout.
		f := &s.feeders[index]
		f.isUnreachable = outputKilowatts > 0 && (f.isUnreachable || hasSilentGateway && isSilent(f) && !f.mayBeOpen)
	}
}
