package scenario

import (
	"cmp"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// FeederChange edits the feeder table and its settings. The feeders and their new sites are drawn from the seed.
type FeederChange struct {
	AddedCount   int `yaml:"add,omitempty"`
	RemovedCount int `yaml:"remove,omitempty"`
	// MovedCount feeders keep their IDs at other sites. Those of removed sites move first.
	MovedCount int `yaml:"move,omitempty"`
	// RenamedCount feeders keep their IDs at new points of their sites.
	RenamedCount     int      `yaml:"rename,omitempty"`
	RotationPeriodMs *float64 `yaml:"rotation_period_ms,omitempty"`
	BreakerTimeoutMs *float64 `yaml:"breaker_timeout_ms,omitempty"`
}

func (c *FeederChange) validate() error {
	return cmp.Or(
		checkRange("add", c.AddedCount, 0, model.MaxFeeders),
		checkRange("remove", c.RemovedCount, 0, model.MaxFeeders),
		checkRange("move", c.MovedCount, 0, model.MaxFeeders),
		checkRange("rename", c.RenamedCount, 0, model.MaxFeeders),
		checkOptionalRange("rotation_period_ms", c.RotationPeriodMs, 0, maxFaultMilliseconds),
		checkOptionalRange("breaker_timeout_ms", c.BreakerTimeoutMs, 0, maxFaultMilliseconds),
	)
}

// EditsRows reports whether c changes the table. It accepts a nil receiver.
func (c *FeederChange) EditsRows() bool {
	return c != nil && c.AddedCount+c.RemovedCount+c.MovedCount+c.RenamedCount > 0
}

// HasExactEquipment reports whether a history determines what each running controller knows of its equipment.
func (s *Scenario) HasExactEquipment() bool {
	editsRows := func(change Change) bool { return change.Feeders.EditsRows() }
	closesLocally := func(fault Fault) bool { return fault.Action == ActionLocalClose }
	return s.Feeders == nil ||
		s.Feeders.IsExact() && !slices.ContainsFunc(s.Changes, editsRows) &&
			!slices.ContainsFunc(s.Faults, closesLocally)
}

// editFeeders keeps the rows of removed sites until the next edit of the table, as "config apply" does.
func (e *fileEditor) editFeeders(base *model.Cluster, change *Change) {
	policy, edit := &e.cluster.Policy, cmp.Or(change.Feeders, &FeederChange{})
	policy.Feeders = base.Policy.Feeders
	policy.RotationPeriod, policy.BreakerTimeout = base.Policy.RotationPeriod, base.Policy.BreakerTimeout
	if edit.RotationPeriodMs != nil {
		policy.RotationPeriod = ConvertMilliseconds(*edit.RotationPeriodMs)
	}
	if edit.BreakerTimeoutMs != nil {
		policy.BreakerTimeout = ConvertMilliseconds(*edit.BreakerTimeoutMs)
	}
	if !edit.EditsRows() && !change.ShufflesPriorities {
		return
	}
	table := slices.Clone(base.Policy.Feeders)
	e.usedFeeders = slices.Concat(e.usedFeeders, table)
	// An earlier change can have removed every row.
	if edit.EditsRows() && len(table) > 0 {
		table = e.editRows(table, edit)
	}
	table = slices.DeleteFunc(table, e.isAtRemovedSite)
	if change.ShufflesPriorities {
		e.random.Shuffle(len(table), func(a, b int) {
			table[a].Priority, table[b].Priority = table[b].Priority, table[a].Priority
		})
	}
	policy.Feeders = table
}

func (e *fileEditor) isAtRemovedSite(feeder model.Feeder) bool {
	return !e.cluster.IsMember(feeder.Site)
}

// editRows edits each row at most once, so it makes fewer edits if too few remain. A new feeder resembles an existing
// one.
func (e *fileEditor) editRows(table model.FeederTable, edit *FeederChange) model.FeederTable {
	e.random.Shuffle(len(table), func(a, b int) { table[a], table[b] = table[b], table[a] })
	table = slices.Concat(
		slices.DeleteFunc(slices.Clone(table), func(feeder model.Feeder) bool { return !e.isAtRemovedSite(feeder) }),
		slices.DeleteFunc(slices.Clone(table), e.isAtRemovedSite))
	members := e.cluster.ListMembers()
	var edited model.FeederTable
	for index := range edit.AddedCount {
		added := table[index%len(table)]
		added.CustomID = 0
		edited = append(edited, e.assignPoint(added, members[e.random.IntN(len(members))]))
	}
	for index, feeder := range table {
		id, site := feeder.GetID(), feeder.Site
		switch {
		case index < edit.MovedCount:
			others := slices.DeleteFunc(slices.Clone(members), func(member model.NodeID) bool { return member == site })
			feeder = e.assignPoint(feeder, others[e.random.IntN(len(others))])
		case index < edit.MovedCount+edit.RenamedCount:
			feeder = e.assignPoint(feeder, site)
		case index < edit.MovedCount+edit.RenamedCount+edit.RemovedCount:
			continue
		}
		feeder.SetID(id)
		edited = append(edited, feeder)
	}
	slices.SortFunc(edited, model.CompareFeeders)
	return edited
}

// assignPoint returns feeder with a point of site that no table has used.
func (e *fileEditor) assignPoint(feeder model.Feeder, site model.NodeID) model.Feeder {
	feeder.Site, feeder.Point = site, 0
	for _, used := range e.usedFeeders {
		if used.Site == site {
			feeder.Point = max(feeder.Point, used.Point+1)
		}
	}
	e.usedFeeders = append(e.usedFeeders, feeder)
	return feeder
}
