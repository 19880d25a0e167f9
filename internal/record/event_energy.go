package record

import (
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// SiteEnergy integrates a site's share over the slots of an event, from the site's own record.
// The energies are nil if the record shows no share in any slot.
// Under a feeder table, ShedMegawattHours and OffSlots are those of SiteFeeders.
type SiteEnergy struct {
	// ShedMegawattHours covers the slots in which the controller showed an output to its equipment, valid or not.
	// OffSlots counts those with a share above 0, or with an output above 0 if there are no sheddable loads.
	ShedMegawattHours *float64 `json:"shed_mwh"`
	OffSlots          int64    `json:"off_slots"`
	// KeptMegawattHours and KeptOffSlots cover the slots in which the controller did not run.
	// They assume that the equipment kept its last share.
	KeptMegawattHours *float64 `json:"kept_mwh"`
	KeptOffSlots      int64    `json:"kept_off_slots"`
}

// energySums holds the exact terms of a SiteEnergy.
type energySums struct {
	hasShare bool
	// feeders is nil without a feeder table.
	feeders     *SiteFeeders
	shown, kept struct{ kilowattSlots, offSlots int64 }
}

func (e *Event) addEnergy(site *SiteResult, slot *client.Slot) {
	output := findVerifiedOutput(slot)
	if output == nil || output.AreLevelsUnknown {
		return
	}
	followed, sums := getFollowedOutput(output), &site.energy.kept
	if followed.appliedSlot == 0 || len(e.epochs.getCluster(followed.appliedSlot).Policy.Feeders) > 0 {
		return
	}
	if output.State == client.RunStateRunning {
		sums = &site.energy.shown
	}
	table := e.shares.GetTable(e.epochs.getCluster(followed.appliedSlot))
	kilowatts := e.getSiteKilowatts(site.ID, followed)
	if kilowatts > 0 {
		sums.offSlots++
	}
	if table.GetTotalLoad() > 0 {
		site.energy.hasShare = true
		sums.kilowattSlots += kilowatts
	}
}

func (s *energySums) convertToEnergy() SiteEnergy {
	const kilowattSlotsPerMegawattHour = float64(1000 * time.Hour / model.SlotDuration)
	energy := SiteEnergy{OffSlots: s.shown.offSlots, KeptOffSlots: s.kept.offSlots}
	if s.hasShare {
		energy.ShedMegawattHours = new(float64(s.shown.kilowattSlots) / kilowattSlotsPerMegawattHour)
		energy.KeptMegawattHours = new(float64(s.kept.kilowattSlots) / kilowattSlotsPerMegawattHour)
	}
	if s.feeders != nil {
		energy.OffSlots += int64(s.feeders.OffTime.Round(model.SlotDuration) / model.SlotDuration)
		energy.ShedMegawattHours = new(float64(s.shown.kilowattSlots)/kilowattSlotsPerMegawattHour + s.feeders.ShedMegawattHours)
	}
	return energy
}
