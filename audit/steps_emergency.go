package main

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// emergencyOnsetIndex is the first slot of emergencyRanks with a request above 0.
	emergencyOnsetIndex = 2
	// rewriteSlots is the interval at which a relay repeats its value, and emergencySlotCount the lifetime of its HTTP proposal.
	rewriteSlots       = 4
	emergencySlotCount = 40
)

// emergencyRanks has the rank of the requests in each slot: a step, a rise, a plateau, a fall, a plateau, and 0.
var emergencyRanks = slices.Concat(
	make([]int64, emergencyOnsetIndex), slices.Repeat([]int64{20}, 10), []int64{22, 24, 26, 28, 30, 32, 34, 36}, slices.Repeat([]int64{40}, 14),
	[]int64{35, 30, 25, 20}, slices.Repeat([]int64{10}, 10), make([]int64, 4))

// relay is a client that writes its value at each change, every second, and in each slot until it is confirmed.
type relay struct {
	controller int
	usesModbus bool
	// phase is the instant within a slot at which the relay writes.
	phase  time.Duration
	random *rand.Rand
}

// listValues returns the relay's value in each slot. All relays agree on the step. Each later value has a
// random part, so the highest requests move from site to site.
func (r relay) listValues() []int64 {
	values := make([]int64, len(emergencyRanks))
	for index, rank := range emergencyRanks {
		switch {
		case rank == 0 || index == emergencyOnsetIndex:
			values[index] = rank * sequenceLimit
		case rank == emergencyRanks[index-1]:
			values[index] = values[index-1]
		default:
			values[index] = rank*sequenceLimit + r.random.Int64N(3*sequenceLimit)
		}
	}
	return values
}

func (c *cluster) runRelay(client relay, first Slot) {
	values, accepted, acceptedIndex := client.listValues(), int64(-1), 0
	// A relay whose controller is down or refuses the final 0 repeats it for up to requestTimeout.
	for index := 0; index < len(emergencyRanks) || accepted != 0 && index < len(emergencyRanks)+int(requestTimeout/slotLength); index++ {
		sleepUntil((first + Slot(index)).getStart() + client.phase)
		index = max(index, int(getSlot(getNow())-first))
		proposal := Proposal{SetpointKilowatts: values[min(index, len(values)-1)], Modbus: client.usesModbus, SlotCount: emergencySlotCount}
		if proposal.SetpointKilowatts == accepted && index < acceptedIndex+rewriteSlots {
			continue
		}
		accepted = -1
		if _, isConfirmed := c.getNode(client.controller).recordProposal(proposal); isConfirmed {
			accepted, acceptedIndex = proposal.SetpointKilowatts, index
		}
	}
}

// runEmergency makes 95% of the sites follow emergencyRanks, half of them over Modbus.
// injectFault is called at the start of the slot in which they first ask.
func (i *injector) runEmergency(injectFault func()) {
	defer i.setLoadPattern(patternNone)()
	var relays sync.WaitGroup
	first := getSlot(getNow()) + 1
	for _, controller := range i.drawControllers(i.listControllers(), i.options.controllerCount*95/100) {
		client := relay{
			controller: controller, usesModbus: i.random.IntN(2) == 0,
			random: rand.New(rand.NewPCG(i.random.Uint64(), 0)), phase: i.drawDuration(0, slotLength),
		}
		relays.Go(func() { i.runRelay(client, first) })
	}
	sleepUntil((first + emergencyOnsetIndex).getStart())
	injectFault()
	relays.Wait()
	time.Sleep(recoveryLimit)
}

// cutNetwork drops every datagram for 2 s, from an instant in the first rounds of the next slot.
func (i *injector) cutNetwork() {
	time.Sleep(slotLength + i.drawDuration(0, 60*time.Millisecond))
	cut := newCut(idRange{0, i.options.controllerCount - 1})
	cut.isClusterWide = true
	i.runImpaired(faultCut, cut, newSleep(2*time.Second))
}

// killZone kills the controllers of one zone until the requests have fallen.
func (i *injector) killZone() {
	zone := i.random.IntN(getZoneCount(i.options.controllerCount))
	targets := slices.DeleteFunc(i.listControllers(), func(controller int) bool { return getZone(controller, i.options.controllerCount) != zone })
	time.Sleep(i.drawDuration(0, 2*slotLength))
	i.killNodes(targets)
	time.Sleep(10 * time.Second)
	i.restartNodes(targets, useDisk(diskKept))
}

// restartAtPeak restarts the cluster once the requests have reached their highest values.
func (i *injector) restartAtPeak() {
	time.Sleep(5 * time.Second)
	i.killCluster(0, 0)
}
