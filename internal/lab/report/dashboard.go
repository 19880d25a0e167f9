package report

import (
	"fmt"
	"strconv"

	"github.com/mistral-grid/gridpact/internal/api/dashboard"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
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

func (m *meter) listControllers() []dashboard.Controller {
	controllers := make([]dashboard.Controller, len(m.controllers))
	for id := range controllers {
		controllers[id] = dashboard.Controller{
			ID: model.NodeID(id), Zone: strconv.Itoa(m.header.Cluster.Zones[id]), State: m.getControllerState(id), FaultCount: m.controllers[id].faultCount,
		}
	}
	return controllers
}

func (m *meter) newSnapshot(summary *Summary) dashboard.Snapshot {
	return dashboard.Snapshot{
		Title: m.header.Name, ClusterWide: true, Depth: m.header.Cluster.Depth, Slots: []dashboard.Slot{}, Alerts: listViolations(summary),
		Figures: []dashboard.Figure{{Label: "Broken promises", Value: fmt.Sprint(summary.ViolationCount), Alarm: summary.ViolationCount > 0}},
	}
}

// listRecentSlots returns the newest published slots, as they stand now.
func (m *meter) listRecentSlots() []dashboard.Slot {
	slots := []dashboard.Slot{}
	rowCount := max(dashboard.RecentSlotCount-len(m.open), 0)
	for index := max(len(m.rows)-rowCount, 0); index < len(m.rows); index++ {
		slots = append(slots, m.rows[index].GetDashboardSlot())
	}
	for _, slot := range m.open[max(len(m.open)-dashboard.RecentSlotCount, 0):] {
		if result := slot.getResult(); result.Slot <= m.presentSlot-publicationDelay {
			slots = append(slots, result.GetDashboardSlot())
		}
	}
	return slots
}

func (m *meter) getReportSnapshot(summary *Summary, rows []SlotResult) *dashboard.Snapshot {
	snapshot := m.newSnapshot(summary)
	snapshot.Subtitle, snapshot.Controllers = summary.describeRun(), m.finalControllers
	if snapshot.Controllers == nil {
		snapshot.Controllers = m.listControllers()
	}
	for index := range rows {
		snapshot.Slots = append(snapshot.Slots, rows[index].GetDashboardSlot())
	}
	snapshot.Figures = append([]dashboard.Figure{
		{Label: "Within 150 ms", Value: formatFraction(summary.OnTimeFraction), Alarm: summary.OnTimeFraction < 0.999},
		{Label: "Decision, median", Value: summary.DecisionMs.P50.String()},
		{Label: "Decision, p99.9", Value: summary.DecisionMs.P999.String(), Alarm: summary.DecisionMs.P999 > convertDuration(model.DecisionDeadline)},
		{Label: fmt.Sprint("Known to depth ", snapshot.Depth), Value: formatFraction(summary.KnownFraction)},
		{Label: "Applied on time", Value: formatFraction(summary.AppliedFraction)},
		{Label: "Outputs valid", Value: formatFraction(summary.ValidFraction)},
		{Label: "Datagrams per slot", Value: fmt.Sprintf("%.0f", summary.DatagramsPerSlot.Mean)},
	}, snapshot.Figures...)
	return &snapshot
}
