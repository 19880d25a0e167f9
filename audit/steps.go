package main

import (
	"math/rand/v2"
	"time"
)

// stepScope says in which of the clusters, one for each confirmation count, a step runs.
type stepScope int

const (
	scopeAny         stepScope = iota // In one cluster.
	scopeEvery                        // In every cluster.
	scopeUnconfirmed                  // In one cluster with a confirmation count of 1.
	scopeConfirmed                    // In one cluster with a higher count.
	scopeChanging                     // As scopeUnconfirmed, and after all other steps.
)

type faultStep struct {
	scope stepScope
	run   func(*injector)
}

// faultSteps each return with every member running.
var faultSteps = map[string]faultStep{
	"kill-coordinators":    {scopeAny, (*injector).killCoordinators},
	"kill-acceptors":       {scopeAny, func(i *injector) { i.killRole("acceptor", diskKept) }},
	"kill-relays":          {scopeAny, func(i *injector) { i.killRole("relay", diskEmpty) }},
	"empty-disks":          {scopeAny, func(i *injector) { i.killRole("acceptor", diskEmpty) }},
	"corrupt-disks":        {scopeAny, func(i *injector) { i.killRole("acceptor", diskCorrupt) }},
	"single-kills":         {scopeAny, (*injector).killSingleControllers},
	"rotate-key":           {scopeAny, (*injector).rotateKey},
	"old-disks":            {scopeAny, (*injector).restoreOldDisks},
	"quick-restarts":       {scopeAny, (*injector).restartQuickly},
	"short-pauses":         {scopeAny, (*injector).pauseBriefly},
	"long-pauses":          {scopeAny, (*injector).pauseLong},
	"storm":                {scopeAny, (*injector).runStorm},
	"kill-30-percent":      {scopeAny, (*injector).killThirtyPercent},
	"pause-quorum":         {scopeAny, (*injector).pauseQuorum},
	"kill-cluster":         {scopeAny, func(i *injector) { i.killCluster(0, 0) }},
	"kill-cluster-disks":   {scopeAny, func(i *injector) { i.killCluster(i.options.maxFaults, 0) }},
	"kill-cluster-partial": {scopeAny, func(i *injector) { i.killCluster(i.options.maxFaults, 3*time.Second) }},

	"late-certificates":  {scopeAny, (*injector).delayCertificates},
	"slow-links":         {scopeAny, (*injector).slowDownLinks},
	"stride":             {scopeUnconfirmed, (*injector).causeStride},
	"one-way-cuts":       {scopeAny, (*injector).cutOneWay},
	"partition-minority": {scopeAny, func(i *injector) { i.partitionCluster(i.options.maxFaults) }},
	"partition-halves":   {scopeAny, func(i *injector) { i.partitionCluster(i.options.controllerCount / 2) }},
	"wrong-clocks":       {scopeAny, (*injector).setWrongClocks},

	"dead-proposer":       {scopeUnconfirmed, (*injector).killProposer},
	"silent-master":       {scopeUnconfirmed, (*injector).silenceMaster},
	"absent-proposer":     {scopeUnconfirmed, (*injector).releaseAbsentProposer},
	"one-slot-crash":      {scopeUnconfirmed, (*injector).crashDuringOneSlotProposal},
	"long-gap":            {scopeUnconfirmed, (*injector).returnAfterGap},
	"beyond-max-excluded": {scopeUnconfirmed, (*injector).exceedMaxExcluded},

	"two-sources":         {scopeUnconfirmed, (*injector).overwriteWithZero},
	"edited-cluster-file": {scopeAny, (*injector).editMaxFaults},
	"duplicate-id":        {scopeAny, (*injector).duplicateController},

	"old-output":       {scopeAny, (*injector).restartWithOldOutput},
	"lost-quorum-disk": {scopeAny, (*injector).loseOnlyInformedDisk},
	"minority-vote":    {scopeUnconfirmed, (*injector).loseQuorumDuringVote},

	"emergency":            {scopeEvery, func(i *injector) { i.runEmergency(func() {}) }},
	"emergency-outage":     {scopeEvery, func(i *injector) { i.runEmergency(i.cutNetwork) }},
	"emergency-zone":       {scopeAny, func(i *injector) { i.runEmergency(i.killZone) }},
	"emergency-slow-links": {scopeAny, func(i *injector) { i.runEmergency(i.slowDownLinks) }},
	"emergency-restart":    {scopeAny, func(i *injector) { i.runEmergency(i.restartAtPeak) }},

	"lower-while-cut":   {scopeUnconfirmed, (*injector).lowerWhileCutOff},
	"lost-offer":        {scopeUnconfirmed, (*injector).loseEqualOffer},
	"dead-runner-up":    {scopeUnconfirmed, (*injector).killRunnerUp},
	"superseded-writes": {scopeUnconfirmed, (*injector).deliverSupersededWrites},
	"destroyed-site":    {scopeUnconfirmed, (*injector).destroySiteAfterWrites},
	"inherited-hold":    {scopeUnconfirmed, (*injector).writeZeroBesideInheritedHold},
	"release-absent":    {scopeUnconfirmed, (*injector).releaseDeadHolder},
	"release-cut-off":   {scopeUnconfirmed, (*injector).releaseCutOffHolder},
	"unconfirmed-write": {scopeUnconfirmed, (*injector).writeWithoutUplink},
	"misfire":           {scopeConfirmed, (*injector).misfireAfterEvent},
	"block-absent-site": {scopeUnconfirmed, (*injector).blockAbsentSite},
	"delayed-release":   {scopeAny, (*injector).delayRelease},
	"orders":            {scopeAny, (*injector).giveOrders},

	"maintenance":     {scopeUnconfirmed, (*injector).runMaintenance},
	"rolling-restart": {scopeUnconfirmed, (*injector).restartInTurn},

	"add-sites":             {scopeChanging, (*injector).addSites},
	"remove-sites":          {scopeChanging, (*injector).removeSites},
	"replace-key":           {scopeChanging, (*injector).replaceSiteKeys},
	"revoke-site":           {scopeChanging, (*injector).revokeSite},
	"replace-committee":     {scopeChanging, (*injector).replaceCommittee},
	"raise-max-faults":      {scopeChanging, (*injector).raiseMaxFaults},
	"restart-during-change": {scopeChanging, (*injector).restartDuringChange},
	"concurrent-changes":    {scopeChanging, (*injector).applyConcurrently},
	"disarmed-restoration":  {scopeChanging, (*injector).restoreAcrossDisarming},
	"missed-epochs":         {scopeChanging, (*injector).missEpochs},
}

// assignSteps returns the steps of each cluster. It leaves out a step whose scope has none of confirmationCounts.
func assignSteps(names []string, confirmationCounts []int, random *rand.Rand) [][]string {
	assigned := make([][]string, len(confirmationCounts))
	for _, name := range names {
		scope := faultSteps[name].scope
		for _, index := range random.Perm(len(confirmationCounts)) {
			if count := confirmationCounts[index]; (scope == scopeUnconfirmed || scope == scopeChanging) && count > 1 || scope == scopeConfirmed && count == 1 {
				continue
			}
			if assigned[index] = append(assigned[index], name); scope != scopeEvery {
				break
			}
		}
	}
	return assigned
}
