package requests_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/requests"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestMain(m *testing.M) { testutil.RunWithFixedSeed(m) }

const firstTestSlot model.Slot = 7_000_000_000

var (
	operator = model.Source{Interface: model.InterfaceHTTP, Name: "operator"}
	relay    = model.Source{Interface: model.InterfaceModbus, Name: "192.0.2.7"}

	releaseAbsentCommand = model.Command{Kind: model.CommandReleaseAbsent}
	releaseCommand       = model.Command{Kind: model.CommandRelease}
)

// failer is the part of testing.T and rapid.T that the grid uses.
type failer interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

type controller struct {
	*requests.Registry
	// A controller that is cut off runs, but neither sends nor receives. One that loses offers or is deaf lacks only those, or all decisions.
	isDown, isCutOff, losesOffers, isDeaf bool
	lastProposal                          model.Proposal
	results                               []shedding.CommandResult
	// output is the last that the controller has applied.
	output model.Actuation
}

func (c *controller) isReachable() bool { return !c.isDown && !c.isCutOff }

// grid runs registries and shedding.Decide in lockstep. Every offer, census and state passes through its encoding.
type grid struct {
	t           failer
	cluster     *model.Cluster
	controllers []controller
	actionDelay model.Slot
	// slot is the next slot.
	slot    model.Slot
	base    shedding.Base
	members *roster.Roster
	anchors map[model.Slot]requests.Anchor
	// offer and offerCount are those of the last slot.
	offer      shedding.Offer
	offerCount int
	// isLost decides on each verdict, and isListed on whether a roster lists a controller.
	isLost   func() bool
	isListed func(model.NodeID) bool
	// While isDisarmed is set, slots are decided without certificates. marked holds the recent slots that have one.
	isDisarmed bool
	marked     []requests.Anchor
	// skippedSlots is by how much the clocks have stepped ahead.
	skippedSlots model.Slot
}

func newGrid(t failer, size int, policy model.Policy) *grid {
	cluster := model.NewCluster(size, 1, min(size, 5))
	cluster.Policy = policy
	g := &grid{t: t, cluster: &cluster, controllers: make([]controller, size), actionDelay: 1,
		slot: firstTestSlot - 8, members: &roster.Roster{}, anchors: map[model.Slot]requests.Anchor{}, isLost: func() bool { return false }}
	g.isListed = func(id model.NodeID) bool { return g.controllers[id].isReachable() && !g.controllers[id].isDeaf }
	for id := range model.NodeID(size) {
		g.restartController(id)
	}
	g.runSlots(8)
	return g
}

// newGridWithZeroProposer returns 5 controllers, the last of which proposes 0 kW for 24 hours.
func newGridWithZeroProposer(t failer, policy model.Policy) *grid {
	g := newGrid(t, 5, policy)
	g.proposeLoad(4, 0, shedding.MaxStandingSlots)
	return g
}

// restartController covers intact, old and empty disks alike, because a site stores no hold.
func (g *grid) restartController(id model.NodeID) {
	startSlot := g.slot
	g.controllers[id] = controller{output: g.controllers[id].output, Registry: requests.NewRegistry(requests.Config{
		Cluster: g.cluster, ID: id,
		FindAnchor:       func(slot model.Slot) requests.Anchor { return g.anchors[slot] },
		IsAfterStart:     func(slot model.Slot) bool { return slot >= startSlot },
		FetchStartAnchor: func() requests.Anchor { return g.anchors[startSlot-1] },
		GetCommitteeTime: func() requests.CommitteeTime {
			return requests.CommitteeTime{Now: g.slot.GetStart(), Offset: g.skippedSlots.GetStart()}
		},
	})}
}

// changeCluster starts a new epoch in the next slot.
func (g *grid) changeCluster(change func(*model.Cluster)) {
	g.base.HasOtherEpoch, g.base.Cluster, g.cluster = true, g.cluster, new(*g.cluster)
	change(g.cluster)
	for index := range g.controllers {
		g.controllers[index].AdoptConfiguration(g.cluster)
	}
}

func (g *grid) restartCluster() {
	for id := range model.NodeID(len(g.controllers)) {
		g.restartController(id)
	}
}

func (g *grid) requireNoError(err error) {
	g.t.Helper()
	if err != nil {
		g.t.Fatalf("slot=%d: %v", g.slot-firstTestSlot, err)
	}
}

func (g *grid) setRequest(id model.NodeID, request model.ProposalRequest) error {
	return g.controllers[id].SetProposal(request, g.slot, g.slot)
}

// proposeLoad makes the operator's proposal on a controller.
func (g *grid) proposeLoad(id model.NodeID, kilowatts uint32, slotCount int64) {
	g.t.Helper()
	g.requireNoError(g.setRequest(id, model.ProposalRequest{Source: operator, Kilowatts: kilowatts, SlotCount: slotCount}))
}

// writeRegister makes the proposal of a controller's Modbus master, whose lifetime is 2 s.
func (g *grid) writeRegister(id model.NodeID, kilowatts uint32) {
	g.t.Helper()
	g.requireNoError(g.setRequest(id, model.ProposalRequest{Source: relay, Kilowatts: kilowatts, SlotCount: 8, HoldsUntilLowered: true}))
}

func (g *grid) tryCommand(id model.NodeID, command model.Command) error {
	_, err := g.controllers[id].SubmitCommand(command, g.slot-1)
	return err
}

func (g *grid) submitCommand(id model.NodeID, command model.Command) {
	g.t.Helper()
	g.requireNoError(g.tryCommand(id, command))
}

// listLearners returns the controllers that get the decision of the slot.
func (g *grid) listLearners() (ids []model.NodeID) {
	for id := range model.NodeID(len(g.controllers)) {
		if c := &g.controllers[id]; c.isReachable() && !c.isDeaf {
			ids = append(ids, id)
		}
	}
	return ids
}

func (g *grid) collectOffers() {
	relayState := shedding.DecodeState(g.base.Slot, g.base.Value)
	g.offer, _ = g.offer.GetOverdue(&relayState)
	g.offerCount = 0
	for index := range g.controllers {
		c := &g.controllers[index]
		if c.isDown {
			continue
		}
		submission := c.PassCutOff(g.slot, c.lastProposal, 1)
		if c.lastProposal = submission.Proposal; c.isCutOff || c.losesOffers || !new(shedding.Offer).Merge(&submission.Offer, g.cluster) {
			continue
		}
		offer, rest, ok := shedding.ParseOffer(submission.Offer.Append(nil, g.slot), g.slot, g.cluster.GetSize())
		if !ok || len(rest) > 0 {
			g.t.Fatalf("offer=%+v: ok=%t with %d bytes left", submission.Offer, ok, len(rest))
		}
		offer.RemoveInadmissible(g.cluster, &relayState)
		g.offer.Merge(&offer, g.cluster)
		g.offerCount++
	}
}

// findMarked returns the newest marked slot that keeps a controller armed in the next slot, or the zero value.
func (g *grid) findMarked() (newest requests.Anchor) {
	g.marked = slices.DeleteFunc(g.marked, func(anchor requests.Anchor) bool { return anchor.Slot+g.actionDelay+shedding.ArmedSlots < g.slot })
	for _, anchor := range g.marked {
		if anchor.Slot+g.actionDelay <= g.slot {
			newest = anchor
		}
	}
	return newest
}

// applyOutputs lets every running controller apply the newest marked slot, unless that is withheld.
func (g *grid) applyOutputs() {
	marked := g.findMarked()
	for index := range g.controllers {
		c, kilowatts := &g.controllers[index], marked.Value.Output.Kilowatts
		if c.isDown || !g.mayApplyOutput(marked, c.output.Kilowatts) {
			continue
		}
		if c.output.Slot = marked.Slot; c.output.Kilowatts != kilowatts {
			c.output.Kilowatts, c.output.ChangedAt = kilowatts, g.slot.GetStart()
		}
	}
}

// mayApplyOutput takes a result of findMarked, for a controller that shows shownKilowatts and gets every certificate.
func (g *grid) mayApplyOutput(marked requests.Anchor, shownKilowatts uint32) bool {
	state, evidence := shedding.DecodeState(marked.Slot, marked.Value), &shedding.Evidence{}
	if learners := g.listLearners(); len(learners) > 0 {
		evidence = g.controllers[learners[0]].GetEvidence(g.slot)
	}
	return marked.Slot != 0 && !state.IsWithheld(marked.Cluster, &model.Actuation{Kilowatts: shownKilowatts}, evidence)
}

func (g *grid) decideValue(coordinator model.NodeID) requests.Anchor {
	next := &roster.Roster{ID: roster.Name{Anchor: g.slot - 1, ActionDelay: g.actionDelay, Lookback: g.actionDelay}.GetID()}
	for id := range model.NodeID(len(g.controllers)) {
		if !g.isListed(id) {
			next.Unlisted = append(next.Unlisted, id)
		}
	}
	if !next.HasSameContent(g.members) || g.members.GetName().ActionDelay != g.actionDelay {
		g.members = next
	}
	value := model.Value{Roster: g.members.ID}
	evidence := g.controllers[coordinator].GetEvidence(g.slot)
	evidence.ActionDelay, evidence.MarkedSlot = g.actionDelay, g.findMarked().Slot
	value.Proposal, value.Output = shedding.Decide(g.cluster, g.slot, g.base, g.offer, evidence)
	g.base, g.anchors[g.slot] = shedding.Base{Slot: g.slot, Value: value}, requests.Anchor{Slot: g.slot, Value: value, Roster: g.members, Cluster: g.cluster}
	return g.anchors[g.slot]
}

// certifyAnchor counts out every controller but the learners, listed or not.
func (g *grid) certifyAnchor(anchor requests.Anchor, learners []model.NodeID) {
	var merged shedding.Census
	var excluded roster.Set
	for id := range model.NodeID(len(g.controllers)) {
		c := &g.controllers[id]
		if !roster.Set(learners).Contains(id) {
			excluded = append(excluded, id)
			continue
		}
		c.results = append(c.results, c.ObserveValue(anchor)...)
		if stated := c.GetCensus(anchor, c.output); stated.IsPresent() {
			parsed, _, ok := shedding.ParseCensus(stated.Append(nil, anchor.Slot), anchor.Slot, g.cluster.GetSize())
			if merged.Merge(&parsed); !ok {
				g.t.Fatalf("census=%+v cannot be parsed", stated)
			}
		}
	}
	if g.isDisarmed {
		return
	}
	g.marked = append(g.marked, anchor)
	certificate := requests.Certificate{Anchor: anchor.Slot, Toggles: anchor.Roster.Unlisted.Toggle(excluded), Census: g.controllers[learners[0]].CertifyCensus(anchor, merged, excluded)}
	for _, id := range learners {
		if !g.isLost() {
			g.controllers[id].ObserveCertificate(certificate)
		}
	}
}

// runSlot runs one slot, and reports whether it was decided.
func (g *grid) runSlot(mayDecide bool) (isDecided bool) {
	g.applyOutputs()
	g.collectOffers()
	learners := g.listLearners()
	if isDecided = mayDecide && len(learners) > 0; isDecided {
		g.certifyAnchor(g.decideValue(learners[int(g.slot)%len(learners)]), learners)
	}
	g.slot++
	return isDecided
}

func (g *grid) runSlots(count int) {
	for range count {
		g.runSlot(true)
	}
}

func (g *grid) getOutput() uint32 { return g.base.Value.Output.Kilowatts }

// requireOutput runs slotCount slots, each of which must have the expected output.
func (g *grid) requireOutput(slotCount int, expected uint32) {
	g.t.Helper()
	for range slotCount {
		if g.runSlots(1); g.getOutput() != expected {
			g.t.Fatalf("slot=%d: output=%d, expected %d; status=%+v", g.base.Slot-firstTestSlot, g.getOutput(), expected, g.getStatus())
		}
	}
}

// requireFall requires that the output stays until a census is due, and then is the expected one for good.
func (g *grid) requireFall(expected uint32) {
	g.t.Helper()
	g.requireOutput(int(g.actionDelay), g.getOutput())
	g.requireOutput(4, expected)
}

func (g *grid) getStatus() model.SheddingStatus { return g.getStatusOf(g.listLearners()[0]) }

func (g *grid) getStatusOf(id model.NodeID) model.SheddingStatus {
	return g.controllers[id].Describe(g.anchors[g.base.Slot], g.slot)
}
