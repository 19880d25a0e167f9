package iec104

import (
	"math"
	"time"
)

func (l *link) restartIdleTimeout() {
	if l.parameters.T3 > 0 {
		l.idleDeadline = time.Now().Add(l.parameters.T3)
	}
}

// getDeadlines returns zero for a timeout that cannot expire now.
func (l *link) getDeadlines() (send, test, acknowledgement, idle time.Time) {
	if len(l.unacknowledged) > 0 {
		send = l.unacknowledged[0].sentAt.Add(l.parameters.T1)
	}
	if !l.isThrottled() {
		acknowledgement = l.acknowledgementDeadline
	}
	if l.testDeadline.IsZero() {
		idle = l.idleDeadline
	}
	return send, l.testDeadline, acknowledgement, idle
}

// resetTimer returns a channel that receives when handleTimer is due.
func (l *link) resetTimer() <-chan time.Time {
	send, test, acknowledgement, idle := l.getDeadlines()
	l.timer.Reset(min(getRemainingTime(send), getRemainingTime(test), getRemainingTime(acknowledgement), getRemainingTime(idle)))
	return l.timer.C
}

func (l *link) handleTimer() {
	switch send, test, acknowledgement, idle := l.getDeadlines(); {
	case getRemainingTime(send) <= 0:
		l.recordProtocolError("no acknowledgement of an I frame within t1=%v", l.parameters.T1)
	case getRemainingTime(test) <= 0:
		l.recordProtocolError("no TESTFR con within t1=%v", l.parameters.T1)
	case getRemainingTime(acknowledgement) <= 0:
		l.sendAcknowledgement()
	case getRemainingTime(idle) <= 0:
		l.sendTestFrame()
	}
}

// getRemainingTime returns the maximum duration for a zero deadline.
func getRemainingTime(deadline time.Time) time.Duration {
	if deadline.IsZero() {
		return math.MaxInt64
	}
	return time.Until(deadline)
}
