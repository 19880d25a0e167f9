package allocation

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// SiteChange is how the off load of listed sites has changed since their last complete certificate.
// It separates those changes from the load that the sum has lost with other sites. It is zero in a calm slot.
type SiteChange struct {
	// DropKilowatts is the highest off load since that certificate, less the present one.
	DropKilowatts int64
	// EarlierDropKilowatts is the further load that an older total can have for the site: one from before its absence,
	// or of the last dropMemorySlots. It is stated only while sites are absent.
	EarlierDropKilowatts int64
	// GainKilowatts is the highest off load since that certificate, less the one in the certificate. It is stated only if sites have left since.
	GainKilowatts int64
	// MaxBaseAgeSlots is the highest age of that certificate among the sites with a gain. MinBaseAgeSlots is the lowest
	// one among the sites with a recent drop or another roster, or 0. They show whether sites and acceptor have missed
	// a certificate.
	MaxBaseAgeSlots, MinBaseAgeSlots int64
	// ReturnedCount sites have been absent, and had at most ReturnedKilowatts off.
	ReturnedCount, ReturnedKilowatts int64
}

func (c *SiteChange) addChange(other SiteChange) {
	c.DropKilowatts += other.DropKilowatts
	c.EarlierDropKilowatts += other.EarlierDropKilowatts
	c.GainKilowatts += other.GainKilowatts
	c.MaxBaseAgeSlots = max(c.MaxBaseAgeSlots, other.MaxBaseAgeSlots)
	if c.MinBaseAgeSlots == 0 || other.MinBaseAgeSlots != 0 && other.MinBaseAgeSlots < c.MinBaseAgeSlots {
		c.MinBaseAgeSlots = other.MinBaseAgeSlots
	}
	c.ReturnedCount += other.ReturnedCount
	c.ReturnedKilowatts += other.ReturnedKilowatts
}

const (
	// maxStatementCount bounds ChangeTracker.statements. No certificate of an older one arrives.
	maxStatementCount = 48
	// dropMemorySlots is for how long a site with a drop states the age of its certificate.
	dropMemorySlots = 16
)

// offStatement is the off load with which a site has acknowledged slot.
type offStatement struct {
	slot      model.Slot
	kilowatts int64
	// peakKilowatts is the result of GetPeakKilowatts at that time.
	peakKilowatts int64
}

// ChangeTracker computes the SiteChange of one site.
type ChangeTracker struct {
	site model.NodeID
	// base is the site's part in the newest complete certificate, which lacks baseAbsent. Its slot is 0 before the
	// first.
	base              offStatement
	baseAbsent        model.NodeSet
	isBaseProvisional bool
	// statements holds the newest ones. peakKilowatts is the highest off load since the last certificate that has
	// included the site.
	statements    []offStatement
	peakKilowatts int64
	// rowKilowatts is the same since the last such certificate that the keeper has taken into its rows. It bounds the site's part of a
	// row.
	rowKilowatts int64
	// isPeakUnknown is set after the loss of the site's record, until such a certificate.
	isPeakUnknown bool
	// absentSlot is the newest slot in which the site can have been absent, or 0 after a later such certificate.
	absentSlot model.Slot
}

// NewChangeTracker takes the arguments of NewSite, and whether they can be incomplete.
func NewChangeTracker(site model.NodeID, open []model.OpenFeeder, isStoreLost bool) *ChangeTracker {
	tracker := &ChangeTracker{site: site, isPeakUnknown: isStoreLost}
	for _, stored := range open {
		// The record of an opening can precede the certificate that has counted it.
		if stored.Kind == model.StoredOff || stored.Kind == model.StoredCommanded {
			tracker.peakKilowatts += int64(stored.Kilowatts)
		}
		tracker.isPeakUnknown = tracker.isPeakUnknown || stored.Kind == model.StoredUnknown
	}
	tracker.rowKilowatts = tracker.peakKilowatts
	return tracker
}

// MarkAbsent takes a slot that has not listed the site, or that the site has missed.
func (t *ChangeTracker) MarkAbsent(slot model.Slot) { t.absentSlot = max(t.absentSlot, slot) }

// GetPeakKilowatts bounds the off load that the rows can have for the site.
func (t *ChangeTracker) GetPeakKilowatts(fleet *Fleet) int64 {
	if t.isPeakUnknown {
		return fleet.GetMaxOffKilowatts(model.NodeSet{t.site}, fleet.getFullWindow())
	}
	return t.rowKilowatts
}

// StateChange records offKilowatts as the site's report for decision, whose roster lacks the sites absent.
func (t *ChangeTracker) StateChange(fleet *Fleet, decision Decision, absent model.NodeSet, offKilowatts int64) SiteChange {
	var change SiteChange
	if t.absentSlot != 0 && !t.isPeakUnknown && fleet.HasFeeders(t.site) {
		change.ReturnedCount, change.ReturnedKilowatts = 1, t.rowKilowatts
	}
	t.peakKilowatts, t.rowKilowatts = max(t.peakKilowatts, offKilowatts), max(t.rowKilowatts, offKilowatts)
	t.statements = t.statements[max(len(t.statements)+1-maxStatementCount, 0):]
	t.statements = append(t.statements, offStatement{decision.Slot, offKilowatts, t.GetPeakKilowatts(fleet)})
	peakKilowatts := t.peakKilowatts
	if t.baseAbsent.Contains(t.site) {
		peakKilowatts = t.findPeakSince(t.base.slot)
	} else if t.isPeakUnknown {
		peakKilowatts = max(peakKilowatts, fleet.GetMaxOffKilowatts(model.NodeSet{t.site}, decision.Window))
	}
	change.DropKilowatts = peakKilowatts - offKilowatts
	for _, stated := range t.statements {
		if len(absent) > 0 && decision.hasWindow() && stated.slot >= decision.Slot-dropMemorySlots {
			change.EarlierDropKilowatts = max(change.EarlierDropKilowatts, stated.peakKilowatts-peakKilowatts)
		}
	}
	ageSlots := int64(decision.Slot - t.base.slot)
	if t.base.slot == 0 || ageSlots <= 0 {
		return change
	}
	if peakKilowatts > t.base.kilowatts && !t.baseAbsent.Includes(absent) {
		change.GainKilowatts, change.MaxBaseAgeSlots = peakKilowatts-t.base.kilowatts, ageSlots
	}
	hasEarlierDrop := t.findPeakSince(decision.Slot-dropMemorySlots) > peakKilowatts
	if decision.hasWindow() && (hasEarlierDrop || t.isBaseProvisional || !t.baseAbsent.Equals(absent)) {
		change.MinBaseAgeSlots = ageSlots
	}
	return change
}

// findPeakSince returns the highest off load that the site has stated from slot on.
func (t *ChangeTracker) findPeakSince(slot model.Slot) (kilowatts int64) {
	for _, stated := range t.statements {
		if stated.slot >= slot {
			kilowatts = max(kilowatts, stated.kilowatts)
		}
	}
	return kilowatts
}

// ObserveCertificate takes a complete certificate of slot, which lacks the sites absent.
func (t *ChangeTracker) ObserveCertificate(slot model.Slot, absent model.NodeSet, isProvisional bool) {
	index := slices.IndexFunc(t.statements, func(stated offStatement) bool { return stated.slot == slot })
	switch {
	case slot <= t.base.slot:
	case absent.Contains(t.site):
		t.base, t.baseAbsent, t.isBaseProvisional = offStatement{slot: slot}, absent, isProvisional
	case index >= 0:
		t.base, t.baseAbsent, t.isBaseProvisional = t.statements[index], absent, isProvisional
		t.peakKilowatts, t.isPeakUnknown = t.findPeakSince(slot), false
		if !isProvisional {
			t.ObserveCompletion(slot, absent)
		}
		if t.absentSlot < slot {
			t.absentSlot = 0
		}
	}
}

// ObserveCompletion takes a certificate of ObserveCertificate, once it is no longer provisional.
func (t *ChangeTracker) ObserveCompletion(slot model.Slot, absent model.NodeSet) {
	if slot == t.base.slot && !absent.Contains(t.site) {
		t.rowKilowatts = t.peakKilowatts
	}
}
