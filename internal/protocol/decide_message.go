package protocol

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

// maxDeltaMembers keeps a Decide with a roster delta inside one datagram.
const maxDeltaMembers = 500

// buildBareDecide returns the decision without its roster.
func buildBareDecide(state *slotState) *wire.Decide {
	return &wire.Decide{Slot: state.getSlot(), Hops: state.getNextHops(), Value: state.getValue(), Round: state.record.Round}
}

// buildDecide attaches the roster as a delta from the previous slot's, if it changed.
func (e *Engine) buildDecide(state *slotState) *wire.Decide {
	decide, base := buildBareDecide(state), e.getDecidedRoster(state.getSlot()-1)
	if base == nil {
		base = &initialRoster
	}
	decide.FollowsCertificate = e.isCertificateSpread(state.getSlot() - 1)
	if state.roster != nil && state.roster.ID != base.ID {
		delta := state.roster.GetDelta(base)
		if len(delta.UnlistedToggles)+len(delta.Suspect)+len(delta.WeakToggles) <= maxDeltaMembers {
			decide.HasDelta, decide.BaseID, decide.Delta = true, base.ID, delta
		}
	}
	return decide
}

// getExtraSerializationTime returns how much longer than a typical datagram decide takes to
// transmit. Timeouts include it: otherwise a large delta makes healthy controllers
// miss their deadlines, which enlarges the next delta.
func (e *Engine) getExtraSerializationTime(decide *wire.Decide) time.Duration {
	payloadBytes := e.transport.endpoint.MeasurePayload(e.now, decide)
	return max(0, e.topology.Cluster.Link.GetSerializationTime(payloadBytes)-e.timing.Gap)
}

// buildUrgentDecide returns the decision for a receiver that lacks it. It leaves
// out a delta that would delay the whole tree by more than one hop.
func (e *Engine) buildUrgentDecide(state *slotState) *wire.Decide {
	if state.roster != nil {
		decide := e.buildDecide(state)
		if e.getExtraSerializationTime(decide)*time.Duration(e.topology.Tree.Root.Serializations) <= e.timing.Hop {
			return decide
		}
	}
	decide := buildBareDecide(state)
	decide.RosterFollows = state.roster != nil || state.work.spreading.rosterFollows
	return decide
}
