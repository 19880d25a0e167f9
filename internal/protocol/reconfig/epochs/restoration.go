package epochs

import (
	"bytes"
	"errors"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shares"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// errAdditiveOrder exists because the latch does not show how much of an order's load an ended proposal has asked for too.
var errAdditiveOrder = errors.New("under a restoration policy, order_mode: add can restore load when the standing order ends; " +
	"change order_mode while no order stands, and separately from the committee")

var (
	errFeedersInUse = errors.New("the feeder table cannot change while load is shed; " +
		"apply the change once the output is 0 kW, and inhibit a feeder that must not be shed meanwhile")
	errFeedersWithCommittee = errors.New("a change of the committee or max_faults must not also change the feeder table, " +
		"because it cannot be abandoned if load is shed meanwhile")
)

// checkFeederNames is checkRestoration for the names, which are the last field of an attachment. They select no feeder,
// so only the origin checks them.
func checkFeederNames(current, next *model.ConfigurationContent, base consensus.Predecessor) error {
	_, currentNames := current.CutFeederNames()
	_, nextNames := next.CutFeederNames()
	if shares.GetEquipmentKilowatts(&current.Cluster, base.Value.Output.Kilowatts) > 0 && !bytes.Equal(currentNames, nextNames) {
		return errFeedersInUse
	}
	return nil
}

func changesFeeders(current, next *model.Cluster) bool {
	return !slices.Equal(current.Policy.Feeders, next.Policy.Feeders)
}

// isRestorationRestricted includes load that still waits for a release after its policy has been removed.
func isRestorationRestricted(current *model.Cluster, base consensus.Predecessor) bool {
	state := shedding.DecodeState(base.Slot, base.Value)
	return shares.HasRestorationPolicy(current) || state.NeedsCommand()
}

// checkRestoration returns an error if next, as the successor of current after the state base, restores load that the
// restoration policy keeps shed, or changes the feeders that a window selects.
// The output can rise while a change is prepared, so the origin, the certifiers and
// finally the coordinators of the epoch's first slot all check this.
func checkRestoration(current, next *model.Cluster, base consensus.Predecessor) error {
	if shares.GetEquipmentKilowatts(current, base.Value.Output.Kilowatts) > 0 && changesFeeders(current, next) {
		return errFeedersInUse
	}
	if err := checkOrderedGroups(current, next, base); err != nil {
		return err
	}
	if !isRestorationRestricted(current, base) {
		return nil
	}
	state := shedding.DecodeState(base.Slot, base.Value)
	if isOrderMadeAdditive(current, next) && state.GetSummary().Order.Kilowatts > 0 {
		return errAdditiveOrder
	}
	return shares.CheckRestoration(current, next, base.Value.Output.Kilowatts)
}

// checkTermRestoration is checkRestoration for any output. A sealed change of the committee cannot be abandoned.
func checkTermRestoration(current, next *model.Cluster, base consensus.Predecessor) error {
	if changesFeeders(current, next) {
		return errFeedersWithCommittee
	}
	if !current.KeepsGroupsIn(next) {
		return errGroupsWithCommittee
	}
	if isRestorationRestricted(current, base) && isOrderMadeAdditive(current, next) {
		return errAdditiveOrder
	}
	if !isRestorationRestricted(current, base) || !shares.MayRestoreLoad(current, next) {
		return nil
	}
	return errors.New("under a restoration policy, a change of the committee or max_faults must not also lower a share " +
		"or enter shadow mode, because it cannot be abandoned if load is shed meanwhile; " +
		"change sheddable_kw and shadow separately, and add sites with sheddable_kw 0 first")
}

func isOrderMadeAdditive(current, next *model.Cluster) bool {
	return next.Policy.IsOrderAdditive && !current.Policy.IsOrderAdditive
}
