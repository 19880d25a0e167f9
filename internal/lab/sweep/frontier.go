package sweep

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/texttable"
)

const (
	// targetOnTimeFraction is the share of slots that must be decided within the deadline.
	targetOnTimeFraction = 0.999
	// minSlotsForTarget is the shortest run in which the target allows one miss.
	minSlotsForTarget = 1000
)

// Frontier is a scenario at several values of one parameter.
type Frontier struct {
	parameter *Parameter
	// values and Scenarios go from the easiest to the hardest.
	values    []float64
	Scenarios []*scenario.Scenario
}

// NewFrontier validates the scenario at each value. Without values it uses the parameter's defaults.
func NewFrontier(source *scenario.Scenario, parameter *Parameter, values []float64) (*Frontier, error) {
	if len(values) == 0 {
		values = parameter.defaultValues
	}
	frontier := &Frontier{parameter: parameter, values: slices.Compact(slices.Sorted(slices.Values(values)))}
	if parameter.defaultValues[0] > parameter.defaultValues[1] {
		slices.Reverse(frontier.values)
	}
	for _, value := range frontier.values {
		changed := parameter.applyValue(source, value)
		if parameter == parameters["budget"] && float64(*changed.Link.BudgetPerSlot) != value {
			return nil, fmt.Errorf("%s=%g, expected an integer", parameter.Key, value)
		}
		if err := changed.Validate(); err != nil {
			return nil, err
		}
		frontier.Scenarios = append(frontier.Scenarios, changed)
	}
	return frontier, nil
}

// WriteResults writes frontier-KEY.csv and frontier-KEY.svg for the runs of Scenarios, and returns the results as text.
func (f *Frontier) WriteResults(outputDirectory string, runs []Run) (string, error) {
	header := []string{
		f.parameter.Key, "slots", "on_time_fraction", "p50_ms", "p999_ms", "roofline_ms", "applied_fraction", "over_budget_slots", "violations",
		"datagrams", "bytes",
	}
	var rows [][]string
	var notes []string
	for index, run := range runs {
		value, roofline := fmt.Sprintf("%.12g", f.values[index]), formatDecimal(getRoofline(run.Scenario).SequentialMs, 1)
		if run.Err != nil {
			rows = append(rows, []string{value, "0", "", "", "", roofline, "", "", "", "", ""})
			notes = append(notes, fmt.Sprintf("%s=%s did not finish: %.200s", f.parameter.Key, value, run.Err))
			continue
		}
		summary := run.Summary
		rows = append(rows, []string{
			value, fmt.Sprint(summary.Slots), formatDecimal(summary.OnTimeFraction, 5), formatLatency(summary.DecisionMs.P50), formatLatency(summary.DecisionMs.P999),
			roofline, formatDecimal(summary.AppliedFraction, 5), fmt.Sprint(summary.OverBudgetSlots), fmt.Sprint(summary.ViolationCount),
			formatDecimal(summary.DatagramsPerSlot.Mean, 0), formatDecimal(summary.BytesPerSlot.Mean, 0),
		})
	}
	notes = append(notes, f.describeLastValue(runs), f.parameter.describeLimit(f.Scenarios[0], f.parameter))
	if slotCount := f.Scenarios[0].Slots; slotCount < minSlotsForTarget {
		notes = append(notes, fmt.Sprintf("%d slots cannot establish 99.9%%: use --slots %d or more.", slotCount, 10*minSlotsForTarget))
	}
	text := texttable.FormatMarkdown(header, rows) + "\n" + strings.Join(notes, "\n")
	return text, cmp.Or(writeCSV(outputDirectory, "frontier-"+f.parameter.Key+".csv", header, rows), f.writeFigure(outputDirectory, runs))
}

// describeLastValue names the hardest value at which the target holds, as it does at all easier ones.
func (f *Frontier) describeLastValue(runs []Run) string {
	firstFailure := slices.IndexFunc(runs, func(run Run) bool {
		return run.Err != nil || run.Summary.OnTimeFraction < targetOnTimeFraction || run.Summary.ViolationCount > 0
	})
	switch firstFailure {
	case 0:
		return fmt.Sprintf("99.9%% fails already at %s=%.12g.", f.parameter.Key, f.values[0])
	case -1:
		return fmt.Sprintf("99.9%% holds through %s=%.12g, the hardest value tried.", f.parameter.Key, f.values[len(runs)-1])
	default:
		return fmt.Sprintf("99.9%% holds through %s=%.12g, and fails at %.12g.", f.parameter.Key, f.values[firstFailure-1], f.values[firstFailure])
	}
}
