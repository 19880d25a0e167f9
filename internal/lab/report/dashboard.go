package report

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/mistral-grid/gridpact/internal/api/dashboard"
	"github.com/mistral-grid/gridpact/internal/lab/check"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

func (m *meter) getControllerState(id int) dashboard.State {
	switch controller := &m.controllers[id]; {
	case !controller.isRunning:
		return dashboard.StateDown
	case controller.faults[history.FaultPause] > 0:
		return dashboard.StatePaused
	case controller.faults.HasAny(history.FaultIsolate, history.FaultPartition):
		return dashboard.StateCutOff
	case m.outputs.outputs[id].LeaseEnd <= m.now:
		return dashboard.StateFenced
	}
	return dashboard.StateLive
}

// describeActiveFaults returns "" for a controller without a fault.
func (m *meter) describeActiveFaults(id int) string {
	var parts []string
	for _, episode := range m.faults.targets[id].active {
		start := webpage.FormatTimeOfDay(episode.start)
		if m.header.SlotCount > 0 {
			start = formatSeconds(episode.start - m.firstSlot.GetStart())
		}
		text := fmt.Sprintf("%s at %s", faultNames[episode.fault], start)
		if episode.duration != model.Never {
			text += ", for " + webpage.FormatDuration(episode.duration)
		}
		parts = append(parts, text)
	}
	return strings.Join(parts, "; ")
}

// listControllers returns the members of the present epoch.
func (m *meter) listControllers() (controllers []dashboard.Controller) {
	epoch := m.epochs.GetEpoch(m.presentSlot)
	for member := range epoch.Members.EachSet() {
		id := int(member)
		controller := dashboard.Controller{
			ID: model.NodeID(id), Zone: strconv.Itoa(epoch.Zones[id]), State: m.getControllerState(id), Detail: m.describeActiveFaults(id),
		}
		if controller.State == dashboard.StateFenced && controller.Detail == "" {
			controller.Detail = "no lease"
		}
		controllers = append(controllers, controller)
	}
	return controllers
}

// listRecentRows returns the newest published slots, as they stand now.
func (m *meter) listRecentRows() []SlotResult {
	rowCount := max(dashboard.RecentSlotCount-len(m.open), 0)
	rows := append([]SlotResult{}, m.rows[max(len(m.rows)-rowCount, 0):]...)
	for _, slot := range m.open[max(len(m.open)-dashboard.RecentSlotCount, 0):] {
		if result := slot.getResult(); result.Slot <= m.presentSlot-publicationDelay {
			rows = append(rows, result)
		}
	}
	return rows
}

// listViolationNotices names each slot by its absolute number, which the client commands accept.
func listViolationNotices(result *check.Result) []webpage.Notice {
	const maxListedCount = 3
	if result.ViolationCount == 0 {
		return nil
	}
	text := webpage.FormatCount(result.ViolationCount, "violation") + "."
	for _, violation := range result.Violations[:min(len(result.Violations), maxListedCount)] {
		text += fmt.Sprintf(" Promise %d, slot %d: %s.", violation.Promise, violation.AbsoluteSlot, violation.Evidence)
	}
	return []webpage.Notice{{Level: webpage.LevelAlarm, Title: "Promise broken.", Text: text}}
}

// GetSnapshot returns what the records say for a live dashboard: the recent slots, the
// misses, the violations, and the controllers' states without their roles. With a violation, the first notice describes it.
func (r *Recorder) GetSnapshot() dashboard.Snapshot {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	result := r.checker.GetResult()
	notices := listViolationNotices(&result)
	if r.isCheckSuspended {
		notices = append(notices, webpage.Notice{
			Level: webpage.LevelWarning, Title: "Promises are no longer checked.", Text: "A change has added controllers that this program does not run. This page leaves them out.",
		})
	}
	return dashboard.Snapshot{Controllers: r.meter.listControllers(), Content: webpage.Content{
		Notices:  append(notices, r.missLog.GetTargetNotice()),
		Timeline: r.meter.newTimeline(r.meter.listRecentRows(), true), Tables: []webpage.Table{r.missLog.GetTable()},
		Figures: []webpage.Figure{{
			Label: "Broken promises", Value: webpage.FormatNumber(result.ViolationCount), Level: webpage.GetLevelIf(result.ViolationCount > 0, webpage.LevelAlarm),
			Note: webpage.FormatCount(result.Coverage.Decisions, "decision") + " checked",
		}},
	}}
}

// publishSlot is the meter's callback.
func (r *Recorder) publishSlot(result SlotResult) {
	r.missLog.AddSlot(result.Slot, new(result.convertToPageSlot(true)))
	if r.options.OnSlot != nil {
		r.options.OnSlot(result)
	}
}
