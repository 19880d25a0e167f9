package shedding

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
)

// A recovered state can be older than a confirmed hold, so it gives each site a step of bounds.UnnamedSource up to the floor.
// A site has a checkpoint of each state that has confirmed one of its holds. It therefore inherits that step only
// as far as its checkpoint has a bound, or whole if it has no checkpoint.

// StoredBound is a site's bound in the checkpoint of its previous process. The zero value means that it is unknown.
type StoredBound struct {
	isKnown          bool
	bound            bounds.Bound
	numberingVersion uint64
}

// EncodeCheckpoint returns the output state for the checkpoint of s at site. Data format 6 wrote none for a hold up to the floor,
// and lacks the mark that this sets. replaced has each checkpoint that the result can replace. If s names all holds
// that those show, the site's next process does not need the unnamed step, and the result omits hasRecoveredSteps.
func (s *State) EncodeCheckpoint(site model.NodeID, replaced ...model.Checkpoint) model.OutputState {
	marked := *s
	marked.isCheckpoint = true
	marked.hasRecoveredSteps = s.hasRecoveredSteps && (len(replaced) == 0 || slices.ContainsFunc(replaced, func(checkpoint model.Checkpoint) bool {
		stored := ReadStoredBound(checkpoint, site)
		return !stored.isKnown || !s.GetBound(site).MapSteps(s.roundExpiry).Covers(s.GetInheritableBound(site, &stored).RemoveExpired(s.slot))
	}))
	return marked.encode()
}

// ReadStoredBound returns the bound of site in checkpoint.
func ReadStoredBound(checkpoint model.Checkpoint, site model.NodeID) StoredBound {
	s := DecodeState(checkpoint.Slot, checkpoint.Value)
	bound := s.GetBound(site).MapSteps(s.roundExpiry)
	// A checkpoint of the recovered state has replaced the one that named the holds.
	if s.hasRecoveredSteps {
		bound = bound.Join(nameUnnamedStep(bound))
	}
	return StoredBound{s.isCheckpoint, bound, s.numberingVersion}
}

// GetInheritableBound returns the bound of site, and the part of its step of bounds.UnnamedSource that stored does not refute.
func (s *State) GetInheritableBound(site model.NodeID, stored *StoredBound) bounds.Bound {
	bound := s.GetBound(site)
	unnamed := nameUnnamedStep(bound)
	if own := stored.bound.SelectSources(model.DeclarableSources); stored.isKnown {
		if stored.numberingVersion != s.numberingVersion {
			own = own.MapSteps(nameSources)
		}
		unnamed = unnamed.Intersect(own)
	}
	return bound.Join(unnamed)
}

// nameUnnamedStep returns the part of bound that has bounds.UnnamedSource, under all sources.
func nameUnnamedStep(bound bounds.Bound) bounds.Bound {
	return bound.SelectSources(bounds.UnnamedSource).MapSteps(nameSources)
}

func nameSources(step bounds.Step) bounds.Step {
	step.Sources = model.DeclarableSources
	return step
}
