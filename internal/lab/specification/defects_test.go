package specification_test

import (
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// defect is injected through the inputs of the real code, never by a switch in it.
type defect string

const (
	restartTrustsOldDecision defect = "a restarted site trusts a decision from before its start"
	sourcesShareOneName      defect = "two sources share one name"
	replyPrecedesDecision    defect = "a write is confirmed at once"
	absentSiteIsCounted      defect = "an absent site counts as stating no hold"
	censusPassesForNewer     defect = "a census passes for one of the previous slot"
	censusIsIgnored          defect = "no census is applied"
	outageIsIgnored          defect = "the policy runs without marks"
	nothingIsWithheld        defect = "sites apply every suspended state"
	siteRewritesEndedHold    defect = "a site writes its hold again after a release"
	absentReleaseEndsAll     defect = "release --absent ends all holds"
	absentReleaseEndsNothing defect = "release --absent ends no hold"
	orderActsAsRelease       defect = "an order of 0 kW acts as a release"
	oneSiteConfirms          defect = "confirmation_count is ignored"
	minHoldIsShort           defect = "the minimum hold is one slot too short"
	minHoldIsLong            defect = "the minimum hold is one slot too long"
	stepIsLarge              defect = "a step is 1 kW too large"
	stepIntervalIsShort      defect = "the step interval is one slot too short"
	commandIsNotAwaited      defect = "restore_only_on_release is ignored"
	orderIsNotAdded          defect = "order_mode is ignored"
	timeoutIsShort           defect = "absent_hold_timeout_ms lasts one slot"
	timeoutIsIgnored         defect = "absent_hold_timeout_ms is ignored"
)

func (d defect) editCluster(cluster *model.Cluster) *model.Cluster {
	if d == "" {
		return cluster
	}
	edited := *cluster
	switch policy := &edited.Policy; d {
	case oneSiteConfirms:
		policy.ConfirmationCount = 1
	case minHoldIsShort:
		policy.MinHold -= model.SlotDuration
	case minHoldIsLong:
		policy.MinHold += model.SlotDuration
	case stepIsLarge:
		policy.RestoreStepKilowatts++
	case stepIntervalIsShort:
		policy.RestoreInterval -= model.SlotDuration
	case commandIsNotAwaited:
		policy.RestoresOnlyOnRelease = false
	case orderIsNotAdded:
		policy.IsOrderAdditive = false
	case timeoutIsShort:
		policy.AbsentHoldTimeout = model.SlotDuration
	case timeoutIsIgnored:
		policy.AbsentHoldTimeout = 0
	default:
	}
	return &edited
}

func (d defect) editEvidence(evidence *shedding.Evidence, slot model.Slot) {
	switch d {
	case absentSiteIsCounted:
		evidence.Excluded = nil
	case censusPassesForNewer:
		evidence.Anchor = slot - 1
	case censusIsIgnored:
		evidence.Census = shedding.Census{}
	case outageIsIgnored:
		evidence.MarkedSlot = slot - 1
	default:
	}
}

func (d defect) editCommand(command model.Command) model.Command {
	switch isAbsent := command.Kind == model.CommandReleaseAbsent; {
	case d == absentReleaseEndsAll && isAbsent, d == orderActsAsRelease && command.Kilowatts == 0:
		command.Kind = model.CommandRelease
	case d == absentReleaseEndsNothing && isAbsent:
		command.Kind = model.CommandOrder
	}
	return command
}

func (d defect) editRegistry(site *lockstepSite, slot model.Slot) {
	if d == siteRewritesEndedHold && site.registry.GetObserved().GetReleaseSlot() == slot {
		source := model.Source{Interface: model.InterfaceHTTP}
		_ = site.registry.SetProposal(model.ProposalRequest{Source: source, Kilowatts: site.proposal.Kilowatts, SlotCount: daySlots}, slot+1, slot+1)
	}
}

func TestSearchFindsEachDefect(t *testing.T) {
	const tooLittle, tooMuch = "too little", "too much"
	for injected, test := range map[defect]struct{ spaceName, expectedPrefix string }{
		restartTrustsOldDecision: {"sources", tooLittle},
		sourcesShareOneName:      {"sources", tooLittle},
		replyPrecedesDecision:    {"losses", tooLittle},
		absentSiteIsCounted:      {"commands", tooLittle},
		censusPassesForNewer:     {"losses", tooLittle},
		censusIsIgnored:          {"losses", tooMuch},
		outageIsIgnored:          {"manual", tooMuch},
		nothingIsWithheld:        {"outages", tooMuch},
		siteRewritesEndedHold:    {"commands", tooMuch},
		absentReleaseEndsAll:     {"commands", tooLittle},
		absentReleaseEndsNothing: {"commands", tooMuch},
		orderActsAsRelease:       {"manual", tooLittle},
		oneSiteConfirms:          {"count_3", tooMuch},
		minHoldIsShort:           {"timers", tooLittle},
		minHoldIsLong:            {"timers", tooMuch},
		stepIsLarge:              {"timers", tooLittle},
		stepIntervalIsShort:      {"timers", tooLittle},
		commandIsNotAwaited:      {"manual", tooLittle},
		orderIsNotAdded:          {"additive", tooLittle},
		timeoutIsShort:           {"timeout", tooLittle},
		timeoutIsIgnored:         {"timeout", tooMuch},
	} {
		t.Run(string(injected), func(t *testing.T) {
			t.Parallel()
			searched := listSearchSpaces()[test.spaceName]
			for length := range 4 {
				for _, given := range usualConditions {
					if _, violation := searched.searchRuns(length, given, injected, nil); strings.HasPrefix(violation, test.expectedPrefix) {
						return
					}
				}
			}
			t.Errorf("no run has a violation that starts with %q, expected one", test.expectedPrefix)
		})
	}
}
