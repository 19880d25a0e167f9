// Package requests is a site's part of the holds. It keeps what the site's clients have written, in memory only, states
// that in offers and censuses, and finds out from the decisions when a write is safe. docs/protocol/requests.md has the rules.
package requests

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// Anchor is a decided slot.
type Anchor struct {
	Slot  model.Slot
	Value model.Value
	// Roster and Cluster are those that Value names. Each is nil while the controller lacks it.
	Roster  *roster.Roster
	Cluster *model.Cluster
}

// Config holds what a Registry needs to start.
type Config struct {
	Cluster *model.Cluster
	ID      model.NodeID
	// States can be nil.
	States *shedding.StateCache
	// FindAnchor returns a recent decided slot, or the zero value.
	FindAnchor func(model.Slot) Anchor
	// IsAfterStart reports whether a slot is known to follow every decision that an earlier process of the site has seen.
	IsAfterStart func(model.Slot) bool
	// FetchStartAnchor, unless it is nil, returns the oldest known timely decision that is at least as new as every decision
	// that an earlier process of the site has seen, or the zero value. It asks peers for an older one, if there can be any.
	FetchStartAnchor func() Anchor
	// HasAppliedSlot, unless it is nil, reports whether this process has applied any slot.
	HasAppliedSlot func() bool
	// TakeRoundRequest, unless it is nil, is certification.Acknowledger.TakeRoundRequest.
	TakeRoundRequest func(model.Slot) bool
	// GetCommitteeTime can be nil.
	GetCommitteeTime func() CommitteeTime
	// StoredHolds is zero unless this process has converted the data directory.
	StoredHolds shedding.StoredHolds
	// StoredBound limits what the site inherits after a resume.
	StoredBound shedding.StoredBound
}

// Registry belongs to one controller. It has no timers, and sends nothing itself.
type Registry struct {
	config   Config
	sources  []source
	commands shedding.CommandQueue
	// observed is the newest state from which all later slots derive. observedCluster is its Anchor.Cluster.
	observed        shedding.State
	observedCluster *model.Cluster
	// checkedSlot is the newest observed slot whose configuration the site had.
	checkedSlot model.Slot
	// checkedCluster and numberingVersion are those of checkedSlot. They number the sources of the raises.
	checkedCluster   *model.Cluster
	numberingVersion uint64
	lastWriteID      uint64
	// endedThrough is the newest first slot of the requests that a command has ended.
	endedThrough  model.Slot
	stepReference stepReference
	inheritance
	censuses
}

// NewRegistry returns the registry of a process that has just started. It knows none of the site's holds.
func NewRegistry(config Config) *Registry {
	if config.GetCommitteeTime == nil {
		config.GetCommitteeTime = func() CommitteeTime { return CommitteeTime{} }
	}
	return &Registry{config: config}
}

// AdoptConfiguration takes the configuration in force. That ends the holds of the sources that it does not declare.
func (r *Registry) AdoptConfiguration(cluster *model.Cluster) {
	r.config.Cluster = cluster
	for index := range r.sources {
		if source := &r.sources[index]; !r.isDeclared(source.name) {
			source.endWrites(func(*write) bool { return true }, false)
		}
	}
}

// GetObserved returns the newest state from which all later slots derive.
func (r *Registry) GetObserved() *shedding.State { return &r.observed }

// HasEndedRequest reports whether a command has ended the site's requests with the first slot first.
func (r *Registry) HasEndedRequest(first model.Slot) bool {
	return first <= r.endedThrough || r.observed.IsBlocked(r.config.ID)
}

// SubmitCommand queues a command that arrives during slot, and returns the ID under which ObserveValue reports its outcome.
func (r *Registry) SubmitCommand(command model.Command, slot model.Slot) (uint64, error) {
	return r.commands.Submit(r.config.Cluster, &r.observed, r.config.ID, slot, command)
}

// DeferCommand offers a command that has arrived during slot only for slots after through. It leaves the command a quarter of its lifetime.
func (r *Registry) DeferCommand(id uint64, slot, through model.Slot) {
	r.commands.DeferCommand(id, min(through, slot+model.CommandLifetimeSlots*3/4))
}

// CancelCommand stops offering a command.
func (r *Registry) CancelCommand(id uint64) { r.commands.Cancel(id) }

// ObserveValue takes a timely decision, and returns the outcomes of the commands that it establishes.
// It must precede GetCensus of that slot.
func (r *Registry) ObserveValue(decided Anchor) []shedding.CommandResult {
	if !decided.Value.Output.Present || decided.Slot <= r.observed.GetSlot() {
		return nil
	}
	previousSlot, previousStep, previousReleaseSlot := r.observed.GetSlot(), r.observed.GetClockStep(), r.observed.GetReleaseSlot()
	r.observed, r.observedCluster = r.config.States.DecodeState(decided.Slot, decided.Value), decided.Cluster
	if decided.Cluster != nil {
		r.checkedSlot, r.checkedCluster, r.numberingVersion = decided.Slot, decided.Cluster, r.observed.GetNumberingVersion()
	}
	r.followClockStep(previousSlot, previousStep)
	if r.observed.GetReleaseSlot() > previousReleaseSlot {
		r.applyRelease()
	}
	// A write for a later slot can follow an unblock.
	r.endRequestsThrough(min(r.observed.GetBlockedThrough(r.config.ID), decided.Slot), true)
	r.updateInheritance()
	for index := range r.sources {
		r.sources[index].deleteOldWrites(decided.Slot - shedding.MaxCensusAge)
	}
	r.updateProgress()
	return r.commands.CollectResults(r.config.Cluster, &r.observed)
}

// endRequestsThrough ends the requests whose earliest slot is at most slot. isConfirmed is as in source.endWrites.
func (r *Registry) endRequestsThrough(slot model.Slot, isConfirmed bool) {
	r.endedThrough = max(r.endedThrough, slot)
	r.endWrites(func(w *write) bool { return w.earliest <= slot }, isConfirmed)
}

func (r *Registry) endWrites(isEnded func(*write) bool, isConfirmed bool) {
	for index := range r.sources {
		r.sources[index].endWrites(isEnded, isConfirmed)
	}
}

// applyRelease ends the holds that the newest release of the observed state has ended.
func (r *Registry) applyRelease() {
	releaseSlot := r.observed.GetReleaseSlot()
	switch {
	case !r.observed.IsReleasePartial():
		r.endRequestsThrough(releaseSlot, true)
		r.knowsAllHolds = r.knowsAllHolds || r.config.IsAfterStart(releaseSlot)
	case r.statedPendingSlot == 0 || r.statedPendingSlot < r.observed.GetCompletedPendingSlot():
		// The census that completed the release cannot have counted this process.
		r.endRequestsThrough(releaseSlot, false)
	default:
		// The site has stated its holds for the release. Its bound shows whether that statement was counted.
		if r.observed.GetBound(r.config.ID).Kilowatts == 0 {
			r.endWrites(func(w *write) bool { return w.kilowatts > 0 && w.earliest <= r.statedPendingSlot }, false)
		}
		r.knowsAllHolds = r.knowsAllHolds || r.config.IsAfterStart(releaseSlot)
	}
	if r.statedPendingSlot <= releaseSlot {
		r.statedPendingSlot = 0
	}
}
