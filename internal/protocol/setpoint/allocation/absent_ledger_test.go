package allocation

import (
	"math/rand/v2"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const ledgerSiteCount, ledgerFeederCount = 8, 3

// ledgerSite is a site whose breakers have loads of 20 to 150% of nominal.
type ledgerSite struct {
	changes *ChangeTracker
	isOpen  [ledgerFeederCount]bool
	loads   [ledgerFeederCount]int64
	// isUnreported is set from a crew's closing until a sum that is not provisional has it. No row can know that.
	isUnreported [ledgerFeederCount]bool
	// isReturning is set until such a sum includes the site. It closes no breaker before.
	isReturning bool
	// failedSlot is 0 while the site runs. It is still listed in that slot, and applies it.
	failedSlot model.Slot
}

// ledgerRun drives one AbsentLedger through a random history of one order.
type ledgerRun struct {
	random   *rand.Rand
	fleet    *Fleet
	ledger   AbsentLedger
	sites    [ledgerSiteCount]ledgerSite
	decision Decision
	// These are the probabilities of a move of the window, of a lost certificate, and of a crew's closing.
	movePercent, lossPercent, crewPercent int
	// gapPercent is the probability that the ledger must load the stored rows, which lag behind by up to 3 slots.
	gapPercent int
	stored     []model.AbsentRow
	// editSum weakens the rules.
	editSum func(*Report)
}

func newLedgerRun(seed uint64) *ledgerRun {
	r := &ledgerRun{random: rand.New(rand.NewPCG(seed, 0)), editSum: func(*Report) {}}
	var table model.FeederTable
	for id := range r.sites {
		r.sites[id].changes = NewChangeTracker(model.NodeID(id), nil, false)
		for point := range ledgerFeederCount {
			nominal := 1000 + r.random.Int64N(9000)
			table = append(table, model.Feeder{
				Site: model.NodeID(id), Point: uint8(point), Priority: 1, NominalKilowatts: uint32(nominal),
			})
			r.sites[id].loads[point] = nominal * (20 + r.random.Int64N(131)) / 100
		}
	}
	r.fleet = &Fleet{MeritOrder: NewMeritOrder(table), fullTable: table}
	r.decision = Decision{Slot: 100, State: State{Window: Window{Count: len(table) / 2}, StartSlot: 100}}
	return r
}

func (r *ledgerRun) draw(percent int) bool { return r.random.IntN(100) < percent }

// applyWindow moves the breakers of a listed site, and returns its off load.
func (r *ledgerRun) applyWindow(id int) (offKilowatts int64) {
	site := &r.sites[id]
	for point := range site.isOpen {
		isSelected := r.fleet.ContainsFeeder(r.decision.Window, id*ledgerFeederCount+point)
		site.isOpen[point] = site.isOpen[point] && (isSelected || site.isReturning) || isSelected && r.draw(70)
		if site.isOpen[point] && r.draw(r.crewPercent) {
			site.isOpen[point], site.isUnreported[point] = false, true
		}
		if site.isOpen[point] && isSelected {
			offKilowatts += site.loads[point]
		}
	}
	return offKilowatts
}

// runSlot returns the load that the keeper counts for the absent sites and their true one, or false without that sum.
func (r *ledgerRun) runSlot(failurePercent int) (counted AbsentLoad, trueKilowatts int64, hasSum bool) {
	r.decision.Slot++
	if r.draw(r.movePercent) {
		r.decision.Window = Window{r.decision.Offset + r.random.IntN(3), 4 + r.random.IntN(16)}
	}
	var absent model.NodeSet
	for id := range r.sites {
		site := &r.sites[id]
		if site.failedSlot != 0 && r.draw(5) {
			site.failedSlot, site.isReturning = 0, true
		} else if site.failedSlot != 0 {
			absent = append(absent, model.NodeID(id))
			site.changes.MarkAbsent(r.decision.Slot)
		} else if r.draw(failurePercent) {
			site.failedSlot = r.decision.Slot
		}
	}
	if rows, isCurrent := r.ledger.ListRows(); isCurrent && r.decision.Slot%3 == 0 {
		r.stored = rows
	}
	r.ledger.isCurrent = r.ledger.isCurrent && !r.draw(r.gapPercent)
	r.ledger.ObserveDecision(r.decision, absent)
	sum, isComplete := r.ledger.StateLoad(r.fleet, r.decision, absent), true
	for id := range r.sites {
		site := &r.sites[id]
		if absent.Contains(model.NodeID(id)) {
			for point, isOpen := range site.isOpen {
				if isOpen || site.isUnreported[point] {
					trueKilowatts += site.loads[point]
				}
			}
			continue
		}
		offKilowatts := r.applyWindow(id)
		change := site.changes.StateChange(r.fleet, r.decision, absent, offKilowatts)
		sum.AddReport(Report{OffKilowatts: offKilowatts, Change: change})
		isComplete = isComplete && site.failedSlot == 0
	}
	if isComplete {
		r.passCertificate(absent, sum)
	}
	return sum.Absent, trueKilowatts, isComplete && !sum.IsProvisional
}

func (r *ledgerRun) passCertificate(absent model.NodeSet, sum Report) {
	r.editSum(&sum)
	if !r.draw(r.lossPercent) {
		r.ledger.ObserveCertificate(LedgerInput{r.fleet, r.decision, absent, sum, &StoredRows{Rows: r.stored}})
	}
	for id := range r.sites {
		site := &r.sites[id]
		if site.failedSlot == 0 && !sum.IsProvisional {
			site.isReturning, site.isUnreported = false, [ledgerFeederCount]bool{}
		}
		// An absent site can run, and get certificates.
		if (site.failedSlot == 0 || id%2 == 0) && !r.draw(r.lossPercent) {
			site.changes.ObserveCertificate(r.decision.Slot, absent, sum.IsProvisional)
		}
	}
}

// countOverestimates returns in how many of 300 histories the keeper counts more than is off,
// and the percentage of the absent sites' load that it counts in all of them.
func countOverestimates(configure func(*ledgerRun)) (runCount int, countedPercent int64) {
	var countedSum, trueSum int64
	for seed := range uint64(300) {
		r, isOverestimated := newLedgerRun(seed), false
		configure(r)
		for slot := range 200 {
			counted, trueKilowatts, hasSum := r.runSlot(min(slot/10, 1) * 3)
			if hasSum {
				isOverestimated = isOverestimated || counted.OffKilowatts > trueKilowatts
				countedSum, trueSum = countedSum+counted.OffKilowatts, trueSum+trueKilowatts
			}
		}
		if isOverestimated {
			runCount++
		}
	}
	return runCount, 100 * countedSum / trueSum
}

func TestRowsNeverExceedTheTrueOffLoad(t *testing.T) {
	for name, test := range map[string]struct {
		configure         func(*ledgerRun)
		minCountedPercent int64
	}{
		"constant window":   {func(*ledgerRun) {}, 100},
		"crews":             {func(r *ledgerRun) { r.crewPercent = 3 }, 90},
		"moving window":     {func(r *ledgerRun) { r.movePercent = 20 }, 70},
		"lagging register":  {func(r *ledgerRun) { r.gapPercent = 10 }, 100},
		"all faults":        {func(r *ledgerRun) { r.movePercent, r.lossPercent, r.gapPercent = 20, 10, 10 }, 50},
		"lost certificates": {func(r *ledgerRun) { r.movePercent, r.lossPercent = 20, 10 }, 60},
	} {
		runCount, countedPercent := countOverestimates(test.configure)
		t.Logf("%s: counted_percent=%d", name, countedPercent)
		if runCount > 0 || countedPercent < test.minCountedPercent {
			t.Errorf("%s: run_count=%d and counted_percent=%d, expected 0 and at least %d",
				name, runCount, countedPercent, test.minCountedPercent)
		}
	}
}

func TestRowsExceedTheTrueOffLoadWithoutTheSitesStatements(t *testing.T) {
	for name, editSum := range map[string]func(*Report){
		"drop":          func(sum *Report) { sum.Change.DropKilowatts = 0 },
		"earlier drop":  func(sum *Report) { sum.Change.EarlierDropKilowatts = 0 },
		"returned load": func(sum *Report) { sum.Change.ReturnedKilowatts = 0 },
		"lowest age":    func(sum *Report) { sum.Change.MinBaseAgeSlots = 1000 },
		"highest age":   func(sum *Report) { sum.Change.MaxBaseAgeSlots = 0 },
	} {
		runCount, _ := countOverestimates(func(r *ledgerRun) {
			r.movePercent, r.lossPercent, r.editSum = 20, 10, editSum
		})
		t.Logf("%s: run_count=%d", name, runCount)
		if runCount == 0 {
			t.Errorf("without the %s, no history counts too much load", name)
		}
	}
}
