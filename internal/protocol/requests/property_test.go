package requests_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
)

var seedCount = flag.Uint64("seed-count", 1250, "number of seeds of TestOutputStaysWithinTheReferenceBounds")

// replicationSlots is the time in which a write reaches every replica that is up, without loss.
const replicationSlots = 5

// trial runs random writes, commands and faults on a grid, and tells the reference what its clients see.
type trial struct {
	*grid
	reference
	random *rand.Rand
	// These describe the current phase. In a calm one, nothing fails or is lost, but controllers can remain down.
	isCalm                                          bool
	faultRate, writeRate, loss, offerLoss, diskLoss float64
	oldDisks                                        [siteCount]map[model.NodeID]model.RequestRecord
	commands                                        [siteCount]map[uint64]model.Command
	lastCommandSlot                                 model.Slot
	isBlocked                                       [siteCount]bool
	violation                                       error
	// isVerified is set for the members of a site's group that have had time to verify their copies since their start. hasLostDisk is set until then.
	isVerified, hasLostDisk [siteCount][siteCount]bool
	calmSlotCount           int
	// orderSlot and setpointSlot are the last slots with an order and with a setpoint.
	orderSlot, setpointSlot model.Slot
}

func (r *trial) drawBool(probability float64) bool { return r.random.Float64() < probability }

func (r *trial) drawRate(choices ...float64) float64 { return choices[r.random.IntN(len(choices))] }

func newTrial(t *testing.T, seed uint64) *trial {
	r := &trial{random: rand.New(rand.NewPCG(seed, 1))}
	r.confirmationCount, r.diskLoss = 1+r.random.IntN(3), r.drawRate(0, 0.2, 0.6)
	r.grid = newGrid(t, siteCount, model.Policy{ConfirmationCount: r.confirmationCount})
	r.hasManyHolders = seed%3 == 0
	r.actionDelay = 1 + model.Slot(r.random.IntN(4))
	r.censusSlots, r.repairSlots = 2*int(r.actionDelay)+2, 24
	r.isLost = func() bool { return r.drawBool(r.loss) }
	r.isListed = func(id model.NodeID) bool {
		if r.isCalm || r.drawBool(0.6) {
			return r.controllers[id].isReachable() && (r.isCalm || !r.drawBool(0.02))
		}
		return r.members.Lists(id) || r.drawBool(0.05)
	}
	for id := range r.commands {
		r.commands[id] = map[uint64]model.Command{}
	}
	r.startPhase()
	return r
}

func (r *trial) startPhase() {
	r.isCalm, r.writeRate = r.drawBool(0.4), r.drawRate(0.03, 0.2, 0.6)
	r.faultRate, r.loss, r.offerLoss = r.drawRate(0.005, 0.02, 0.08), r.drawRate(0.05, 0.4, 0.9), r.drawRate(0, 0, 0.3, 1)
	if r.isCalm {
		r.faultRate, r.loss = 0, 0
		for id := range r.controllers {
			r.controllers[id].isCutOff = false
		}
	}
}

func (r *trial) recordCrash(id model.NodeID, isDiskLost, isDiskOld bool) {
	for site := range model.NodeID(siteCount) {
		if r.isVerified[site][id] = false; !isDiskLost || !slices.Contains(r.groups[site], id) {
			continue
		}
		r.hasLostDisk[site][id] = true
		r.visitWrites(site, func(written *clientWrite) {
			if written.lostDiskCount++; isDiskOld {
				written.oldDiskCount++
			}
		})
	}
}

func (r *trial) crashController(id model.NodeID) {
	isDiskLost := r.drawBool(r.diskLoss)
	isDiskOld := isDiskLost && r.drawBool(0.5)
	if isDiskLost {
		if clear(r.controllers[id].disk); isDiskOld {
			maps.Copy(r.controllers[id].disk, r.oldDisks[id])
		}
	}
	r.restartController(id)
	r.controllers[id].isDown = r.drawBool(0.6)
	r.recordCrash(id, isDiskLost, isDiskOld)
	r.visitWrites(id, func(written *clientWrite) {
		written.activeLast, written.hasLostProcess = min(written.activeLast, r.slot-1), true
	})
}

func (r *trial) injectFaults() {
	for id := range model.NodeID(siteCount) {
		switch c := &r.controllers[id]; {
		case r.drawBool(r.faultRate):
			r.crashController(id)
		case r.drawBool(r.faultRate):
			c.isCutOff = true
		case r.drawBool(4 * r.faultRate):
			c.isDown, c.isCutOff = false, false
		case r.drawBool(0.03):
			r.oldDisks[id] = maps.Clone(c.disk)
		case r.drawBool(r.faultRate / 10):
			for _, member := range r.groups[id] {
				r.crashController(member)
			}
		}
	}
	for id := range r.controllers {
		r.controllers[id].losesOffers = r.drawBool(r.offerLoss)
	}
}

func (r *trial) submitWrite() {
	site, sourceIndex := model.NodeID(r.random.IntN(r.confirmationCount+2)), r.random.IntN(4)/3
	request := model.ProposalRequest{Source: []model.Source{relay, operator}[sourceIndex], Kilowatts: uint32(max(0, r.random.IntN(5)-1))}
	kind := r.random.IntN(8)
	request.SlotCount, request.HoldsUntilLowered = []int64{0, 1, 2 + r.random.Int64N(20), 1, 3, 5, 1000, 1000}[kind], kind >= 3
	switch c := r.controllers[site]; {
	case c.isDown:
		return
	case request.SlotCount == 0:
		c.WithdrawProposal(request.Source, r.slot)
	case c.SetProposal(request, r.slot) != nil:
		return
	}
	last := r.slot + model.Slot(request.SlotCount) - 1
	written := &clientWrite{kilowatts: request.Kilowatts, first: r.slot, last: last, activeLast: last, endedAt: shedding.Forever}
	written.isWaiting = r.controllers[site].GetUnconfirmedWrite(request.Source) != 0
	if request.HoldsUntilLowered {
		written.last = shedding.Forever
	}
	if r.isBlocked[site] {
		written.endedAt = r.slot
	}
	for _, replaced := range r.writes[site][sourceIndex] {
		written.isRewrite = written.isRewrite || replaced.activeLast >= r.slot-1 && replaced.kilowatts == written.kilowatts
		replaced.activeLast = min(replaced.activeLast, r.slot-1)
	}
	r.writes[site][sourceIndex] = append(r.writes[site][sourceIndex], written)
}

func (r *trial) submitRandomCommand() {
	origin := r.random.IntN(siteCount)
	command := model.Command{Kind: min(model.CommandKind(1+r.random.IntN(6)), model.CommandUnblock),
		Target: model.NodeID(r.random.IntN(2)), Kilowatts: r.random.Uint32N(2), Slot: r.slot - 1 - model.Slot(r.random.IntN(3))}
	if id, err := r.controllers[origin].SubmitCommand(command, r.slot-1); err == nil {
		r.commands[origin][id] = command
	}
}

func (r *trial) applyCommand(slot model.Slot, command model.Command) {
	if command.Slot <= r.lastCommandSlot || slot >= command.Slot+model.CommandLifetimeSlots {
		r.violation = fmt.Errorf("slot=%d has applied %+v after a command of slot=%d", slot, command, r.lastCommandSlot)
	}
	r.lastCommandSlot = command.Slot
	endWrite := func(written *clientWrite) { written.endedAt = min(written.endedAt, slot) }
	switch command.Kind {
	case model.CommandRelease:
		for site := range model.NodeID(siteCount) {
			r.visitWrites(site, endWrite)
		}
		r.upper, r.active, r.lastSetpoint, r.order = 0, nil, 0, 0
	case model.CommandOrder:
		r.lastSetpoint, r.order, r.orderSlot = 0, command.Kilowatts, slot
	case model.CommandBlock:
		r.visitWrites(command.Target, endWrite)
		r.isBlocked[command.Target], r.healthySlotCount = true, min(r.healthySlotCount, r.repairSlots-1)
	case model.CommandUnblock:
		r.isBlocked[command.Target] = false
	}
}

// observeCommands relies on the origin of an offered command to learn the slot's decision.
func (r *trial) observeCommands(slot model.Slot) {
	for origin := range r.controllers {
		for _, result := range r.controllers[origin].results {
			if result.Error == nil {
				r.applyCommand(slot, r.commands[origin][result.ID])
			}
		}
		r.controllers[origin].results = nil
	}
}

func (r *trial) listPresentMembers(site model.NodeID) []model.NodeID {
	return slices.DeleteFunc(slices.Clone(r.groups[site]), func(id model.NodeID) bool { return !r.controllers[id].isReachable() || !r.members.Lists(id) })
}

// observeSetpoint checks a decided setpoint, and protects the request that is named as the setpoint. It returns the setpoint if it is certainly standing.
func (r *trial) observeSetpoint(slot model.Slot, setpoint model.Proposal) (standingSetpoint uint32) {
	var proposed siteLevels
	var named []*clientWrite
	standingSetpoint = setpoint.Kilowatts
	for site := range model.NodeID(siteCount) {
		r.visitWrites(site, func(written *clientWrite) {
			// A release or an unblock spares a one-slot proposal for its own slot.
			if isSpared := written.first == slot && written.last == slot && !r.isBlocked[site]; !isSpared && !written.isActiveIn(slot) {
				return
			}
			if proposed[site] = max(proposed[site], written.kilowatts); written.last == written.first {
				standingSetpoint = 0
			} else if site == setpoint.Proposer && written.kilowatts == setpoint.Kilowatts {
				named = append(named, written)
			}
		})
	}
	if setpoint.Kilowatts > r.getConfirmed(proposed) {
		r.violation = fmt.Errorf("slot=%d: setpoint=%+v, but the sites propose %v", slot, setpoint, proposed)
	}
	// A request that its site takes for replicated is not named, so a replica that has just returned may lack it.
	if standingSetpoint > 0 && len(named) == 1 && named[0].first == slot && !named[0].isRewrite {
		named[0].isStored = named[0].isStored || len(r.listPresentMembers(setpoint.Proposer)) >= 3
		named[0].hasShedLoad = true
	}
	return standingSetpoint
}

// canVerify reports whether the present members of site's group can verify their copies, and so state the site.
func (r *trial) canVerify(site model.NodeID, present []model.NodeID) bool {
	verified := slices.DeleteFunc(slices.Clone(present), func(id model.NodeID) bool { return !r.isVerified[site][id] })
	intact := slices.DeleteFunc(slices.Clone(present), func(id model.NodeID) bool { return r.hasLostDisk[site][id] })
	return slices.Contains(verified, site) || len(verified) >= 2 || len(intact) >= 3 || len(present) == 4
}

// observeRoster counts the healthy slots, and protects the writes that are confirmed or have had time to replicate.
func (r *trial) observeRoster(slot model.Slot) {
	r.healthySlotCount++
	for site := range model.NodeID(siteCount) {
		present := r.listPresentMembers(site)
		if !slices.Contains(present, site) && r.mayHaveUnstoredHold(site) {
			r.healthySlotCount = min(r.healthySlotCount, r.repairSlots)
		}
		if !r.isCalm || !r.canVerify(site, present) {
			r.healthySlotCount = 0
		} else if r.calmSlotCount >= r.repairSlots {
			for _, id := range present {
				r.isVerified[site][id], r.hasLostDisk[site][id] = true, false
			}
		}
	}
	for site := range model.NodeID(siteCount) {
		for index, history := range r.writes[site] {
			if len(history) == 0 {
				continue
			}
			newest := history[len(history)-1]
			isConfirmed := newest.isWaiting && !newest.hasLostProcess && r.controllers[site].GetUnconfirmedWrite([]model.Source{relay, operator}[index]) == 0
			isReplicated := r.healthySlotCount >= r.repairSlots && slot >= newest.first+replicationSlots && len(r.listPresentMembers(site)) >= 3
			if isConfirmed || isReplicated && (!newest.hasLostProcess || newest.isProtected()) {
				newest.isWaiting, newest.isStored, newest.lostDiskCount, newest.oldDiskCount = false, true, 0, 0
			}
		}
	}
}

func (r *trial) runCheckedSlot() error {
	if r.drawBool(0.02) || !r.isCalm && r.drawBool(0.06) {
		r.startPhase()
	}
	if r.calmSlotCount++; !r.isCalm {
		r.calmSlotCount = 0
	}
	r.injectFaults()
	for r.drawBool(r.writeRate) {
		r.submitWrite()
	}
	if r.drawBool(0.04) {
		r.submitRandomCommand()
	}
	slot := r.slot
	if !r.runSlot(!r.drawBool(r.loss / 2)) {
		r.healthySlotCount = 0
		r.advanceBounds(slot, 0)
		return nil
	}
	r.observeCommands(slot)
	r.observeRoster(slot)
	var standingSetpoint uint32
	setpoint := r.base.Value.Proposal
	if r.setpointSlot == r.orderSlot {
		r.lastSetpoint = 0
	}
	if r.mayDropSetpoint = !setpoint.Present; setpoint.Present {
		r.lastSetpoint, r.setpointSlot, standingSetpoint = setpoint.Kilowatts, slot, r.observeSetpoint(slot, setpoint)
	}
	r.advanceBounds(slot, standingSetpoint)
	return cmp.Or(r.violation, r.checkOutput(r.getOutput()))
}

func TestOutputStaysWithinTheReferenceBounds(t *testing.T) {
	const slotCount = 300
	var tightCount, floorCount uint64
	for seed := range *seedCount {
		r := newTrial(t, seed)
		for index := range slotCount {
			if err := r.runCheckedSlot(); err != nil {
				t.Fatalf("seed=%d slot=%d: %v; status=%+v", seed, index, err, r.getStatus())
			}
			if base := max(r.lastSetpoint, r.order); r.lower > base {
				floorCount++
			}
			if r.lower == r.upper {
				tightCount++
			}
		}
	}
	t.Logf("of %d slots, the bounds on the floor are equal in %d, and the lower one sets the output in %d", *seedCount*slotCount, tightCount, floorCount)
	if total := *seedCount * slotCount; tightCount < total/2 || floorCount < total/25 {
		t.Error("expected equal bounds in half of the slots, and a lower one that sets the output in 4% of them")
	}
}
