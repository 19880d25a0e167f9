package config

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/csvtable"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestProtectedFeedersAreExempt(t *testing.T) {
	const table = "site,feeder,nominal_kw,priority,Protected\n" +
		"controller-1,Hospital,10,1,Yes\ncontroller-1,Airport,10,,X\ncontroller-1,Mill,10,2,no\ncontroller-1,Quarry,10,3,\n"
	config, err := loadFeederText(t, newLoopbackConfig(t, 7), table)
	testutil.RequireNoError(t, err)
	var priorities []uint8
	for _, feeder := range config.Cluster.Policy.Feeders {
		priorities = append(priorities, feeder.Priority)
	}
	testutil.RequireEqual(t, "priorities", priorities, []uint8{model.PriorityExempt, model.PriorityExempt, 2, 3})
	_, err = loadFeederText(t, newLoopbackConfig(t, 7), table+"controller-2,Clinic,10,1,in winter\n")
	requireErrorText(t, err, `line 6: protected="in winter", expected yes, no or an empty field`)
}

func TestUnknownFeederColumnMustBeIgnoredExplicitly(t *testing.T) {
	path := writeTemporaryFile(t, "site,feeder,nominal_kw,priority,Life support,Notes\ncontroller-1,Mill,10,1,3,new\n")
	_, _, err := LoadFeeders(path, newLoopbackConfig(t, 7), csvtable.Format{})
	requireErrorText(t, err, `the columns ["Life support"] are unknown`)
	format := csvtable.Format{IgnoredColumns: []string{"life support"}}
	_, warnings, err := LoadFeeders(path, newLoopbackConfig(t, 7), format)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "first warning", warnings[0], `ignored the columns ["Notes"]`)
}

func TestFeederColumnWithoutAHeaderIsRefused(t *testing.T) {
	path := writeTemporaryFile(t, ",,,,Protected\nsite,feeder,nominal_kw,priority,\ncontroller-1,Hospital,10,1,yes\n")
	_, _, err := LoadFeeders(path, newLoopbackConfig(t, 7), csvtable.Format{})
	requireErrorText(t, err, `the columns ["column 5"] are unknown`)
	_, _, err = LoadFeeders(path, newLoopbackConfig(t, 7), csvtable.Format{IgnoredColumns: []string{"column 5"}})
	testutil.RequireNoError(t, err)
}
