package specification_test

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/specification"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/requests"
)

const firstSlot = model.Slot(1000)

// lockstep runs the real shedding.Decide and one real requests.Registry per site. It takes the place of consensus,
// the network and the clients, and passes what clients and equipment see to the specification.
type lockstep struct {
	cluster *model.Cluster
	defect  defect
	oracle  *specification.Model
	sites   []lockstepSite
	// slots starts with firstSlot.
	slots []lockstepSlot
	base  shedding.Base
	conditions
	stride model.Slot
	// isInOutage stops all certificates. next holds the faults of the next instance.
	isInOutage bool
	next       instanceFaults
	overdue    shedding.Offer
	// commands holds the requests of the operator, who uses the last site.
	commands   map[uint64]history.Record
	eventCount time.Duration
}

type conditions struct {
	actionDelay model.Slot
	// If proposesZero, the last site proposes 0 kW in every slot. Otherwise slots without a request are refused.
	proposesZero bool
}

type instanceFaults struct{ losesOffers, delaysOffers, losesCertificate, isUntimely, isMissedByFirstSite bool }

type lockstepSite struct {
	registry         *requests.Registry
	isCut, isStopped bool
	output           model.Actuation
	proposal         model.Proposal
	awaited          []awaitedWrite
}

func (s *lockstepSite) isReachable() bool { return !s.isCut && !s.isStopped }

// lacksReply reports whether write still stands, and is not protected.
func (s *lockstepSite) lacksReply(write awaitedWrite) bool {
	return !write.isProtected && write.request.SlotCount >= daySlots && write.id == s.registry.GetWriteProgress(write.source).NewestID
}

type awaitedWrite struct {
	id          uint64
	source      model.Source
	request     history.Record
	isProtected bool
}

type lockstepSlot struct {
	anchor      requests.Anchor
	certificate *requests.Certificate
	seen        specification.Observation
}

func newLockstep(cluster model.Cluster, given conditions, injected defect) *lockstep {
	size := cluster.GetSize()
	l := &lockstep{
		cluster: &cluster, defect: injected, oracle: specification.NewModel(&cluster, size), conditions: given,
		stride: 1, sites: make([]lockstepSite, size), commands: map[uint64]history.Record{},
	}
	for id := range model.NodeID(size) {
		l.startSite(id)
	}
	return l
}

func (l *lockstep) getNextSlot() model.Slot { return firstSlot + model.Slot(len(l.slots)) }

func (l *lockstep) getNextInstance() model.Slot {
	return (l.getNextSlot() + l.stride - 1) / l.stride * l.stride
}

// advanceTime returns distinct times in the newest slot.
func (l *lockstep) advanceTime() time.Duration {
	l.eventCount++
	return (l.getNextSlot() - 1).GetStart() + l.eventCount*history.Resolution
}

func (l *lockstep) findSlot(slot model.Slot) *lockstepSlot {
	if slot < firstSlot || slot >= l.getNextSlot() {
		return nil
	}
	return &l.slots[slot-firstSlot]
}

func (l *lockstep) findAnchor(slot model.Slot) requests.Anchor {
	if found := l.findSlot(slot); found != nil {
		return found.anchor
	}
	return requests.Anchor{}
}

func (l *lockstep) startSite(id model.NodeID) {
	start := l.getNextSlot()
	l.sites[id] = lockstepSite{isCut: l.sites[id].isCut, registry: requests.NewRegistry(requests.Config{
		Cluster: cmp.Or(l.base.Cluster, l.cluster), ID: id, FindAnchor: l.findAnchor,
		IsAfterStart:     func(slot model.Slot) bool { return slot >= start || l.defect == restartTrustsOldDecision },
		FetchStartAnchor: func() requests.Anchor { return l.findAnchor(start - 1) },
	})}
	if l.defect == restartTrustsOldDecision {
		l.sites[id].registry.ObserveValue(l.findAnchor(firstSlot))
	}
}

func (l *lockstep) stopSite(id model.NodeID) {
	l.sites[id].isStopped, l.sites[id].awaited = true, nil
	if seen := &l.findSlot(l.getNextSlot() - 1).seen; !seen.Absent.Test(uint(id)) {
		seen.Absent.Set(uint(id))
		seen.Acknowledged.Set(uint(id))
	}
	l.oracle.AddCrash(id, l.getNextSlot()-1)
}

// writeHold takes a slotCount of 0 for a withdrawal.
func (l *lockstep) writeHold(id model.NodeID, sourceIndex uint8, kilowatts uint32, slotCount int64, isUntilLowered bool) {
	site, first, instance := &l.sites[id], l.getNextSlot(), l.getNextInstance()
	if site.isStopped {
		return
	}
	source := model.Source{Interface: []model.Interface{model.InterfaceHTTP, model.InterfaceModbus}[sourceIndex]}
	if l.defect == sourcesShareOneName {
		source.Interface = model.InterfaceHTTP
	}
	request := model.ProposalRequest{Source: source, Kilowatts: kilowatts, SlotCount: slotCount, HoldsUntilLowered: isUntilLowered}
	var err error
	record := history.NewWithdrawalRecord(first - 1)
	if slotCount == 0 {
		err = site.registry.WithdrawProposal(source, first)
	} else {
		record = history.NewProposalRecord(&request, first, instance+model.Slot(slotCount)-1)
		err = site.registry.SetProposal(request, first, instance)
	}
	if err != nil {
		return
	}
	record.Controller, record.SourceIndex, record.At = id, sourceIndex, l.advanceTime()
	l.oracle.AddRequest(&record)
	site.awaited = append(site.awaited, awaitedWrite{id: site.registry.GetWriteProgress(source).NewestID, source: source, request: record})
	l.replyToWrites(site)
}

func (l *lockstep) replyToWrites(site *lockstepSite) {
	var remaining []awaitedWrite
	for _, write := range site.awaited {
		progress, reply := site.registry.GetWriteProgress(write.source), history.NewConfirmationRecord(&write.request)
		reply.At = l.advanceTime()
		if write.id <= progress.ConfirmedID || l.defect == replyPrecedesDecision {
			l.oracle.AddReply(&reply)
			continue
		}
		if write.id <= progress.ProtectedID && !write.isProtected {
			reply.Kind, write.isProtected = history.KindRequestProtected, true
			l.oracle.AddReply(&reply)
		}
		if write.id > progress.DiscardedID {
			remaining = append(remaining, write)
		}
	}
	site.awaited = remaining
}

func (l *lockstep) sendCommand(command model.Command) {
	id := model.NodeID(len(l.sites) - 1)
	command.Source, command.Slot = model.Source{Interface: model.InterfaceHTTP}, l.getNextSlot()-1
	record := history.NewCommandRecord(&command)
	record.Controller, record.At = id, l.advanceTime()
	if commandID, err := l.sites[id].registry.SubmitCommand(l.defect.editCommand(command), command.Slot); err == nil {
		l.commands[commandID] = record
		l.oracle.AddCommand(&record, 0)
	}
}

// changePolicy begins an epoch with the next instance.
func (l *lockstep) changePolicy(edit func(*model.Policy)) {
	l.cluster, l.base.HasOtherEpoch = new(*l.cluster), true
	edit(&l.cluster.Policy)
}

// runInstances also runs the slots that the stride skips.
func (l *lockstep) runInstances(count int) {
	for count > 0 {
		if l.proposesZero {
			l.writeHold(model.NodeID(len(l.sites)-1), 0, 0, 1, false)
		}
		slot, isInstance := l.getNextSlot(), l.getNextSlot() == l.getNextInstance()
		l.slots = append(l.slots, lockstepSlot{seen: specification.NewObservation(slot, uint(len(l.sites)))})
		present := l.findSlot(slot)
		present.seen.IsDecided, present.seen.HasFixedActionDelay = true, true
		for id := range l.sites {
			present.seen.Absent.SetTo(uint(id), !l.sites[id].isReachable())
		}
		if isInstance {
			l.decideSlot(present)
			l.certifySlot(present)
			l.next, count = instanceFaults{}, count-1
		} else {
			present.seen.Decision.Round = model.ImpliedRound
		}
		l.deliverCertificate(slot + 1 - l.actionDelay)
	}
}

func (l *lockstep) collectOffers(seen *specification.Observation) (merged shedding.Offer) {
	state := shedding.DecodeState(l.base.Slot, l.base.Value)
	merged, l.overdue = l.overdue, shedding.Offer{}
	merged.RemoveInadmissible(l.cluster, &state)
	for id := range l.sites {
		site := &l.sites[id]
		if site.isStopped {
			continue
		}
		submission := site.registry.PassCutOff(seen.Slot, site.proposal, l.actionDelay+1)
		site.proposal, seen.Proposals[id] = submission.Proposal, submission.Proposal
		switch submission.Offer.RemoveInadmissible(l.cluster, &state); {
		case site.isCut || l.next.losesOffers:
		case l.next.delaysOffers:
			overdue, _ := submission.Offer.GetOverdue(&state)
			l.overdue.Merge(&overdue, l.cluster)
		default:
			merged.Merge(&submission.Offer, l.cluster)
		}
	}
	return merged
}

// collectEvidence lets the last site coordinate. After an outage, it gets a certificate before that is due.
func (l *lockstep) collectEvidence(slot model.Slot) *shedding.Evidence {
	registry := l.sites[len(l.sites)-1].registry
	due := registry.GetEvidence(slot)
	if slot <= due.Anchor+l.actionDelay+shedding.ArmedSlots {
		due.MarkedSlot = due.Anchor
		return due
	}
	for anchor := slot + 1 - l.actionDelay; anchor < slot; anchor++ {
		if found := l.findSlot(anchor); found != nil && found.certificate != nil {
			registry.ObserveCertificate(*found.certificate)
			early := registry.GetEvidence(anchor + l.actionDelay)
			early.MarkedSlot = max(1, due.Anchor)
			return early
		}
	}
	return due
}

func (l *lockstep) decideSlot(present *lockstepSlot) {
	seen, slot := &present.seen, present.seen.Slot
	evidence := l.collectEvidence(slot)
	evidence.ActionDelay = l.actionDelay
	l.defect.editEvidence(evidence, slot)
	// The first slot of an epoch has the previous maximum.
	cluster := l.cluster
	if l.base.HasOtherEpoch {
		cluster = new(*cluster)
		cluster.MaxSetpointKilowatts = l.base.Cluster.MaxSetpointKilowatts
	}
	var value model.Value
	value.Proposal, value.Output = shedding.Decide(l.defect.editCluster(cluster), slot, l.base, l.collectOffers(seen), evidence)
	l.base = shedding.Base{Slot: slot, Value: value, Cluster: l.cluster}
	listed := &roster.Roster{ID: roster.Name{Anchor: slot - 1, ActionDelay: l.actionDelay, Lookback: l.actionDelay}.GetID()}
	present.anchor = requests.Anchor{Slot: slot, Value: value, Roster: listed, Cluster: l.cluster}
	if seen.Decision.Proposal = value.Proposal; !l.next.isUntimely {
		seen.Decision.HasOutput, seen.Decision.OutputKilowatts = true, value.Output.Kilowatts
		l.broadcastDecision(present.anchor)
	}
}

func (l *lockstep) broadcastDecision(decided requests.Anchor) {
	for id := range l.sites {
		site := &l.sites[id]
		// That site has the value, and acknowledges it, but does not know that it is timely.
		if !site.isReachable() || id == 0 && l.next.isMissedByFirstSite {
			continue
		}
		site.registry.AdoptConfiguration(l.cluster)
		for _, result := range site.registry.ObserveValue(decided) {
			if result.Error == nil {
				l.oracle.AddCommandSuccess(new(history.NewCommandSuccessRecord(new(l.commands[result.ID]), decided.Slot)))
			}
		}
		l.defect.editRegistry(site, decided.Slot)
		l.replyToWrites(site)
	}
}

func (l *lockstep) certifySlot(present *lockstepSlot) {
	var merged shedding.Census
	var excluded roster.Set
	for id := range l.sites {
		if site := &l.sites[id]; site.isReachable() {
			merged.Merge(new(site.registry.GetCensus(present.anchor, site.output)))
		} else {
			excluded = append(excluded, model.NodeID(id))
		}
	}
	if !l.isInOutage && !l.next.losesCertificate && !l.next.isUntimely {
		census := l.sites[len(l.sites)-1].registry.CertifyCensus(present.anchor, merged, excluded)
		present.certificate = &requests.Certificate{Anchor: present.anchor.Slot, Toggles: excluded, Census: census}
	}
}

// deliverCertificate marks the slots up to anchor, which is due with the next slot, and applies it.
func (l *lockstep) deliverCertificate(anchor model.Slot) {
	due := l.findSlot(anchor)
	if due == nil || due.certificate == nil {
		return
	}
	for slot := anchor; slot >= firstSlot && l.findSlot(slot).seen.MarkDelay == 0; slot-- {
		l.findSlot(slot).seen.MarkDelay = int(l.getNextSlot() - slot)
	}
	state, kilowatts := shedding.DecodeState(anchor, due.anchor.Value), due.anchor.Value.Output.Kilowatts
	for id := range l.sites {
		site := &l.sites[id]
		if !site.isReachable() {
			continue
		}
		site.registry.ObserveCertificate(*due.certificate)
		l.replyToWrites(site)
		evidence, isRise := site.registry.GetEvidence(l.getNextSlot()), kilowatts > site.output.Kilowatts
		isWithheld := l.defect != nothingIsWithheld && state.IsWithheld(due.anchor.Cluster, &site.output, evidence)
		if site.output.Kilowatts != kilowatts && !isWithheld {
			site.output = model.Actuation{Slot: anchor, Kilowatts: kilowatts, ChangedAt: l.getNextSlot().GetStart()}
		} else if !isWithheld {
			site.output.Slot = anchor
		}
		if site.output.Kilowatts == kilowatts {
			due.seen.RaisesOutput = isRise && (due.seen.RaisesOutput || due.seen.ActionDelay == 0)
			due.seen.ActionDelay = int(l.actionDelay)
		}
	}
}

// findViolation ends the run. It returns "" if the specification allows every slot, and no write waits for ever.
func (l *lockstep) findViolation() string {
	cluster := l.slots[0].anchor.Cluster
	for index := range l.slots {
		seen, next := &l.slots[index].seen, l.slots[index].anchor.Cluster
		if next != nil && next != cluster {
			cluster = next
			l.oracle.ChangeConfiguration(cluster, seen.Slot)
		}
		expected, output := l.oracle.Advance(seen), seen.Decision.OutputKilowatts
		switch {
		case seen.Decision.Kilowatts > expected.Proposed.GetKilowatts(cluster.GetConfirmationCount()):
			return fmt.Sprintf("too much: slot=%d has setpoint=%d, expected %+v", seen.Slot, seen.Decision.Kilowatts, expected)
		case seen.Decision.HasOutput && output < expected.Output.Low:
			return fmt.Sprintf("too little: slot=%d has output=%d, expected %+v", seen.Slot, output, expected)
		case output > expected.Output.High:
			return fmt.Sprintf("too much: slot=%d has output=%d, expected %+v", seen.Slot, output, expected)
		}
	}
	for id := range l.sites {
		if site := &l.sites[id]; site.isReachable() && slices.ContainsFunc(site.awaited, site.lacksReply) {
			return fmt.Sprintf("no reply: site=%d has an unprotected write", id)
		}
	}
	return ""
}
