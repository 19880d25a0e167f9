package report

import (
	"fmt"
	"strings"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

const (
	// roundsWithoutCrash is the round of the decision if the first coordinators succeed.
	roundsWithoutCrash = 2

	causeCommand = "Refused, because an operator's command ended the proposals"
)

// getCause names the step at which the slot failed or was slowest, and the conditions that the history shows during it.
func (r *SlotResult) getCause() webpage.Cause {
	cause := r.findSlowStep()
	if cause.Summary == causeCommand {
		return cause
	}
	var details []string
	if cause.Detail != "" {
		details = append(details, cause.Detail)
	}
	peakCounts := r.faultCounts
	peakCounts.keepHigher(r.faultCountsAtDecision)
	if faults := peakCounts.String(); faults != "" {
		details = append(details, faults)
	}
	if link := r.fullestLink; r.OverBudget {
		details = append(details, fmt.Sprintf("link of controller %d over its budget (%d of %d datagrams)", link.controller, link.datagrams, link.budget))
	}
	if r.LostDatagrams > 0 {
		details = append(details, webpage.FormatCount(r.LostDatagrams, "datagram")+" lost")
	}
	if r.host.maxDelay >= history.MinStallDuration {
		details = append(details, "the host ran up to "+webpage.FormatDuration(r.host.maxDelay)+" late")
	}
	cause.Detail = strings.Join(details, "; ")
	return cause
}

func (r *SlotResult) isRefusedByCommand() bool {
	return r.State == StateRefused && r.followsCommand && !r.isLate()
}

func (r *SlotResult) findSlowStep() webpage.Cause {
	arrivals := fmt.Sprintf("first decision at %v, controller %d at %v", r.FirstDecisionMs, r.LastController, r.DecisionMs)
	if r.Rounds > roundsWithoutCrash {
		arrivals = fmt.Sprintf("%d rounds, %s", r.Rounds, arrivals)
		if r.failedCount > 0 {
			arrivals = fmt.Sprintf("%s failed over %s", webpage.FormatCount(r.failedCount, "controller"), arrivals)
		}
	}
	isVoteSlower := r.FirstDecisionMs >= r.DecisionMs-r.FirstDecisionMs
	switch {
	case r.HealthyCount == 0:
		return webpage.Cause{Summary: "No controller was healthy", Detail: "each had a fault in this slot or the second before"}
	case r.State == StatePending:
		return webpage.Cause{Summary: "No controller decided"}
	case r.isImplied:
		return webpage.Cause{Summary: webpage.CauseStride}
	case r.isRecovered:
		return webpage.Cause{Summary: "Lost in an outage, and closed later by recovery"}
	case r.isRefusedByCommand():
		return webpage.Cause{Summary: causeCommand}
	case r.State == StateRefused && r.HighestProposal.Present:
		return webpage.Cause{Summary: "Refused, because no proposal reached the coordinators", Detail: fmt.Sprintf("controller %d had proposed", r.HighestProposal.Proposer)}
	case r.State == StateRefused && r.hasRefusedProposal:
		return webpage.Cause{Summary: "Refused, because no proposal reached the coordinators", Detail: "a healthy controller could not deliver its proposal"}
	// If the remaining controllers were late too, the interruption is a consequence of the delay and not its cause.
	case r.isInterrupted && (!r.isLate() || !r.hasSample[0]):
		return webpage.Cause{Summary: "A fault hit a controller that still lacked the decision"}
	case !r.DecisionMs.IsFinite():
		return webpage.Cause{Summary: "The decision did not reach a healthy controller", Detail: fmt.Sprint("controller ", r.LastController)}
	case isVoteSlower && r.Rounds > roundsWithoutCrash:
		return webpage.Cause{Summary: "Coordinators failed or were unreachable", Detail: arrivals}
	case isVoteSlower && r.FirstDecisionMs > deadlineMs:
		return webpage.Cause{Summary: "The vote was late", Detail: arrivals}
	}
	return webpage.Cause{Summary: "Delivery to the last controller", Detail: arrivals}
}

func (c faultCounts) String() string {
	var parts []string
	for fault, count := range c {
		if count > 0 {
			parts = append(parts, webpage.FormatNumber(count)+" "+faultNames[fault])
		}
	}
	return strings.Join(parts, ", ")
}
