package scenario

import (
	"cmp"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/strictyaml"
)

const minimalScenario = "controllers: 20\nmax_faults: 3\nslots: 10\n"

func parseScenario(t *testing.T, extraKeys string) *Scenario {
	t.Helper()
	parsed, err := Parse([]byte(minimalScenario+extraKeys), "test.yaml")
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

func TestExampleScenariosSurviveEncoding(t *testing.T) {
	paths, _ := filepath.Glob("../../../scenarios/*.yaml")
	nestedPaths, _ := filepath.Glob("../../../scenarios/*/*.yaml")
	if len(paths) == 0 || len(nestedPaths) == 0 {
		t.Fatal("no example scenario found")
	}
	for _, path := range slices.Concat(paths, nestedPaths) {
		loaded, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		content, err := loaded.Encode()
		if err != nil {
			t.Fatal(err)
		}
		if parsed, err := Parse(content, path); err != nil || !reflect.DeepEqual(parsed, loaded) {
			t.Errorf("%s changed by encoding, error=%v:\n%s", path, err, content)
		}
	}
}

func TestErrorsNameTheField(t *testing.T) {
	const fault = "faults: [{at_slot: 1, "
	for extraKeys, expected := range map[string]string{
		"sloots: 3":                   `line 4: unknown key "sloots"`,
		"slots: 3":                    "line 4: slots is repeated",
		"action_wait_ms: 301":         "action_wait_ms=301, expected 0 to 300",
		"pause_allowance_ms: 0":       "pause_allowance_ms=0, expected 1 to 300",
		"depth: 9":                    "depth=9, expected 1 to 8",
		"depth: 1.5":                  `depth="1.5", expected an integer`,
		"depth:":                      `depth="", expected an integer`,
		"max_excluded: 20":            "max_excluded=20",
		"zones: 21":                   "zones=21",
		"trunk_kbit_s: -1":            "trunk_kbit_s=-1",
		"link: {overhead_bytes: 257}": "link.overhead_bytes=257",
		"policy: {min_hold_s: -1}":    "policy.min_hold_s=-1",
		"link: 5":                     `link="5", expected a mapping`,
		"link: {delay_ms: fast}":      `link.delay_ms="fast", expected a number`,
		"link: {loss_percent: .nan}":  `link.loss_percent=".nan", expected a number`,
		"link: {budget_per_slot: 8}":  "link.budget_per_slot=8",
		"---\nslots: 2":               "more than one YAML document",
		"link: {" + strings.Repeat("a,", 8000) + "}": `unknown key "link.a"`,

		"link_overrides: [{delay_ms: 1}]":                              "link_overrides[0].target is required",
		"link_overrides: [{target: {all: true}, delay: 1}]":            `unknown key "link_overrides[0].delay"`,
		"link_overrides: [{target: {role: relay, count: 1}}]":          "link_overrides[0].target.role=relay",
		"link_overrides: [{target: {every: 4, offset: 4}}]":            "link_overrides[0].target.offset=4",
		"link_overrides: [{target: {every: 0}, declared: true}]":       "link_overrides[0].target.every=0",
		"proposals: {pattern: stages, per_slot: 21}":                   "proposals.per_slot=21",
		"proposals: {pattern: stages, per_slot: 2, stage_count: 2}":    "proposals.mean_hold_slots=0",
		"proposals: {pattern: all, gap_slots: 2}":                      "proposals.active_slots=0",
		fault + "action: link_change, target: {all: true}}]":           "faults[0].link is missing",
		"proposals: {pattern: zipf}":                                   "proposals.per_slot=0",
		"proposals: {pattern: all, min_kw: 5, max_kw: 4}":              "proposals.min_kw=5",
		"proposals: {pattern: file, path: absent.csv}":                 "proposals.path: open absent.csv",
		fault + "action: explode}]":                                    `faults[0].action="explode"`,
		fault + "action: kill}]":                                       "faults[0].target is missing",
		fault + "action: kill, offset_ms: soon}]":                      `faults[0].offset_ms="soon"`,
		fault + "action: kill, target: {ids: [20]}}]":                  "faults[0].target.ids=20",
		fault + "action: kill, target: {zone: 1}}]":                    "faults[0].target.zone=1",
		fault + "action: kill, target: {zone: 0, random: 1}}]":         "faults[0].target: expected exactly one",
		fault + "action: kill, target: {role: relay}}]":                "faults[0].target.count is required",
		fault + "action: kill, target: {all: true}, disk: new}]":       `faults[0].disk="new"`,
		fault + "action: pause, target: {all: true}, disk: old}]":      "faults[0].disk does not apply to action=pause",
		fault + "action: clock_step, target: {all: true}}]":            "faults[0].step_ms is missing",
		fault + "action: coordinator_chain, count: 1, until_slot: 4}]": "faults[0].until_slot=4",
	} {
		if _, err := Parse([]byte(minimalScenario+extraKeys), "test.yaml"); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.70s: error=%v, expected %q", extraKeys, err, expected)
		}
	}
}

func TestRealRunRejectsSimulatorActions(t *testing.T) {
	parsed := parseScenario(t, "faults: [{at_slot: 0, action: kill, target: {all: true}}, {at_slot: 0, action: bit_flip, target: {all: true}}]")
	if err := parsed.ValidateForRealRun(); err == nil || !strings.Contains(err.Error(), "faults[1].action=bit_flip") {
		t.Errorf("error=%v, expected one that names faults[1]", err)
	}
}

func TestLinkOverridesApplyInOrder(t *testing.T) {
	parsed := parseScenario(t, `zones: 4
link: {loss_percent: 0}
link_overrides: [{target: {zone: 1}, delay_ms: 20, loss_percent: 3}, {target: {ids: [5]}, loss_percent: 0}]`)
	profiles := parsed.ListLinkProfiles()
	for id, profile := range profiles {
		expected := model.GetReferenceLink()
		if expected.LossPercent = 0; id/5 == 1 {
			expected.Delay = 20 * time.Millisecond
		}
		if id > 5 && id < 10 {
			expected.LossPercent = 3
		}
		if profile.Link != expected {
			t.Errorf("controller=%d: link=%+v, expected %+v", id, profile.Link, expected)
		}
	}
	if !parsed.HasSlowLinks() || parseScenario(t, "").HasSlowLinks() {
		t.Error("HasSlowLinks, expected true only with the overrides")
	}
}

func TestOnlyDeclaredOverridesAreConfigured(t *testing.T) {
	const declared = "trunk_kbit_s: 9000\nlink_overrides:\n- {target: {every: 10, offset: 3}, declared: true, delay_ms: 30}\n"
	if parsed := parseScenario(t, declared); parsed.HasSlowLinks() || parsed.GetMeasurementDelay() != 0 {
		t.Error("declared overrides count as slow links, or delay the measurement")
	}
	parsed := parseScenario(t, declared+"- {target: {all: true}, overhead_bytes: 56, burst_ms: 20}")
	cluster := parsed.GetCluster()
	for id, profile := range parsed.ListLinkProfiles() {
		expected := model.GetReferenceLink()
		if id == 3 || id == 13 {
			expected.Delay = 30 * time.Millisecond
		}
		if actual := cluster.GetLink(model.NodeID(id)); actual != expected {
			t.Errorf("controller=%d: declared link=%+v, expected %+v", id, actual, expected)
		}
		if expected.OverheadBytes = 56; profile.Link != expected || profile.Burst != 20*time.Millisecond {
			t.Errorf("controller=%d: real link=%+v, expected %+v with bursts", id, profile, expected)
		}
	}
	if !parsed.HasSlowLinks() || parsed.GetMeasurementDelay() != 10*time.Second || cluster.TrunkKbitPerSecond != 9000 {
		t.Errorf("slow links=%t delay=%v trunk=%g, expected true, 10 s and 9000", parsed.HasSlowLinks(), parsed.GetMeasurementDelay(), cluster.TrunkKbitPerSecond)
	}
}

func TestMaxExcludedReplacesTheDefault(t *testing.T) {
	for extraKeys, expected := range map[string]int{"": 6, "max_excluded: 0": 0, "max_excluded: 9": 9} {
		if actual := parseScenario(t, extraKeys).GetCluster().MaxExcluded; actual != expected {
			t.Errorf("%q: max_excluded=%d, expected %d", extraKeys, actual, expected)
		}
	}
}

func TestStagesMoveTogetherToNeighbouringValues(t *testing.T) {
	const slotCount = 8000
	source := parseScenario(t, "proposals: {pattern: stages, per_slot: 5, stage_count: 4, mean_hold_slots: 8, min_kw: 100, max_kw: 400}").NewProposalSource()
	first := source.ListProposals(0, nil)
	previous, moveCount, seen := first[0].Kilowatts, 0, map[uint32]bool{}
	for slot := range slotCount {
		proposals := source.ListProposals(slot, nil)
		current := proposals[0].Kilowatts
		if !slices.EqualFunc(proposals, first, func(a, b model.Proposal) bool { return a.Proposer == b.Proposer && a.Kilowatts == current }) ||
			current != previous && current != previous+100 && current != previous-100 {
			t.Fatalf("slot=%d: proposals=%v, expected the proposers of %v at %d kW or a neighbour", slot, proposals, first, previous)
		}
		if current != previous {
			moveCount++
		}
		previous, seen[current] = current, true
	}
	if len(first) != 5 || len(seen) != 4 || !seen[100] || !seen[400] || moveCount < 900 || moveCount > 1100 || !slices.Equal(source.ListProposals(0, nil), first) {
		t.Errorf("proposers=%d values=%v moves=%d, expected 5, 100 to 400, about 1000, and a repeatable slot 0", len(first), seen, moveCount)
	}
}

func TestGapsHaveNoProposals(t *testing.T) {
	source := parseScenario(t, "proposals: {pattern: single, active_slots: 2, gap_slots: 1}").NewProposalSource()
	for slot, expected := range []int{1, 1, 0, 1, 1, 0} {
		if actual := len(source.ListProposals(slot, nil)); actual != expected {
			t.Errorf("slot=%d: %d proposals, expected %d", slot, actual, expected)
		}
	}
}

func TestProposalPatterns(t *testing.T) {
	for pattern, countRange := range map[string][2]int{"all": {20, 20}, "single": {1, 1}, "standing": {20, 20}, "zipf, per_slot: 8": {1, 8}} {
		parsed := parseScenario(t, "proposals: {min_kw: 10, max_kw: 9000, pattern: "+pattern+"}")
		source := parsed.NewProposalSource()
		countByProposer, winners := make([]int, 20), map[model.Proposal]bool{}
		for slot := range 200 {
			proposals, highest := source.ListProposals(slot, nil), model.Proposal{}
			if len(proposals) < countRange[0] || len(proposals) > countRange[1] || !slices.Equal(proposals, parsed.NewProposalSource().ListProposals(slot, nil)) {
				t.Fatalf("%s slot=%d: proposals=%v, expected a repeatable list with a length in %v", pattern, slot, proposals, countRange)
			}
			for index, proposal := range proposals {
				if proposal.Kilowatts < 10 || proposal.Kilowatts > 9000 || index > 0 && proposals[index-1].Proposer >= proposal.Proposer {
					t.Fatalf("%s slot=%d: proposals=%v, expected ascending proposers and 10 to 9000 kW", pattern, slot, proposals)
				}
				if countByProposer[proposal.Proposer]++; proposal.Exceeds(highest) {
					highest = proposal
				}
			}
			winners[highest] = true
		}
		if (len(winners) == 1) != (pattern == "standing") {
			t.Errorf("%s: %d different winners, expected 1 only for standing", pattern, len(winners))
		}
		if parsed.Proposals.Pattern == PatternZipf && slices.Max(countByProposer) < 5*slices.Min(countByProposer) {
			t.Errorf("zipf: counts=%v, expected a skewed distribution", countByProposer)
		}
	}
}

func TestProposalFile(t *testing.T) {
	directory := t.TempDir()
	loadFile := func(text string) (*Scenario, error) {
		if err := os.WriteFile(filepath.Join(directory, "p.csv"), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return Parse([]byte(minimalScenario+"proposals: {pattern: file, path: p.csv}"), filepath.Join(directory, "test.yaml"))
	}
	loaded, err := loadFile("Proposals\r\nSlot;Controller;Setpoint kW\r\n2;7;1500,00\r\n;;\r\n2;3;0\r\n")
	if err != nil {
		t.Fatal(err)
	}
	expected := []model.Proposal{{Proposer: 3, Present: true}, {Kilowatts: 1500, Proposer: 7, Present: true}}
	if source := loaded.NewProposalSource(); !slices.Equal(source.ListProposals(2, nil), expected) || len(source.ListProposals(1, nil)) != 0 {
		t.Errorf("slot 2=%v, expected %v, and nothing in slot 1", source.ListProposals(2, nil), expected)
	}
	for rows, expected := range map[string]string{
		"0,1,1.500":    `p.csv: line 2: setpoint_kw="1.500"`,
		"0,20,5":       `line 2: controller="20", expected 0 to 19`,
		"0,1,5\n0,1,6": "line 3: slot=0 controller=1 already has a proposal in line 2",
	} {
		if _, err := loadFile("slot,controller,setpoint_kw\n" + rows); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("rows=%q: error=%v, expected %q", rows, err, expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(minimalScenario + "zones: 2\nlink_overrides: [{target: &a {zone: random, count: 2}, delay_ms: 1}]\n" +
		"faults: [{at_slot: 1, offset_ms: random, action: kill, target: *a, duration_ms: 5, disk: old}]\nproposals: {pattern: zipf, per_slot: 3}")
	f.Fuzz(func(t *testing.T, text string) {
		parsed := New(0, 0, 0)
		if strictyaml.Decode([]byte(text), parsed) != nil || parsed.Validate() != nil {
			return
		}
		parsed.NewProposalSource().ListProposals(0, nil)
		if count := len(parsed.ListLinkProfiles()); count != parsed.Controllers {
			t.Fatalf("%d link profiles, expected %d", count, parsed.Controllers)
		}
	})
}

func TestEmergencySitesWriteAtEachChangeAndRepeat(t *testing.T) {
	for trend, expectedOrder := range map[Trend]int{TrendEqual: 0, TrendDistinct: 0, TrendRising: -1, TrendFalling: 1} {
		source := parseScenario(t, "proposals: {pattern: emergency, per_slot: 2, gap_slots: 5, active_slots: 10, stagger_slots: 2, repeat_slots: 8, min_kw: 1, trend: "+string(trend)+"}").NewProposalSource()
		var zeroSlots, eventSlots []int
		values := map[model.NodeID][]uint32{}
		for slot := range 20 {
			for _, proposal := range source.ListProposals(slot, nil) {
				if proposal.Kilowatts == 0 {
					zeroSlots = append(zeroSlots, slot)
				} else {
					eventSlots, values[proposal.Proposer] = append(eventSlots, slot), append(values[proposal.Proposer], proposal.Kilowatts)
				}
			}
		}
		if !slices.Equal(zeroSlots, []int{0, 0, 2, 15, 17}) || !slices.Equal(eventSlots, []int{5, 7, 13, 15}) {
			t.Errorf("trend=%s: 0 kW in slots %v and more in slots %v, expected [0 0 2 15 17] and [5 7 13 15]", trend, zeroSlots, eventSlots)
		}
		for id, written := range values {
			if cmp.Compare(written[0], written[1]) != expectedOrder {
				t.Errorf("trend=%s: controller=%d wrote %v", trend, id, written)
			}
		}
	}
}
