package node

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/mistral-grid/gridpact/internal/protocol/liveness/health"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/securitylog"
)

const (
	// warningInterval is the shortest time between two warnings of one kind.
	warningInterval = time.Minute
	// Every controller reports the same absent peers. A mass outage must not turn into a log storm.
	peerProblemBurst    = 32
	peerProblemInterval = 15 * time.Second
	conflictBurst       = 32
)

// logLimits bounds the rate of each message that can repeat. It is safe for concurrent use.
type logLimits struct {
	peerProblems                                             *rate.Limiter
	omissionNotice, stalledWrite, conflicts, leapSecondError rate.Sometimes
}

func newLogLimits() *logLimits {
	return &logLimits{
		peerProblems:   rate.NewLimiter(rate.Every(peerProblemInterval), peerProblemBurst),
		omissionNotice: rate.Sometimes{Interval: warningInterval}, stalledWrite: rate.Sometimes{Interval: warningInterval},
		conflicts: rate.Sometimes{First: conflictBurst, Interval: warningInterval}, leapSecondError: rate.Sometimes{First: 1},
	}
}

func (n *Node) logEvents(events []model.Event) {
	for index := range events {
		switch event := &events[index]; event.Kind {
		case model.EventLive:
			n.logger.Info("live")
		case model.EventFenced:
			n.logger.Warn("fenced", "reason", event.Reason)
		case model.EventConflict:
			n.logConflict("slot", event.Slot, "peer_id", event.Peer, "peer", n.GetConfiguration().GetName(event.Peer),
				"peer_has_setpoint", event.Decision.Present, "peer_setpoint_kw", event.Decision.Kilowatts, "peer_output_kw", event.Decision.OutputKilowatts)
		case model.EventPeerProblem:
			if !n.log.peerProblems.Allow() {
				n.log.omissionNotice.Do(func() { n.logger.Warn("too many peer problems to log; gridpact status lists all") })
				continue
			}
			logger := n.logger
			if event.Reason == health.ProblemAuthentication {
				logger = securitylog.NewLogger(logger, securitylog.RefusedCredential)
			}
			logger.Warn("peer problem", "peer_id", event.Peer, "peer", n.GetConfiguration().GetName(event.Peer), "address", n.addresses.getConfigured(event.Peer), "reason", event.Reason)
		}
	}
}

func (n *Node) logConflict(attributes ...any) {
	n.log.conflicts.Do(func() {
		n.logger.Error("conflicting decision: one slot has two outcomes; keep the data directories as evidence", attributes...)
	})
}
