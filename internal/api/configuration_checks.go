package api

import (
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shares"
)

// checkAddressChanges refuses a change after which wrong addresses could stop the cluster, and so prevent their own correction.
// One running controller may always move, because a cluster with max_faults=0 still decides without it.
func checkAddressChanges(current, next *config.Config, unlisted []model.NodeID) error {
	movedCount, downCount := 0, 0
	for _, id := range current.Cluster.ListMembers() {
		switch {
		case !next.Cluster.IsMember(id):
		case slices.Contains(unlisted, id):
			downCount++
		case next.Cluster.IsEdge(id):
			// Its peers learn its address from its datagrams.
		case current.Controllers[id].Address != next.Controllers[id].Address || current.Cluster.IsEdge(id):
			movedCount++
		}
	}
	if limit := max(1, next.Cluster.MaxFaults-downCount); movedCount > limit {
		return fmt.Errorf("%d running controllers change their address, expected at most %d with max_faults=%d and %d down: each is down until its new address works, so move them in several steps",
			movedCount, limit, next.Cluster.MaxFaults, downCount)
	}
	return nil
}

// listConsequences describes what the change from current to next does to the output and the history of a cluster with status.
func listConsequences(current, next *config.Config, status *model.Status) []string {
	warnings, before, after := []string{}, &current.Cluster, &next.Cluster
	addWarning := func(applies bool, format string, arguments ...any) {
		if applies {
			warnings = append(warnings, fmt.Sprintf(format, arguments...))
		}
	}
	for _, hold := range status.Shedding.Holds {
		if hold.HasOwner && before.IsMember(hold.Owner) {
			addWarning(!after.IsMember(hold.Owner), "removing controller %d (%s) ends its hold of %d kW, which can restore load", hold.Owner, current.Controllers[hold.Owner].Name, hold.Kilowatts)
		}
	}
	for _, id := range before.ListMembers() {
		old, updated := current.Controllers[id], next.Controllers[id]
		addWarning(old.Name != updated.Name && old.Address != updated.Address, "%s continues %s as controller %d, with its holds; a different site needs a new id", updated.Name, old.Name, id)
		addWarning(old.PublicKey != updated.PublicKey && slices.Contains(status.Unlisted, id),
			"%s is down or in maintenance, so nothing checks its new public_key; a wrong one cuts it off", updated.Name)
	}
	if unkeyed := next.ListMembersWithoutKey(); len(unkeyed) > 0 {
		const consequence = "%d sites, such as %s, have no public_key, so whoever holds the cluster key can act as them"
		name := next.Controllers[unkeyed[len(unkeyed)-1]].Name
		addWarning(len(current.ListMembersWithoutKey()) == 0, consequence, len(unkeyed), name)
		addWarning(len(after.Removed) > len(before.Removed), "rotate the cluster key to revoke the removed sites: "+consequence, len(unkeyed), name)
	}
	output := status.Output.GetOutput()
	kilowatts := shares.SumOutput(before, output)
	addWarning(!before.Policy.IsShadow && after.Policy.IsShadow, "entering shadow mode shows 0 kW to all equipment; the output is %d kW now", kilowatts)
	addWarning(before.Policy.IsShadow && !after.Policy.IsShadow, "leaving shadow mode ends all holds and orders, and the next proposal sheds real load")
	sharesBefore, sharesAfter := shares.DivideOutput(before, output).SiteKilowatts, shares.DivideOutput(after, output).SiteKilowatts
	haveLoadsChanged := !slices.Equal(before.Policy.SheddableKilowatts, after.Policy.SheddableKilowatts)
	addWarning(kilowatts > 0 && (haveLoadsChanged || !slices.Equal(sharesBefore, sharesAfter)), "the sites' shares of the output of %d kW change at once", kilowatts)
	restored, shortfall := sumRestoredLoad(before, after, output), shares.GetOutputShortfall(after, output)
	addWarning(restored > 0, "equipment restores %d kW at once", restored)
	addWarning(shortfall > 0, "the output then exceeds the total sheddable load by %d kW", shortfall)
	if stranded := sumShares(before, slices.DeleteFunc(before.ListMembers(), after.IsMember), output); stranded != nil {
		addWarning(*stranded > 0, "the removed sites have %d kW shed, which stays shed at those that are down or cut off", *stranded)
	}
	loadBefore, loadAfter := sumClusterLoad(before), sumClusterLoad(after)
	addWarning(loadBefore == int64(after.MaxSetpointKilowatts) && loadAfter != loadBefore, "max_setpoint_kw stays %d, although the sheddable loads now sum to %d kW", loadBefore, loadAfter)
	removesFeeders := slices.ContainsFunc(before.Policy.Feeders, func(f model.Feeder) bool { return before.IsMember(f.Site) && !after.IsMember(f.Site) })
	addWarning(removesFeeders, "the open breakers of the removed sites stay open until they are closed locally, and other feeders replace them")
	addedLoad := backend.SumSheddableLoad(after, slices.DeleteFunc(after.ListMembers(), before.IsMember)...)
	addWarning(addedLoad > 0, "the added sites have %d of the %d sheddable kW; nobody sheds their share until they run, so start them first", addedLoad, loadAfter)
	addWarning(after.RetentionSlots < before.RetentionSlots, "every controller deletes the slots beyond retention_slots=%d", after.RetentionSlots)
	addWarning(after.GetPauseAllowance() < before.GetPauseAllowance(),
		"a site that pauses for more than %v is then named as absent", after.GetPauseAllowance())
	addWarning(after.ActionWait < before.ActionWait,
		"the others can then act without a site that pauses for more than %v", after.ActionWait)
	addWarning(len(before.Substitutions) > 0 && after.AcceptorTimeout == 0,
		"%d substitutes give their seats back, also to acceptors that are still down", len(before.Substitutions))
	addWarning(after.MaxExcluded < after.MaxFaults && before.MaxExcluded >= before.MaxFaults,
		"max_excluded=%d is below max_faults=%d: no output changes while more than %[1]d controllers are down", after.MaxExcluded, after.MaxFaults)
	addWarning(slices.ContainsFunc(before.Committee, func(id model.NodeID) bool { return !after.IsMember(id) }),
		"keep the removed acceptors running until `gridpact status` shows no change in progress, and `gridpact slots` no pending slot")
	return warnings
}

// sumRestoredLoad is shares.SumRestoredLoad for an output that can have levels.
func sumRestoredLoad(before, after *model.Cluster, output model.Output) (kilowatts uint64) {
	if output.Levels == "" {
		return shares.SumRestoredLoad(before, after, output.Kilowatts)
	}
	var cache shares.Cache
	for _, id := range after.ListMembers() {
		shareBefore := cache.GetSiteKilowatts(before, id, shares.GetEquipmentOutput(before, output))
		shareAfter := cache.GetSiteKilowatts(after, id, shares.GetEquipmentOutput(after, output))
		kilowatts += uint64(shareBefore - min(shareBefore, shareAfter))
	}
	return kilowatts
}
