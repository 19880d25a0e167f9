// Package requests keeps a controller's part of the standing requests: what its own clients have written, and its
// copies of the records of the sites that it replicates. It states both in offers and in the census, and turns
// certificates into the evidence by which shedding.Decide lowers the output. docs/architecture.md has the rules.
package requests

import (
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
)

// Anchor is a decided slot. Roster is nil while the list that Value names is unknown.
type Anchor struct {
	Slot   model.Slot
	Value  model.Value
	Roster *roster.Roster
}

// Config holds what a Registry needs to start.
type Config struct {
	Cluster *model.Cluster
	ID      model.NodeID
	// Groups is the result of membership.GetReplicaGroups.
	Groups [][]model.NodeID
	Stored []model.RequestRecord
	Clock  Clock
	// RewindSlots holds the first slot of each rewind of the cluster.
	RewindSlots []model.Slot
	// Seed must differ at each start.
	Seed uint64
	// FindAnchor returns a recent decided slot, or the zero value.
	FindAnchor func(model.Slot) Anchor
}

// Registry belongs to one controller. It has no timers, and sends nothing itself.
type Registry struct {
	// Replicas holds the records.
	Replicas *Replicas

	config   Config
	sources  sources
	commands shedding.CommandQueue
	// observed is the newest state from which all later slots derive.
	observed shedding.State
	// hasPublished is set once this process has published a record.
	hasPublished bool
	// hasLostRecord is set if this process has started without an intact record.
	hasLostRecord bool
	recovered     recoveredHolds
	censuses
	confirmations
}

// NewRegistry returns a registry without active requests.
func NewRegistry(config Config) *Registry {
	replicas := newReplicas(&config)
	return &Registry{config: config, Replicas: replicas, hasLostRecord: !replicas.getOwn().isIntact}
}

// GetObserved returns the newest state from which all later slots derive.
func (r *Registry) GetObserved() *shedding.State { return &r.observed }

// SetProposal replaces the proposal of request.Source from slot first on.
// An error wraps model.ErrRefused, and leaves the previous proposal in force.
func (r *Registry) SetProposal(request model.ProposalRequest, first model.Slot) error {
	id := r.config.ID
	if limit := r.config.Cluster.GetProposalCap(id); request.Kilowatts > limit {
		return fmt.Errorf("%w: setpoint_kw=%d exceeds the cap of controller %d, %d kW", model.ErrRefused, request.Kilowatts, id, limit)
	}
	if request.SlotCount < 1 || request.SlotCount > shedding.MaxStandingSlots {
		return fmt.Errorf("%w: slot_count=%d, expected 1 to %d", model.ErrRefused, request.SlotCount, shedding.MaxStandingSlots)
	}
	if r.observed.IsBlocked(id) {
		return fmt.Errorf("%w: an operator has blocked the proposals of controller %d", model.ErrRefused, id)
	}
	next := write{from: first, activeLast: first + model.Slot(request.SlotCount) - 1}
	next.request = shedding.Request{Site: id, Source: shedding.ComputeSourceTag(request.Source), Kilowatts: request.Kilowatts, First: first, Last: next.activeLast}
	if request.HoldsUntilLowered {
		next.request.Last = shedding.Forever
	}
	if err := r.sources.checkLimits(request.Source, next.request, r.Replicas.getOwn().record.Requests, &r.observed); err != nil {
		return err
	}
	r.acceptWrite(request.Source, next)
	return nil
}

// WithdrawProposal ends the request of source from slot first on, also one from before a restart.
func (r *Registry) WithdrawProposal(source model.Source, first model.Slot) {
	// The block has ended the request.
	if r.observed.IsBlocked(r.config.ID) && r.sources.findIndex(source) < 0 {
		return
	}
	withdrawal := write{request: shedding.Request{Site: r.config.ID, Source: shedding.ComputeSourceTag(source)}, from: first, activeLast: first - 1}
	r.acceptWrite(source, withdrawal)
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

// ObserveValue takes the decided value of slot, and returns the outcomes of commands that it establishes.
// isTimely states that every later slot derives from it.
func (r *Registry) ObserveValue(slot model.Slot, value model.Value, isTimely bool) []shedding.CommandResult {
	state := shedding.DecodeState(slot, value)
	isNewest := isTimely && value.Output.Present && slot > r.observed.GetSlot()
	// The copies must be in the time of the state before they adopt its requests.
	if isNewest {
		r.Replicas.observeState(&state, r.config.Cluster)
	}
	for _, request := range state.ListUnreplicated() {
		r.Replicas.adoptRequest(request, state.GetRewoundSlots())
	}
	if !isNewest {
		return nil
	}
	// The state can forget an unblock, so the site itself deletes what the block has ended. A later write can follow the unblock.
	r.sources = slices.DeleteFunc(r.sources, func(known source) bool {
		newest, _ := known.findWrite(shedding.Forever, &state)
		return newest.from <= slot && state.HasEnded(newest.request)
	})
	r.replicateEndedRuns(&state)
	r.observed = state
	own := r.Replicas.getOwn()
	own.lacksLostWrite = r.mayHaveLostWrite(&state) && state.GetHolders().IsRecordStale(own.site, own.record)
	return r.commands.CollectResults(r.config.Cluster, &r.observed)
}

// Submission is what a controller contributes to one slot.
type Submission struct {
	// Proposal is its highest active request, whether or not Offer has it.
	Proposal model.Proposal
	Offer    shedding.Offer
	// IsSuppressible means that the slot will most likely have a higher setpoint without Proposal.
	IsSuppressible bool
}

// PassCutOff publishes the site's record, and returns its submission for slot. previous is the Proposal
// for the slot before. An unchanged proposal is suppressed by a state that is at most maxStateAge slots old.
func (r *Registry) PassCutOff(slot model.Slot, previous model.Proposal, maxStateAge model.Slot) (submission Submission) {
	if r.config.Clock.HasFrame() && r.publishRecord(slot) && !r.observed.IsBlocked(r.config.ID) {
		r.addPublication(slot)
	}
	if active := r.sources.listActive(slot, &r.observed); len(active) > 0 {
		highest := active[0]
		submission = Submission{
			Proposal: highest.GetProposal(), Offer: shedding.NewRequestOffer(r.config.Cluster, slot, r.Replicas.shortenTag(highest), r.Replicas.isReplicated(highest)),
			IsSuppressible: r.observed.Suppresses(highest) && slot-r.observed.GetSlot() <= maxStateAge,
		}
		holder := r.observed.SelectUnregistered(r.config.Cluster, r.buildOwnHolder(slot, &r.observed), highest.Kilowatts > 0)
		if submission.Offer.AddHolder(holder); submission.IsSuppressible && submission.Proposal == previous && !submission.Offer.HasSpare() && holder.IsEmpty() {
			submission.Offer = shedding.Offer{}
		}
	}
	r.commands.AddOldest(r.config.Cluster, &r.observed, slot, &submission.Offer)
	return submission
}

// publicationTag is that of a tombstone which stands for the version that an unverified record cannot have. See shedding.Holders.IsRecordStale.
var publicationTag = shedding.ComputeSourceTag(model.Source{Interface: model.InterfaceLab, Name: "publication"})

// publishRecord makes the standing requests of slot the site's record. A new version would end the requests that an old or empty disk
// lacks. So until the record is verified, the writes are added to it one by one, which fails if it has a later version or no room.
func (r *Registry) publishRecord(slot model.Slot) (reflectsWrites bool) {
	own := r.Replicas.getOwn()
	// The first state can name holds that no disk has, because an earlier data format kept them only there.
	if !own.isVerified || r.observed.GetSlot() == 0 {
		changes := r.sources.listChanges(own.record.Requests, slot, &r.observed)
		r.Replicas.storeRecord(own, own.record.Merge(shedding.Record{Requests: changes, RewoundSlots: own.record.RewoundSlots}))
		if r.hasUnpublishedWrite() {
			marker := shedding.Request{Site: own.site, Source: publicationTag, First: slot, Last: slot}
			r.Replicas.storeRecord(own, own.record.Merge(shedding.Record{Requests: []shedding.Request{marker}, RewoundSlots: own.record.RewoundSlots}))
		}
		return !slices.ContainsFunc(changes, func(change shedding.Request) bool { return !slices.Contains(own.record.Requests, change) })
	}
	if r.mayHaveLostWrite(&r.observed) && r.observed.GetHolders().IsRecordStale(own.site, own.record) {
		return true
	}
	next := shedding.NewRecord(own.record.GetNextVersion(slot), r.sources.listStanding(own.record.Requests, slot, &r.observed))
	next.RewoundSlots = own.record.RewoundSlots
	unexpired := slices.DeleteFunc(slices.Clone(own.record.Requests), func(request shedding.Request) bool { return request.Last < slot })
	// The first version of a process, and that of a withdrawal, also supersede whatever a replica that was absent during the verification holds.
	// So does one after a registered write that an earlier process had not synced.
	if !r.hasPublished && own.encoded != "" || r.hasUnpublishedWrite() || r.observed.GetHolders().IsRecordStale(own.site, own.record) || !slices.Equal(next.Requests, unexpired) {
		r.hasPublished = true
		r.Replicas.storeRecord(own, next)
	}
	return true
}
