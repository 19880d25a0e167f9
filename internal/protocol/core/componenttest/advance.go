package componenttest

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// DecideWithActionTime is Decide for a roster that lists every controller, and makes slot due after actionTime.
func (f *Fixture) DecideWithActionTime(slot model.Slot, kilowatts uint32, actionTime time.Duration) *decisions.Entry {
	delay := model.GetSlot(actionTime + model.SlotDuration - 1)
	name := roster.Name{Anchor: Slot - 5, ActionDelay: delay, Advance: delay.GetStart() - actionTime, Lookback: delay}
	members := &roster.Roster{ID: name.GetID(), Digest: f.Topology.Initial.Digest}
	f.Decisions.RememberRoster(members)
	return f.Learn(NewDecide(slot, kilowatts, members))
}
