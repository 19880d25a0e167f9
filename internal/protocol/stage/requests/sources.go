package requests

import (
	"fmt"
	"slices"
	"strings"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// write is a proposal or a withdrawal that this process has accepted. It is in force until the source's next write.
type write struct {
	id              uint64
	sourceInterface model.Interface
	client          shedding.ClientHash
	kilowatts       uint32
	// The proposal is offered from first through offeredThrough. It is a hold through last, which is 0 unless it is standing.
	first, offeredThrough, last model.Slot
	// earliest is the first slot that the write would have had on arrival, by the earliest possible time. A command from then on ends it.
	earliest model.Slot
	// statedFrom is the first anchor whose census is certain to reflect the write.
	statedFrom model.Slot
	// isLowering means that the write ends a part of an earlier hold of its source.
	isLowering bool
	// isRenewal means that the write repeats the value of the previous one.
	isRenewal bool
	// isCovered means that the site's bound covers the hold in the observed state, and that only a command can change that.
	isCovered bool
	// awaitsCoverage means that the write was accepted as a hold, and that isCovered has not yet been true
	// for it or for a later write of at least its value. It affects only the reply.
	awaitsCoverage bool
}

// getHold returns the value and the expiry that the write holds in slot, for any source.
func (w *write) getHold(slot model.Slot) bounds.Bound {
	if w.kilowatts == 0 || w.last < slot {
		return bounds.Bound{}
	}
	return bounds.Bound{Kilowatts: w.kilowatts, Last: w.last}
}

// source holds the recent writes under one declared name.
type source struct {
	name string
	// knownFrom is the first slot in which the source can have no hold of an earlier process, or shedding.Forever.
	knownFrom model.Slot
	// writes is strictly ascending by first.
	writes   []write
	progress model.WriteProgress
	// recentHolds covers the last confirmed write and all later ones.
	recentHolds bounds.Bound
	// reportedID is the progress.ConfirmedID that ReportConfirmations has last passed on.
	reportedID uint64
}

// getSourceSet returns the bit of the source in cluster. If cluster is nil, it returns each bit that the source can have.
func (s *source) getSourceSet(cluster *model.Cluster) model.SourceSet {
	switch {
	case cluster != nil:
		return cluster.FindSource(s.name)
	case model.IsDeclarableSource(s.name):
		return model.DeclarableSources
	default:
		return model.AllSources &^ model.DeclarableSources
	}
}

// findWrite returns the write that is in force in slot, or nil.
func (s *source) findWrite(slot model.Slot) *write {
	for index := len(s.writes) - 1; index >= 0; index-- {
		if s.writes[index].first <= slot {
			return &s.writes[index]
		}
	}
	return nil
}

// deleteOldWrites deletes the writes that were replaced by slot.
func (s *source) deleteOldWrites(slot model.Slot) {
	for len(s.writes) > 1 && s.writes[1].first <= slot {
		s.writes = slices.Delete(s.writes, 0, 1)
	}
}

// endWrites turns the writes for which isEnded holds into withdrawals. isConfirmed states that a command
// is known to have ended them, which confirms the protected ones. The outcome of any other open one stays unknown.
func (s *source) endWrites(isEnded func(*write) bool, isConfirmed bool) {
	hasEndedHold := false
	for index := range s.writes {
		w := &s.writes[index]
		// A write can have taken isCovered from one that has ended.
		if w.isCovered = w.isCovered && !hasEndedHold; !isEnded(w) {
			continue
		}
		hasEndedHold = hasEndedHold || w.kilowatts > 0
		if *w = (write{id: w.id, first: w.first, earliest: w.earliest, awaitsCoverage: w.awaitsCoverage}); isConfirmed && w.id <= s.progress.ProtectedID {
			s.progress.ConfirmedID = max(s.progress.ConfirmedID, w.id)
		} else {
			s.progress.DiscardedID = max(s.progress.DiscardedID, w.id)
		}
	}
}

// recordCoverage clears awaitsCoverage of the write at index, and of the earlier writes of at most its value.
func (s *source) recordCoverage(index int) {
	for earlierIndex := range index + 1 {
		if earlier := &s.writes[earlierIndex]; earlier.kilowatts <= s.writes[index].kilowatts {
			earlier.awaitsCoverage = false
		}
	}
}

// isReplaced reports whether a later write than that at index is in force in slot.
func (s *source) isReplaced(index int, slot model.Slot) bool {
	return index+1 < len(s.writes) && s.writes[index+1].first <= slot
}

// isOpen reports whether the outcome of w is yet to come.
func (s *source) isOpen(w *write) bool {
	return w.id > max(s.progress.ConfirmedID, s.progress.DiscardedID)
}

func (r *Registry) isDeclared(name string) bool {
	name = strings.TrimSuffix(name, model.LoopbackSourceSuffix)
	return r.config.Cluster.FindSource(name)&r.config.Cluster.GetSiteSources(r.config.ID) != 0
}

func (r *Registry) findSource(name string) *source {
	if index := slices.IndexFunc(r.sources, func(s source) bool { return s.name == name }); index >= 0 {
		return &r.sources[index]
	}
	return nil
}

// getSource adds the source if it is new.
func (r *Registry) getSource(name string) *source {
	if r.findSource(name) == nil {
		r.sources = append(r.sources, source{name: name, knownFrom: shedding.Forever})
	}
	return r.findSource(name)
}

func (r *Registry) checkSource(client model.Source) error {
	if name := client.GetDeclaredName(); !r.isDeclared(name) {
		return fmt.Errorf("%w: the cluster configuration does not declare source=%q for controller %d", model.ErrRefused, name, r.config.ID)
	}
	return nil
}

// SetProposal replaces the proposal of request.Source from slot first on. Its slot count starts at instance,
// the first slot from then on that has a consensus instance. Only whole slots of request.Delay count.
// An error wraps model.ErrRefused or model.ErrUndeliverable, and changes nothing.
func (r *Registry) SetProposal(request model.ProposalRequest, first, instance model.Slot) error {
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
	earliest := first
	if request.Kilowatts > 0 {
		earliest -= model.GetSlot(request.Delay)
	}
	if earliest < first && earliest <= r.endedThrough {
		return fmt.Errorf("%w: the proposal can have arrived before the release or block of slot=%d; repeat it if it is current", model.ErrUndeliverable, r.endedThrough)
	}
	next := write{kilowatts: request.Kilowatts, first: first, earliest: earliest, offeredThrough: instance + model.Slot(request.SlotCount) - 1}
	if request.HoldsUntilLowered {
		next.last = shedding.Forever
	} else if request.SlotCount > 1 {
		next.last = next.offeredThrough
	}
	return r.acceptWrite(request.Source, next)
}

// WithdrawProposal ends the request of client from slot first on, also one from before a restart. An error wraps model.ErrRefused.
func (r *Registry) WithdrawProposal(client model.Source, first model.Slot) error {
	return r.acceptWrite(client, write{first: first, earliest: first})
}

func (r *Registry) acceptWrite(client model.Source, next write) error {
	if err := r.checkSource(client); err != nil {
		return err
	}
	writer, hold := r.getSource(client.GetDeclaredName()), next.getHold(next.first)
	r.lastWriteID++
	next.id, next.sourceInterface, next.statedFrom = r.lastWriteID, client.Interface, max(next.first, r.newestStatedAnchor+1)
	next.client = shedding.HashClient(client)
	next.isLowering = !hold.Covers(r.getReplacedHolds(writer, next.first))
	writer.writes = slices.DeleteFunc(writer.writes, func(replaced write) bool { return replaced.first >= next.first })
	// A command that ends a write must end the earlier ones too.
	if previous := writer.findWrite(next.first); previous != nil {
		next.earliest = max(next.earliest, previous.earliest)
	}
	// Every census that can still apply states the previous write or this one.
	if previous := writer.findWrite(next.first); previous != nil && next.statedFrom == next.first {
		next.isRenewal = previous.kilowatts == next.kilowatts
		next.isCovered = previous.isCovered && previous.getHold(next.first).Covers(hold)
	}
	next.awaitsCoverage = hold.Kilowatts > 0 && !next.isCovered
	writer.writes, writer.progress.NewestID = append(writer.writes, next), next.id
	// An ambiguous client may not be the owner of the source's inherited hold. See recognizeOwners.
	if writer.recentHolds = writer.recentHolds.Join(hold); !client.IsAmbiguous {
		writer.knownFrom = min(writer.knownFrom, next.first)
	}
	r.updateProgress()
	return nil
}

// getReplacedHolds returns a bound on the holds of writer that the decided state can still reflect in slot.
func (r *Registry) getReplacedHolds(writer *source, slot model.Slot) bounds.Bound {
	if !r.knowsAllHolds && writer.knownFrom == shedding.Forever {
		writer.recentHolds = r.getSourceBound(writer)
		// A census of the previous process can still raise the bound.
		if countedAnchor, _ := r.observed.GetCountedAnchor(); !r.config.IsAfterStart(countedAnchor) {
			writer.recentHolds = bounds.Unlimited
		}
	}
	writer.recentHolds = writer.recentHolds.RemoveExpired(slot - shedding.MaxCensusAge)
	return writer.recentHolds
}

// getSourceBound returns the part of the site's observed bound that can cover a hold of writer.
func (r *Registry) getSourceBound(writer *source) bounds.Bound {
	sources := writer.getSourceSet(r.observedCluster) | model.MigratedSource | bounds.UnnamedSource
	return r.observed.GetBound(r.config.ID).SelectSources(sources)
}
