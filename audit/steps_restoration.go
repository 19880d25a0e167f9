package main

import (
	"slices"
	"time"
)

// runDisarmed runs action while targets are down. They must be more than a mark may count out.
func (i *injector) runDisarmed(targets []int, action func()) {
	i.killNodes(targets)
	time.Sleep(recoveryLimit)
	action()
	i.restartNodes(targets, useDisk(diskKept))
	sleepUntil(i.getLastRepairTime() + recoveryLimit)
}

// restoreAcrossDisarming sets a restoration policy, and disarms the cluster three times: while a request
// begins and ends, while one begins, and during the steps after its end. Equipment must see the policy in spite of that.
func (i *injector) restoreAcrossDisarming() {
	const minHold, restoreInterval, stepCount = 5 * time.Second, time.Second, 8
	defer i.setLoadPattern(patternNone)()
	_, epoch := i.showConfiguration(i.drawOrdinaryControllers(1)[0])
	candidates := append(slices.DeleteFunc(epoch.Members, func(controller int) bool { return slices.Contains(epoch.Acceptors, controller) }), epoch.Acceptors...)
	targets, site, kilowatts := candidates[:epoch.Cluster.MaxExcluded+1], candidates[len(candidates)-1], i.createSetpoint(50)
	setPolicy := func(hold, interval time.Duration, stepKilowatts int64) {
		file, _ := i.showConfiguration(site)
		i.changeConfiguration(file.setKey("min_hold_ms", hold.Milliseconds()).setKey("restore_interval_ms", interval.Milliseconds()).setKey("restore_step_kw", stepKilowatts), site)
	}
	proposeFor := func(setpointKilowatts int64, duration time.Duration) {
		i.submitProposal(site, Proposal{SetpointKilowatts: setpointKilowatts, SlotCount: daySlots})
		time.Sleep(duration)
	}
	setPolicy(minHold, restoreInterval, kilowatts/stepCount+1)
	i.runDisarmed(targets, func() {
		proposeFor(i.createSetpoint(40), time.Second)
		proposeFor(0, 2*observationLength)
	})
	i.runDisarmed(targets, func() { proposeFor(kilowatts, minHold) })
	proposeFor(0, minHold)
	i.runDisarmed(targets, func() { time.Sleep(2 * restoreInterval) })
	time.Sleep(stepCount * restoreInterval)
	setPolicy(0, 0, 0)
	i.releaseHolds(site)
}
