package node

import (
	"log/slog"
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

// newLateMoveEpoch takes the results of parseTable for sites 0 and 1, separated by "/". Site 1 is removed if its part ends with "!".
func newLateMoveEpoch(epoch int, tables string) *backend.Configuration {
	content := &config.Config{Epoch: uint32(epoch), Cluster: model.Cluster{Zones: make([]int, 2)}}
	cluster := &content.Cluster
	tables, isRemoved := strings.CutSuffix(tables, "!")
	if isRemoved {
		cluster.Removed = []model.NodeID{1}
	}
	for site, names := range strings.Split(tables, "/") {
		for _, feeder := range parseTable(names) {
			cluster.Policy.Feeders = append(cluster.Policy.Feeders, model.Feeder{Site: model.NodeID(site), Point: feeder.Point})
			content.FeederNames = append(content.FeederNames, feeder.Name)
		}
	}
	return &backend.Configuration{Cluster: *cluster, Content: content, Record: &model.Configuration{Epoch: uint32(epoch)}}
}

// runInheritanceSteps returns the names of the inhibited feeders of site 0, followed by "*" if the whole site is inhibited. epochs has the arguments of
// newLateMoveEpoch from epoch 1 on. A step has one digit for each held epoch, or is "restart", or "off" for the end of each feeder's inhibit.
func runInheritanceSteps(epochs, steps string) (inhibited string) {
	n, tables := Node{logger: slog.New(slog.DiscardHandler)}, strings.Fields(epochs)
	for step := range strings.FieldsSeq(steps) {
		switch step {
		case "restart":
			n.inhibits.comparedConfiguration = nil
		case "off":
			for index := range n.inhibits.Feeders {
				n.inhibits.Feeders[index].IsInhibited = false
			}
		default:
			var held []*backend.Configuration
			for _, digit := range step {
				held = append(held, newLateMoveEpoch(int(digit-'0'), tables[digit-'1']))
			}
			current := *held[len(held)-1]
			current.Epochs = held
			n.configuration.Store(&current)
			n.detectInheritance()
			n.inhibits.adoptTable(n.listOwnFeeders())
		}
	}
	for _, feeder := range n.inhibits.Feeders {
		if feeder.IsInhibited {
			inhibited += feeder.Name
		}
	}
	if n.inhibits.getFeederInhibits().IsSiteInhibited {
		inhibited += "*"
	}
	return inhibited
}

// N845: a table had dropped the rows of the removed site before the move.
func TestFeederThatCanComeFromAnEarlierRemovalIsInhibited(t *testing.T) {
	for name, test := range map[string]struct{ epochs, steps, expected string }{
		"moved":                           {"A/M A/M! A/! AM/!", "1 12 123 1234", "M"},
		"moved and renamed":               {"A/M A/M! A/! AX/!", "1 12 123 1234", "X"},
		"moved to the known point":        {"A/M A/M! A/! M/!", "1 12 123 1234", "M"},
		"rows dropped before the removal": {"A/M A/ AX/!", "1 12 123", "X"},
		"N1103: no own feeders":           {"/M / /! M/!", "1 12 123 1234", "M"},
		"N1103: move in the removal":      {"/M / X/!", "1 12 123", "X"},
		"N1103: after a restart":          {"/M / /! M/!", "1 12 123 restart 1234", "M"},
		"first feeders, rows kept":        {"/M /M! /! M/!", "1 12 123 1234", "*"},
		"own feeders deleted meanwhile":   {"A/M A/M! /! X/!", "1 12 123 1234", "X"},
		"crash before the write":          {"A/M A/M! A/! AX/!", "1 12 123 restart 1234", "X"},
		"all epochs skipped":              {"A/M A/M! A/! AX/! AY/!", "1 15 145 1345 12345", "Y"},
		"move skipped":                    {"A/M A/M! A/! AX/! AX/!", "123 1235", "X"},
		"removal no longer loaded":        {"A/M A/M! A/! AX/!", "3 34", "X"},
		"inhibit ended":                   {"A/M A/M! A/! AX/! AX/!", "123 1235 off 12345 restart 15 restart 12345", ""},
		"second move":                     {"A/MN A/MN! A/! AX/! AXY/!", "123 1234 off 12345", "Y"},
		"first table after the removal":   {"A/M A/M! AX/!", "1 12 123", "*"},
		"whole site, found in a gap":      {"A/M A/M! AX/! AXY/!", "1 13 134 1234", "*"},
		"N1041: rows within the gap":      {"A/ A/M A/M! AM/!", "1 14", "*"},
		"N1041: first rows of both sites": {"/ /M /M! M/!", "1 14", "*"},
		"N1041: gap without a move":       {"A/ AX/M AX/M! AX/!", "1 14 134 1234", ""},
		"renamed and renumbered":          {"A/M A/M! A/! -X/!", "1 12 123 1234", ""},
		"former name restored":            {"M/M X/M X/M! X/! M/!", "1 12 123 1234 12345", ""},
		"added before the removal":        {"A/M AX/M AX/M! AX/!", "1 14 134 1234", ""},
		"removed site had no feeders":     {"A/ A/! AX/!", "1 12 123 restart 23 23", ""},
		"first table of the cluster":      {"/ /! A/!", "2 23", ""},
	} {
		t.Run(name, func(t *testing.T) {
			testutil.RequireEqual(t, "inhibits", runInheritanceSteps(test.epochs, test.steps), test.expected)
		})
	}
}

// Site 0 gets X in epoch 2, and site 1 is removed in epoch 3. Site 0 skips both, and has yet to fetch epoch 2.
func TestKnownIssueUnrelatedFeederInhibitsASiteUntilCatchUp(t *testing.T) {
	const epochs = "A/M AX/M AX/M!"
	testutil.RequireEqual(t, "inhibits without a gap", runInheritanceSteps(epochs, "1 12 123"), "")
	testutil.RequireEqual(t, "inhibits after catch-up", runInheritanceSteps(epochs, "1 13 123"), "")
	testutil.ExpectFailure(t, "N931", "inhibits before catch-up", runInheritanceSteps(epochs, "1 13"), "*", "")
}
