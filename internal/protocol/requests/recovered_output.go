package requests

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
)

// recoveredHolds are the holds that stood when an outage began after which the state was recovered from the output alone. That output
// is pinned until a census accounts for it, because its holds may be lost. One that has ended meanwhile is not lost, so it is stated until then.
type recoveredHolds struct {
	isCollected bool
	requests    []shedding.Request
}

// ObserveOutput takes the controller's last output. It must precede GetCensus of the slot of state.
func (r *Registry) ObserveOutput(state *shedding.State, output model.Actuation) {
	if state.GetSlot() < r.observed.GetSlot() || state.IsPinRecovered() == r.recovered.isCollected {
		return
	}
	if r.recovered = (recoveredHolds{isCollected: state.IsPinRecovered()}); !state.IsPinRecovered() || output.Kilowatts != state.GetFloor() {
		return
	}
	for _, held := range r.Replicas.copies {
		for _, request := range held.record.Rewind(state.GetRewoundSlots()).Requests {
			if !held.isFormer() && request.IsStanding() && request.Last >= output.Slot {
				request.Last = shedding.Forever
				r.recovered.requests = append(r.recovered.requests, request)
			}
		}
	}
}
