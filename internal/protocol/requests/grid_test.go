package requests_test

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/membership"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/requests"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestMain(m *testing.M) { testutil.RunWithFixedSeed(m) }

const firstTestSlot model.Slot = 7_000_000_000

var (
	operator = model.Source{Interface: model.InterfaceHTTP, Name: "operator"}
	relay    = model.Source{Interface: model.InterfaceModbus, Name: "192.0.2.7"}

	releaseCommand = model.Command{Kind: model.CommandRelease}
)

// failer is the part of testing.T and rapid.T that the grid uses.
type failer interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

type controller struct {
	*requests.Registry
	disk map[model.NodeID]model.RequestRecord
	// A controller that is cut off runs, but neither sends nor receives. One that loses offers or is deaf lacks only those, or all decisions.
	isDown, isCutOff, losesOffers, isDeaf bool
	lacksFrame, hasLostOutput             bool
	lastProposal                          model.Proposal
	results                               []shedding.CommandResult
	// confirmedWriteID is the highest result of ConfirmWrites.
	confirmedWriteID uint64
}

func (c *controller) isReachable() bool { return !c.isDown && !c.isCutOff }

// grid runs registries and shedding.Decide in lockstep. Every offer, census, record and state passes through its encoding.
type grid struct {
	t           failer
	cluster     *model.Cluster
	groups      [][]model.NodeID
	controllers []controller
	actionDelay model.Slot
	// slot is the next slot.
	slot       model.Slot
	slotOffset time.Duration
	base       shedding.Base
	members    *roster.Roster
	anchors    map[model.Slot]requests.Anchor
	// offer and offerCount are those of the last slot.
	offer      shedding.Offer
	offerCount int
	// isLost decides on each replication datagram and verdict, and isListed on each controller's place in a roster.
	isLost   func() bool
	isListed func(model.NodeID) bool
	// No records pass between the two controllers of brokenPath.
	brokenPath [2]model.NodeID
	// While isDisarmed is set, slots are decided without certificates. marked holds the recent slots that have one.
	isDisarmed bool
	marked     []requests.Anchor
	// statedOutput is the output that each controller states in its census.
	statedOutput model.Actuation
	// If hasManyHolders is set, each offer above 0 kW also registers more sites than a state lists. A fall then needs a statement about every site.
	hasManyHolders bool
	rewindSlots    []model.Slot
}

func newGrid(t failer, size int, policy model.Policy) *grid {
	cluster := model.NewCluster(size, 1, min(size, 5))
	cluster.Policy = policy
	g := &grid{t: t, cluster: &cluster, groups: membership.GetReplicaGroups(&cluster), controllers: make([]controller, size), actionDelay: 1,
		slot: firstTestSlot - 8, members: &roster.Roster{}, anchors: map[model.Slot]requests.Anchor{}, isLost: func() bool { return false }}
	g.isListed = func(id model.NodeID) bool { return g.controllers[id].isReachable() && !g.controllers[id].isDeaf }
	for id := range model.NodeID(size) {
		g.controllers[id].disk = map[model.NodeID]model.RequestRecord{}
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

func (g *grid) restartController(id model.NodeID) {
	disk := g.controllers[id].disk
	stored := slices.SortedFunc(maps.Values(disk), func(a, b model.RequestRecord) int { return cmp.Compare(a.Site, b.Site) })
	g.controllers[id] = controller{disk: disk, Registry: requests.NewRegistry(requests.Config{
		Cluster: g.cluster, ID: id, Groups: g.groups, Stored: stored, Seed: uint64(g.readClock()), FindAnchor: func(slot model.Slot) requests.Anchor { return g.anchors[slot] },
		RewindSlots: g.rewindSlots, Clock: requests.Clock{GetMonotonic: g.readClock, HasFrame: func() bool { return !g.controllers[id].lacksFrame }},
	})}
}

func (g *grid) readClock() time.Duration {
	return time.Hour + (g.slot - firstTestSlot).GetStart() + g.slotOffset
}

func (g *grid) restartWithEmptyDisk(id model.NodeID) {
	clear(g.controllers[id].disk)
	g.restartController(id)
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
	return g.controllers[id].SetProposal(request, g.slot)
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
		if c.lastProposal = submission.Proposal; c.isCutOff || c.losesOffers || submission.Offer.IsEmpty() {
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
	for site := model.NodeID(0); site < 32 && g.hasManyHolders && g.offer.GetHighest().Kilowatts > 0; site++ {
		g.offer.AddHolder(shedding.NewHolder([]shedding.Request{{Site: site, Kilowatts: 1, Last: shedding.Forever}}, true))
	}
}

// getProgress returns the mark that is in force in the next slot.
func (g *grid) getProgress() shedding.Progress {
	progress := shedding.Progress{ActionDelay: g.actionDelay}
	g.marked = slices.DeleteFunc(g.marked, func(anchor requests.Anchor) bool { return anchor.Slot+g.actionDelay+shedding.ArmedSlots < g.slot })
	for _, anchor := range g.marked {
		if anchor.Slot+g.actionDelay <= g.slot {
			progress.MarkedSlot, progress.MarkedValue = anchor.Slot, anchor.Value
		}
	}
	return progress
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
	g.base.Progress = g.getProgress()
	value.Proposal, value.Output = shedding.Decide(g.cluster, g.slot, g.base, g.offer, g.controllers[coordinator].GetEvidence(g.slot))
	g.base, g.anchors[g.slot] = shedding.Base{Slot: g.slot, Value: value}, requests.Anchor{Slot: g.slot, Value: value, Roster: g.members}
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
		c.results = append(c.results, c.ObserveValue(anchor.Slot, anchor.Value, true)...)
		c.Replicas.ObserveRoster(anchor.Roster, anchor.Slot)
		c.ObserveOutput(c.GetObserved(), g.statedOutput)
		stated, output := c.GetCensus(anchor), g.statedOutput
		output.IsOutdated = c.hasLostOutput
		if stated.AddAppliedOutput(c.GetObserved(), output, false); stated.IsPresent() {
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
	certificate := requests.Certificate{Anchor: anchor.Slot, Toggles: anchor.Roster.Unlisted.Toggle(excluded), Census: g.controllers[learners[0]].CertifyCensus(anchor, merged)}
	for _, id := range learners {
		if !g.isLost() {
			g.controllers[id].ObserveCertificate(certificate)
		}
	}
}

func (g *grid) deliverRecords(from, to model.NodeID, message *wire.Replicate) {
	receiver := g.controllers[to]
	isPathBroken := slices.Contains(g.brokenPath[:], from) && slices.Contains(g.brokenPath[:], to)
	if message != nil && !isPathBroken && g.controllers[from].isReachable() && receiver.isReachable() && !g.isLost() && receiver.Replicas.HandleMessage(from, message) {
		g.deliverRecords(to, from, receiver.Replicas.BuildMessage(from))
	}
}

func (g *grid) replicateRecords() {
	g.slotOffset = model.SlotDuration / 2
	defer func() { g.slotOffset = 0 }()
	for id := range model.NodeID(len(g.controllers)) {
		c := &g.controllers[id]
		if c.isDown {
			continue
		}
		writes, sequence := c.Replicas.TakeWrites()
		for _, written := range writes {
			c.disk[written.Site] = written
		}
		c.Replicas.HandleSync(sequence)
		send := func(to model.NodeID, message *wire.Replicate) { g.deliverRecords(id, to, message) }
		c.Replicas.SendAcknowledgements(64, send)
		if c.Replicas.IsConfirming() {
			c.confirmedWriteID = max(c.confirmedWriteID, c.ConfirmWrites(g.slot))
		}
		c.Replicas.StartSlot(true)
		c.Replicas.SendMessages(8, send)
	}
}

// runSlot runs one slot, and reports whether it was decided.
func (g *grid) runSlot(mayDecide bool) (isDecided bool) {
	g.collectOffers()
	learners := g.listLearners()
	if isDecided = mayDecide && len(learners) > 0; isDecided {
		g.certifyAnchor(g.decideValue(learners[int(g.slot)%len(learners)]), learners)
	}
	g.replicateRecords()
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
