package linkmodel

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestEdgeLinkAdmitsOnlyRepliesToOpenMappings(t *testing.T) {
	const core, otherCore, otherEdge, edge = 0, 1, 2, 3
	profiles := append(newProfiles(), newProfiles()[0])
	profiles[otherEdge].IsEdge, profiles[edge].IsEdge = true, true
	link := NewAccessLink(edge, profiles, 1)
	isAdmitted := func(now time.Duration, from model.NodeID, port uint16) bool {
		_, fate := link.Receive(now, model.GetSlot(now), from, payloadBytes)
		return fate == FateForwarded && link.AdmitsPort(now, from, port)
	}
	testutil.RequireEqual(t, "before any flow", isAdmitted(0, core, 0), false)
	testutil.RequireEqual(t, "to another edge", link.Send(0, 0, otherEdge, payloadBytes).Fate, FateFiltered)

	port := link.Send(0, 0, core, payloadBytes).SourcePort
	testutil.RequireEqual(t, "from another core site", isAdmitted(time.Second, otherCore, port), false)
	testutil.RequireEqual(t, "before the timeout", isAdmitted(MappingTimeout-1, core, port), true)
	testutil.RequireEqual(t, "at the timeout", isAdmitted(MappingTimeout, core, port), false)

	now := 2 * MappingTimeout
	oldPort := link.Send(now, model.GetSlot(now), core, payloadBytes).SourcePort
	link.AddImpairment(1, Impairment{ChangesAddress: true})
	newPort := link.Send(now, model.GetSlot(now), core, payloadBytes).SourcePort
	testutil.RequireEqual(t, "the old address", isAdmitted(now, core, oldPort), false)
	testutil.RequireEqual(t, "the new address", isAdmitted(now, core, newPort), true)
}
