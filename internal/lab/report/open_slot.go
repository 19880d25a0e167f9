package report

import (
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/mistral-grid/gridpact/internal/lab/check"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// levelProgress follows the healthy controllers to one level. Level 0 is the decision.
type levelProgress struct {
	waiting *bitset.BitSet
	// latency is that of lastController, if hasArrival.
	latency        time.Duration
	lastController model.NodeID
	hasArrival     bool
}

// openSlot is a slot that has ended, and whose result can still change.
type openSlot struct {
	// lastExcluded is the list of the last mark. Most marks of a slot have the same.
	lastExcluded []model.NodeID

	result                      SlotResult
	members, healthy, unapplied *bitset.BitSet
	// survivors holds the healthy controllers that no fault has hit since.
	survivors *bitset.BitSet
	// overdue holds the healthy controllers that have neither decided by the deadline nor reported a notable host delay.
	overdue *bitset.BitSet
	levels  []levelProgress
	// action follows the healthy controllers until they have applied this slot or a later one.
	action levelProgress
	// uninformed holds the controllers that lacked the decision at the first application. It is nil before that.
	uninformed *bitset.BitSet
	// undisturbed is nil in a run without host delays, and once the slot's details are closed.
	undisturbed *undisturbedProgress
	links       *history.LinkClasses
	// counts is nil once no total can arrive any more.
	counts *countMeter
	// timelyMarkCount counts the healthy controllers that held depth 1 by the slot's end.
	timelyMarkCount int
	// standingProposal is the highest that a healthy controller also made for the previous slot.
	standingProposal model.Proposal
}

func newOpenSlot(slot model.Slot, epoch *check.Epoch, healthy *bitset.BitSet, links *history.LinkClasses) *openSlot {
	levels := make([]levelProgress, epoch.Depth+1)
	for index := range levels {
		levels[index].waiting = healthy.Clone()
	}
	classes := make([]classProgress, len(links.Profiles))
	for id := range healthy.EachSet() {
		classes[links.Indexes[id]].healthyCount++
		classes[links.Indexes[id]].waitingCount++
	}
	return &openSlot{
		result:  SlotResult{Slot: slot, State: StatePending, HealthyCount: int(healthy.Count()), FirstDecisionMs: never, classes: classes},
		healthy: healthy, unapplied: healthy.Clone(), survivors: healthy.Clone(), overdue: healthy.Clone(), levels: levels, action: levelProgress{waiting: healthy.Clone()},
		members: epoch.Members, links: links, counts: &countMeter{sent: check.NewSentTraffic(len(links.Indexes))},
	}
}

func (s *openSlot) getClass(id model.NodeID) *classProgress {
	return &s.result.classes[s.links.Indexes[id]]
}

// closeDetails frees the values of each controller, and keeps what they have yielded so far.
func (s *openSlot) closeDetails() {
	s.setDetails(&s.result)
	s.counts, s.undisturbed = nil, nil
}

func (s *openSlot) setDetails(result *SlotResult) {
	if s.counts != nil {
		s.counts.setResult(result)
	}
	if s.undisturbed != nil {
		result.undisturbed = s.undisturbed.getSample(result.Decision.Present, s.uninformed)
	}
}

func (s *openSlot) addCounts(record *history.Record) {
	s.result.Calls, s.result.hasCounts = max(s.result.Calls, int64(record.Counts.Calls)), true
	if s.counts != nil {
		s.counts.addTotal(record, s.healthy, s.survivors)
	}
}

func (s *openSlot) addProposal(record *history.Record, isStanding bool) {
	if !s.healthy.Test(uint(record.Controller)) {
		return
	}
	proposal := model.Proposal{Kilowatts: record.Decision.Kilowatts, Proposer: record.Controller, Present: true}
	if proposal.Exceeds(s.result.HighestProposal) {
		s.result.HighestProposal = proposal
	}
	if isStanding && proposal.Exceeds(s.standingProposal) {
		s.standingProposal = proposal
	}
}

// addArrival returns false unless the controller is healthy and lacked the level.
func (p *levelProgress) addArrival(id model.NodeID, latency time.Duration) bool {
	if !p.waiting.Test(uint(id)) {
		return false
	}
	p.waiting.Clear(uint(id))
	if !p.hasArrival || latency >= p.latency {
		p.latency, p.lastController, p.hasArrival = latency, id, true
	}
	return true
}

func (s *openSlot) addArrival(record *history.Record, progress *levelProgress) bool {
	return progress.addArrival(record.Controller, record.At-s.result.Slot.GetStart())
}

// addAction takes the application of this slot or a later one.
func (s *openSlot) addAction(record *history.Record) {
	s.addArrival(record, &s.action)
	if s.undisturbed != nil {
		s.undisturbed.addAction(record.Controller, record.At-s.result.Slot.GetStart())
	}
}

func (s *openSlot) addDecision(record *history.Record) {
	result := &s.result
	if result.State == StatePending {
		result.State, result.FirstDecisionMs = StateRefused, convertDuration(record.At-record.Slot.GetStart())
		result.isRecovered, result.isImplied = record.Decision.Round == 0, record.Decision.IsImplied()
		if record.Decision.Present {
			result.State, result.Decision = StateDecided, record.Decision.Proposal
		}
	}
	if record.Decision.HasOutput {
		result.HasOutput, result.OutputKilowatts = true, record.Decision.OutputKilowatts
	}
	if record.At <= record.Slot.GetStart()+model.DecisionDeadline {
		s.overdue.Clear(uint(record.Controller))
		if s.undisturbed != nil {
			s.undisturbed.timely.Set(uint(record.Controller))
		}
	}
	if s.addArrival(record, &s.levels[0]) {
		class := s.getClass(record.Controller)
		class.latency, class.decidedCount, class.waitingCount = max(class.latency, record.At-record.Slot.GetStart()), class.decidedCount+1, class.waitingCount-1
		result.Rounds, result.Hops = max(result.Rounds, int(record.Decision.Round)), max(result.Hops, int(record.Hops))
	}
}

func (s *openSlot) addMark(record *history.Record) {
	for level := 1; level <= record.GetMarkedDepth() && level < len(s.levels); level++ {
		if s.addArrival(record, &s.levels[level]) && level == 1 && record.At <= (record.Slot+1).GetStart() {
			s.timelyMarkCount++
		}
	}
}

func (s *openSlot) addTraffic(record *history.Record, budgetPerSlot uint32) {
	result, traffic := &s.result, &record.Traffic
	result.Datagrams += int64(traffic.SentDatagrams)
	result.Offers += int64(traffic.SentOffers)
	result.Bytes += int64(traffic.SentBytes)
	result.LostDatagrams += int64(traffic.LostDatagrams)
	overheadBytes := int64(s.links.GetProfile(record.Controller).OverheadBytes) * int64(traffic.SentDatagrams+traffic.IngressDatagrams)
	s.getClass(record.Controller).bytes += int64(traffic.SentBytes) + int64(traffic.IngressBytes) + overheadBytes
	if s.counts != nil && s.members.Test(uint(record.Controller)) {
		s.counts.sent.AddRecord(record)
	}
	// A controller that resumes reports its scheduled pause as a delay.
	if s.healthy.Test(uint(record.Controller)) {
		result.host.addDelay(traffic.HostDelay)
	}
	if traffic.HostDelay >= history.MinStallDuration {
		s.overdue.Clear(uint(record.Controller))
	}
	load := int64(max(traffic.SentDatagrams, traffic.IngressDatagrams))
	result.OverBudget = result.OverBudget || load > int64(budgetPerSlot)
	result.fullestLink.keepFuller(linkLoad{record.Controller, load, int64(budgetPerSlot)})
	if load > result.BusiestLinkDatagrams || load == result.BusiestLinkDatagrams && record.Controller < result.BusiestController {
		result.BusiestLinkDatagrams, result.BusiestController = load, record.Controller
	}
}

// stopWaitingForController stops waiting for a controller that a fault hits after the slot's end.
func (s *openSlot) stopWaitingForController(id model.NodeID) {
	if s.levels[0].waiting.Test(uint(id)) {
		s.result.isInterrupted = true
		s.getClass(id).waitingCount--
	}
	s.survivors.Clear(uint(id))
	s.action.waiting.Clear(uint(id))
	if s.undisturbed != nil {
		s.undisturbed.action.waiting.Clear(uint(id))
	}
	for _, level := range s.levels {
		level.waiting.Clear(uint(id))
	}
}

func (p *levelProgress) hasSample() bool { return p.hasArrival || p.waiting.Any() }

func (p *levelProgress) getLatency() Milliseconds {
	if !p.hasArrival || p.waiting.Any() {
		return never
	}
	return convertDuration(p.latency)
}

func isBelow(decision, proposal model.Proposal) bool {
	return proposal.Present && (!decision.Present || decision.Kilowatts < proposal.Kilowatts)
}

func (s *openSlot) getResult() SlotResult {
	result := s.result
	s.setDetails(&result)
	result.isUninformed = s.uninformed != nil && s.healthy.IntersectionCardinality(s.uninformed) > 0
	result.ActionMs, result.hasActionSample = s.action.getLatency(), s.action.hasSample() || result.HealthyCount == 0
	result.DecisionMs, result.LastController = s.levels[0].getLatency(), s.levels[0].lastController
	if undecidedID, exists := s.levels[0].waiting.NextSet(0); exists {
		result.LastController = model.NodeID(undecidedID)
	}
	for level, progress := range s.levels {
		result.hasSample[level] = progress.hasSample() || result.HealthyCount == 0
		if level == 0 {
			continue
		}
		result.KnownMs = append(result.KnownMs, progress.getLatency())
		if result.KnownMs[level-1].IsFinite() {
			result.KnownDepth = level
		}
	}
	result.host.undelayedLateCount = int(s.overdue.Count())
	result.OnTime = result.Decision.Present && !result.isInterrupted && !result.isLate()
	result.Applied = result.HealthyCount > 0 && s.timelyMarkCount == result.HealthyCount && s.unapplied.None()
	result.Highest = result.HealthyCount > 0 && result.Decision.Present && !isBelow(result.Decision, result.HighestProposal)
	result.Dip = result.State != StatePending && isBelow(result.Decision, s.standingProposal)
	return result
}
