// Package replytimeout defines how long a controller waits before it replies to a write or a command, as a function
// of the action delay in slots. The timeouts of the HTTP server and its clients derive from GetMaximum.
package replytimeout

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

const (
	// MinConfirmation and MinDecision are the timeouts for an action delay of 1.
	MinConfirmation, MinDecision = 3 * time.Second, 5 * time.Second
	// Arming is how long an order waits for the controller to become armed, as it does shortly after a start.
	Arming = time.Second
	// AuditSync is how long the reply to a command or a write waits for a slow disk. The request itself never waits.
	AuditSync = time.Second
)

func convertSlots(slotCount int) time.Duration { return time.Duration(slotCount) * model.SlotDuration }

// GetConfirmation returns the timeout of a proposal or withdrawal. It covers a decision and the census after it.
func GetConfirmation(actionDelay int) time.Duration {
	return max(MinConfirmation, convertSlots(2*actionDelay+6))
}

// GetInhibit returns the timeout of a change of an inhibit. It covers a second attempt through another acceptor.
func GetInhibit(actionDelay int) time.Duration { return GetConfirmation(actionDelay) + time.Second }

// GetDecision returns the timeout for the decision of a command. It covers the command's lifetime, the decision of
// its last slot, and the slots for which a partial release waits for its census.
func GetDecision(kind model.CommandKind, actionDelay int) time.Duration {
	timeout := MinDecision + convertSlots(max(actionDelay-1, 0))
	if kind == model.CommandReleaseAbsent {
		timeout += convertSlots(int(shedding.GetPartialReleaseSlots(model.Slot(actionDelay))) + 2)
	}
	return timeout
}

// GetResume returns the timeout of model.CommandResume, up to what GetMaximum allows. Each acceptor first asks all members twice, with an eighth of its budget.
func GetResume(cluster *model.Cluster, actionDelay int) time.Duration {
	var sweepSlots int
	for _, id := range cluster.Committee {
		sweepSlots = max(sweepSlots, cluster.CountMembers()/max(cluster.GetLink(id).GetCapacity()/8, 1)+1)
	}
	return min(GetDecision(model.CommandResume, actionDelay)+convertSlots(2*sweepSlots), GetMaximum()-AuditSync)
}

// GetEffect returns the timeout for the output to follow a decided command.
func GetEffect(actionDelay int) time.Duration {
	return max(convertSlots(roster.MaxShortActionDelay+1), GetConfirmation(actionDelay))
}

// GetMaintenance returns the timeout for the roster to follow a change of the maintenance state.
func GetMaintenance(actionDelay int) time.Duration { return max(8*time.Second, GetEffect(actionDelay)) }

// GetMaximum returns the longest delay of the reply to any write or command, except a change of the configuration.
func GetMaximum() time.Duration {
	const actionDelay = roster.MaxActionDelay
	return Arming + GetDecision(model.CommandReleaseAbsent, actionDelay) + GetEffect(actionDelay) + AuditSync
}
