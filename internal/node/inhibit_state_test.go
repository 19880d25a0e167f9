package node

import (
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// parseTable takes one letter as the name of each point, or "-" for none.
func parseTable(names string) (table []backend.Feeder) {
	for point, name := range names {
		if feeder := (backend.Feeder{Name: string(name)}); name != '-' {
			feeder.Point = uint8(point)
			table = append(table, feeder)
		}
	}
	return table
}

func TestOnlyAnOperatorEndsAnInhibit(t *testing.T) {
	// Each case begins with the table AB, and an inhibit of A. A step is a table, or the point of an inhibit that ends.
	for steps, expected := range map[string]string{
		"-B AB": "A", "- AB": "A", "XB": "X", "-BX": "X", "BX": "BX", "BA": "BA", "ABX": "A",
		"-B -BX": "X", "XB 0 AB": "A", "-BX 2 AB": "A", "-BX 2 -BXY": "", "-BX 2 YBX": "Y", "XB 0 YB": "", "B 0 AB": "A",
	} {
		var state inhibitState
		table := parseTable("AB")
		_, err := state.applyChange(table, backend.Inhibit{IsOn: true})
		testutil.RequireNoError(t, err)
		for step := range strings.FieldsSeq(steps) {
			if point := step[0] - '0'; point < 10 {
				_, err = state.applyChange(table, backend.Inhibit{Point: point})
				testutil.RequireNoError(t, err)
			} else {
				table = parseTable(step)
			}
			state.adoptTable(table)
			state.adoptTable(table)
		}
		var inhibited strings.Builder
		for _, feeder := range state.Feeders {
			if feeder.IsInhibited {
				inhibited.WriteString(feeder.Name)
			}
		}
		testutil.RequireEqual(t, "inhibited feeders after "+steps, inhibited.String(), expected)
	}
}

func TestEpochGapInhibitsTheSiteUntilAConfirmation(t *testing.T) {
	state := inhibitState{GapStartEpoch: 1, GapEndEpoch: 3}
	_, err := state.applyChange(nil, backend.Inhibit{IsForSite: true})
	testutil.RequireEqual(t, "error without ConfirmsLoss", err, errInhibitsLost)
	inhibits := state.getFeederInhibits()
	testutil.RequireEqual(t, "IsSiteInhibited with a digest", inhibits.IsSiteInhibited && inhibits.Digest != 0, true)
	_, err = state.applyChange(nil, backend.Inhibit{IsForSite: true, ConfirmsLoss: true})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "state after ConfirmsLoss", state, inhibitState{})
}

// newInheritanceEpoch returns an epoch in which site 1 is removed from epoch 3 on, and site 0 has a second feeder from additionEpoch on.
func newInheritanceEpoch(epoch, additionEpoch uint32) *backend.Configuration {
	content := &config.Config{Cluster: model.Cluster{Zones: make([]int, 2)}, FeederNames: []string{"Own"}}
	cluster := &content.Cluster
	cluster.Policy.Feeders = append(cluster.Policy.Feeders, model.Feeder{})
	if epoch >= additionEpoch {
		cluster.Policy.Feeders, content.FeederNames = append(cluster.Policy.Feeders, model.Feeder{Point: 1}), append(content.FeederNames, "New")
	}
	if epoch >= 3 {
		cluster.Removed = []model.NodeID{1}
	} else {
		cluster.Policy.Feeders, content.FeederNames = append(cluster.Policy.Feeders, model.Feeder{Site: 1}), append(content.FeederNames, "Moved")
	}
	return &backend.Configuration{Cluster: *cluster, Content: content, Record: &model.Configuration{Epoch: epoch}}
}

// N1002: a feeder with a new name counted only after catch-up had filled the gap.
func TestSiteIsInhibitedWhileSkippedEpochsCanHaveMovedAFeeder(t *testing.T) {
	for name, test := range map[string]struct {
		additionEpoch uint32
		heldEpochs    [][]uint32
		expected      []bool
	}{
		"moved in the removal":       {3, [][]uint32{{1}, {1, 4}, {1, 3, 4}, {1, 2, 3, 4}}, []bool{false, true, true, true}},
		"added before the removal":   {2, [][]uint32{{1}, {1, 4}, {1, 3, 4}, {1, 2, 3, 4}}, []bool{false, true, true, false}},
		"start of the gap not held":  {2, [][]uint32{{1}, {4}, {3, 4}}, []bool{false, true, true}},
		"old epochs were not loaded": {2, [][]uint32{{1, 9, 40}}, []bool{false}},
	} {
		var n Node
		for index, heldEpochs := range test.heldEpochs {
			current := newInheritanceEpoch(heldEpochs[len(heldEpochs)-1], test.additionEpoch)
			for _, epoch := range heldEpochs {
				current.Epochs = append(current.Epochs, newInheritanceEpoch(epoch, test.additionEpoch))
			}
			n.configuration.Store(current)
			n.detectInheritance()
			testutil.RequireEqual(t, name, n.inhibits.getFeederInhibits().IsSiteInhibited, test.expected[index])
		}
	}
}
