package consensus

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// Guard keeps a controller from acting twice in a slot across a restart, even
// with an old disk. A controller acts only up to a horizon that a quorum has
// stored. After a start it reads the quorum's horizon, and acts only above it.
// The zero value permits nothing.
type Guard struct {
	floor    model.Slot
	hasFloor bool
	horizon  model.Slot
	// minFloor is the highest argument of RaiseFloor.
	minFloor model.Slot
	// suspendedThrough is the last slot in which an earlier process can have acted although the floor does not cover it.
	suspendedThrough model.Slot
}

// SetFloor records the result of the first horizon read. Later reads are ignored.
func (g *Guard) SetFloor(floor model.Slot) {
	if !g.hasFloor {
		g.floor, g.hasFloor = max(floor, g.minFloor), true
	}
}

// ExcludeThrough raises the floor over the slots up to slot in which the
// controller can have acted. It is for a running controller whose time goes
// back to slots that it has forgotten.
func (g *Guard) ExcludeThrough(slot model.Slot) { g.floor = max(g.floor, min(slot, g.horizon)) }

// RaiseFloor makes the floor at least slot, also if it is set later. It is for decided slots whose horizons are lost.
func (g *Guard) RaiseFloor(slot model.Slot) {
	if g.minFloor = max(g.minFloor, slot); g.hasFloor {
		g.floor = max(g.floor, slot)
	}
}

// SuspendThrough permits no slot up to slot. It is for a floor from too few answers.
func (g *Guard) SuspendThrough(slot model.Slot) { g.suspendedThrough = slot }

// LimitSuspension records proof that no earlier process has acted after slot.
func (g *Guard) LimitSuspension(slot model.Slot) { g.suspendedThrough = min(g.suspendedThrough, slot) }

// IsSuspended reports whether SuspendThrough still covers slot.
func (g *Guard) IsSuspended(slot model.Slot) bool { return slot <= g.suspendedThrough }

// HasFloor reports whether a horizon read has completed since the start.
func (g *Guard) HasFloor() bool { return g.hasFloor }

// GetFloor returns the last slot in which the controller may not act.
func (g *Guard) GetFloor() model.Slot { return g.floor }

// IsAboveFloor reports whether no earlier run of this controller can have acted in slot.
func (g *Guard) IsAboveFloor(slot model.Slot) bool { return g.hasFloor && slot > g.floor }

// RaiseHorizon records proof that a quorum has stored horizon.
func (g *Guard) RaiseHorizon(horizon model.Slot) { g.horizon = max(g.horizon, horizon) }

// LimitHorizon drops the proof for the slots after limit, because another committee must store their horizon.
func (g *Guard) LimitHorizon(limit model.Slot) { g.horizon = min(g.horizon, limit) }

// Permits reports whether the controller may promise, vote or coordinate in slot.
func (g *Guard) Permits(slot model.Slot) bool {
	return g.IsAboveFloor(slot) && !g.IsSuspended(slot) && slot <= g.horizon
}
