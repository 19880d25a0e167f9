package feeders

import (
	"reflect"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/allocation"
)

// A restart of the whole cluster would lose every copy of a dead site's report, so a witness stores those with open feeders.
// Once those have closed, it stores only that version, which replaces the outdated copy of a witness that was down meanwhile.

// StoredCopies is a witness's state for its next process. It is the zero value without Copies.
type StoredCopies struct {
	Basis  storedBasis  `json:"basis"`
	Copies []storedCopy `json:"copies,omitempty"`
	// IsUpgrade is set for the directory of a release that has stored no copies.
	IsUpgrade bool `json:"-"`
}

// storedBasis describes a decision that has counted the off load of the copies. Any
// release, closing or replacement of that load changes it, and so does the next event.
type storedBasis struct {
	Offset            int    `json:"offset"`
	Count             int    `json:"count"`
	ExpectedKilowatts uint32 `json:"expected_kw"`
}

type storedCopy struct {
	Site                model.NodeID   `json:"site"`
	Witnesses           []model.NodeID `json:"witnesses"`
	Version             uint64         `json:"version"`
	OffKilowatts        int64          `json:"off_kw"`
	UnverifiedKilowatts int64          `json:"unverified_kw"`
	StrandedKilowatts   int64          `json:"stranded_kw"`
	AddedKilowatts      int64          `json:"added_kw"`
	OffPoints           model.PointSet `json:"off_points,omitempty"`
}

// RewindCopies moves the copies that follow rewindSlot. A process that starts once their slots have passed could not recognize them.
// A repeated call changes nothing.
func (s *StoredCopies) RewindCopies(rewindSlot model.Slot) {
	for index := range s.Copies {
		s.Copies[index].rewindToSlot(rewindSlot)
	}
}

// rewindToSlot lowers a version that follows the current slot below those of the site's next reports. The division
// gives the same result at every witness, and keeps the order of the copies of different slots.
func (c *storedCopy) rewindToSlot(slot model.Slot) {
	for model.Slot(c.Version/versionsPerSlot) > max(slot, 0) {
		c.Version = max(c.Version/versionsPerSlot, emptyVersion+1)
	}
}

func (c *storedCopy) getReport() allocation.Report {
	return allocation.Report{OffKilowatts: c.OffKilowatts, UnverifiedKilowatts: c.UnverifiedKilowatts, StrandedKilowatts: c.StrandedKilowatts}
}

func (c *storedCopy) hasOpenFeeders() bool {
	return c.OffKilowatts+c.StrandedKilowatts+c.AddedKilowatts > 0
}

func newStoredBasis(decision allocation.Decision) storedBasis {
	return storedBasis{decision.Offset, decision.Count - decision.RiseCount, decision.ExpectedKilowatts}
}

// RestoreCopies takes the last stored result of GetCopies before the first slot.
func (f *Feeders) RestoreCopies(stored StoredCopies) { f.witness.stored = stored }

// GetCopies returns what to store after step.Effects.HasNewWitnessCopies. It is immutable.
func (f *Feeders) GetCopies() StoredCopies { return f.witness.stored }

// restoreCopies precedes the first assignReplicas. The off load is stranded unless decision has the stored basis.
func (w *witness) restoreCopies(decision allocation.Decision, syncEnd model.Slot) {
	for _, stored := range w.stored.Copies {
		stored.rewindToSlot(decision.Slot)
		r := &replica{site: stored.Site, witnesses: stored.Witnesses, version: stored.Version, offPoints: stored.OffPoints, syncEnd: syncEnd}
		if r.report = stored.getReport(); w.stored.Basis != newStoredBasis(decision) {
			r.report = r.report.ConvertToAbsent(0)
		}
		if r.mergeAdditions(stored.AddedKilowatts); !stored.hasOpenFeeders() {
			r.version, r.closedVersion = emptyVersion, stored.Version
		}
		w.replicas = append(w.replicas, r)
	}
}

// estimateUpgradedCopies strands the feeders of a site in the first window after an upgrade, because they can be open. It waits
// until the site is unlisted, because the first rosters also list one that has failed. The next updateStoredCopies clears IsUpgrade.
func (w *witness) estimateUpgradedCopies(fleet *allocation.Fleet) {
	for _, r := range w.replicas {
		if w.stored.IsUpgrade && r.site != w.ctx.ID {
			nominalKilowatts, _ := fleet.CompareWindows(r.site, allocation.Window{}, w.decision.Window)
			r.upgradeKilowatts = nominalKilowatts * w.decision.GetLoadPercent() / 100
		}
		if r.version <= emptyVersion && !w.members.Lists(r.site) {
			r.mergeAdditions(r.upgradeKilowatts)
		}
	}
}

// updateStoredCopies follows each observeDecision.
func (w *witness) updateStoredCopies() {
	var next StoredCopies
	for _, r := range w.replicas {
		if r.site == w.ctx.ID {
			continue
		}
		if !r.hasOpenFeeders() {
			if slices.ContainsFunc(w.stored.Copies, func(c storedCopy) bool { return c.Site == r.site && c.hasOpenFeeders() }) {
				r.closedVersion = r.version
			}
			if r.closedVersion > emptyVersion {
				next.Copies = append(next.Copies, storedCopy{Site: r.site, Witnesses: r.witnesses, Version: r.closedVersion})
			}
			continue
		}
		message := r.newMessage()
		report := message.Report.ConvertToAbsent(w.decision.OutputKilowatts)
		next.Copies = append(next.Copies, storedCopy{
			Site: r.site, Witnesses: r.witnesses, Version: r.version, OffPoints: message.OffPoints, AddedKilowatts: message.AddedKilowatts,
			OffKilowatts: report.OffKilowatts, UnverifiedKilowatts: report.UnverifiedKilowatts, StrandedKilowatts: report.StrandedKilowatts,
		})
		if report.OffKilowatts > 0 {
			next.Basis = newStoredBasis(w.decision)
		}
	}
	if !reflect.DeepEqual(next, w.stored) {
		w.stored, w.ctx.Effects.HasNewWitnessCopies = next, true
	}
}
