// Package bounds computes lower bounds on the cost of one slot. It depends on
// the cluster parameters only, not on the protocol. See docs/lower-bounds.md.
package bounds

// GetGossipCalls returns the two-way calls that establish depth for one slot on its own.
func GetGossipCalls(controllerCount, depth int) int { return (depth + 1) * (controllerCount - 2) }

// GetGossipDatagrams returns the one-way messages that establish depth for one slot on its own.
func GetGossipDatagrams(controllerCount, depth int) int { return (depth + 1) * (controllerCount - 1) }

// Counts holds the bounds that do not depend on the link. A step is one round
// in the sense of the literature: a single one-way message delay.
type Counts struct {
	// FaultFreeSteps is the early-stopping bound min(f+2, t+1) at f=0.
	FaultFreeSteps int `json:"fault_free_steps"`
	// SynchronousSteps is the worst case with t crashes, if no message is ever late.
	SynchronousSteps int `json:"synchronous_steps"`
	// IndulgentSteps is the worst case of a timely run, if agreement must also hold in runs with late messages.
	IndulgentSteps int `json:"indulgent_steps"`
	// DecisionDatagrams is one datagram to each other controller.
	DecisionDatagrams int `json:"decision_datagrams"`
	GossipCalls       int `json:"gossip_calls"`
	GossipDatagrams   int `json:"gossip_datagrams"`
}

// GetCounts returns the bounds for controllerCount controllers, of which maxFaults may crash.
func GetCounts(controllerCount, maxFaults, depth int) Counts {
	return Counts{
		FaultFreeSteps:    min(2, maxFaults+1),
		SynchronousSteps:  maxFaults + 1,
		IndulgentSteps:    maxFaults + 1 + min(1, maxFaults),
		DecisionDatagrams: controllerCount - 1,
		GossipCalls:       GetGossipCalls(controllerCount, depth),
		GossipDatagrams:   GetGossipDatagrams(controllerCount, depth),
	}
}
