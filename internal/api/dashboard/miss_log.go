package dashboard

import (
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

const (
	// targetWindowSlots is the number of newest slots by which the page judges the target: 10 minutes.
	targetWindowSlots = 2400
	maxMissRuns       = 100
)

// MissLog keeps the outcomes of recent slots, and the newest runs of misses. An entry keeps the cause
// with which it was added, so the list does not change when a slot is decided later. The zero value is empty.
type MissLog struct {
	firstSlot, nextSlot model.Slot
	outcomes            []webpage.Outcome
	runs                []webpage.MissRun
}

// AddSlot takes consecutive slots. Any other slot number restarts the log.
func (l *MissLog) AddSlot(number model.Slot, slot *webpage.Slot) {
	if number != l.nextSlot {
		*l = MissLog{firstSlot: number}
	}
	l.nextSlot = number + 1
	l.outcomes = append(l.outcomes[max(len(l.outcomes)+1-targetWindowSlots, 0):], slot.Outcome)
	if slot.Outcome.IsLate() {
		l.insertMiss(number, slot.Cause)
	}
}

// replaceUnknownSlot takes a slot that was added before. It records a miss that was not known then, such as a slot that recovery has since closed.
func (l *MissLog) replaceUnknownSlot(number model.Slot, slot *webpage.Slot) {
	if index := len(l.outcomes) - int(l.nextSlot-number); index >= 0 && l.outcomes[index] == webpage.OutcomeUnknown && slot.Outcome.IsLate() {
		l.outcomes[index] = slot.Outcome
		l.insertMiss(number, slot.Cause)
	}
}

// insertMiss keeps the runs ascending, and merges the slot with adjacent runs of its cause.
func (l *MissLog) insertMiss(number model.Slot, cause webpage.Cause) {
	index := sort.Search(len(l.runs), func(index int) bool { return l.runs[index].FirstSlot > number })
	earlier, later := webpage.AppendMiss(slices.Clip(l.runs[:index]), number, cause), l.runs[index:]
	if len(later) > 0 && later[0].FirstSlot == number+1 && later[0].Cause.Summary == cause.Summary {
		earlier[len(earlier)-1].LastSlot, later = later[0].LastSlot, later[1:]
	}
	if l.runs = slices.Concat(earlier, later); len(l.runs) > maxMissRuns {
		l.runs = l.runs[1:]
		l.firstSlot = l.runs[0].FirstSlot
	}
}

// GetTargetNotice states whether the slots of the window meet the target.
func (l *MissLog) GetTargetNotice() webpage.Notice {
	counts := map[webpage.Outcome]int{}
	for _, outcome := range l.outcomes {
		counts[outcome]++
	}
	onTimeCount, missCount := counts[webpage.OutcomeOnTime], counts[webpage.OutcomeMiss]+counts[webpage.OutcomeLateWithoutProposal]
	slotCount := onTimeCount + missCount
	window := webpage.FormatDuration(time.Duration(len(l.outcomes)) * model.SlotDuration)
	if slotCount == 0 {
		return webpage.Notice{Title: "Target not measured.", Text: fmt.Sprintf("No slot of the last %s had a proposal and a known latency.", window)}
	}
	text := fmt.Sprintf("%s of %s counted slots in the last %s were decided within 150 ms (%s; the target is 99.9%%).", webpage.FormatNumber(onTimeCount),
		webpage.FormatNumber(slotCount), window, webpage.FormatFraction(float64(onTimeCount)/float64(slotCount)))
	if missCount*model.SlotsPerAllowedMiss > slotCount {
		return webpage.Notice{Level: webpage.LevelWarning, Title: "Target not met.", Text: text}
	}
	return webpage.Notice{Level: webpage.LevelGood, Title: "Target met.", Text: text}
}

// GetTable lists the runs of misses, newest first.
func (l *MissLog) GetTable() webpage.Table {
	table := webpage.Table{ID: "misses", Title: "Late slots", Note: "None.", Columns: []string{"First slot", "Time", "Slots", "Cause"}}
	if len(l.runs) > 0 {
		table.Note = "Newest first. gridpact slots --from and --to take these numbers."
	}
	if l.nextSlot != 0 {
		table.Note += fmt.Sprintf(" The list starts at %s.", webpage.FormatTimeOfDay(l.firstSlot.GetStart()))
	}
	for _, run := range slices.Backward(l.runs) {
		table.Rows = append(table.Rows, webpage.Row{Cells: []string{
			fmt.Sprint(run.FirstSlot), strings.Replace(run.FormatInterval(webpage.FormatTimeOfDay, l.nextSlot, "now"), " UTC to ", " to ", 1), run.FormatLength(), run.Cause.String(),
		}})
	}
	return table
}
