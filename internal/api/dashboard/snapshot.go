// Package dashboard shows a running cluster in a browser: one controller's view, or that of the local lab cluster.
package dashboard

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

// RecentSlotCount is the number of slots that a Snapshot's timeline should hold.
const RecentSlotCount = 240

// State is the condition of a controller, as far as the source knows it.
type State string

// Controller states. A controller's own view has StateLive for the roster's
// members, StateWeak and StateUnlisted, or StateUnknown while its roster is outdated; the lab knows the others.
const (
	StateLive     State = "live"
	StateWeak     State = "weak"
	StateUnlisted State = "unlisted"
	StateUnknown  State = "unknown"
	StateFenced   State = "fenced"
	StateDown     State = "down"
	StatePaused   State = "paused"
	StateCutOff   State = "cut_off"
)

// Controller is one cell of the grid.
type Controller struct {
	ID model.NodeID `json:"id"`
	// Name is optional. Zone is the zone's name or index.
	Name  string       `json:"name,omitempty"`
	Zone  string       `json:"zone"`
	State State        `json:"state"`
	Roles []model.Role `json:"roles,omitempty"`
	// Detail is the reason for the state, or a problem of a live controller.
	Detail string `json:"detail,omitempty"`
}

// Snapshot is all that the page shows. Every string is displayed as text.
type Snapshot struct {
	webpage.Content
	Output Output `json:"output"`
	// Controllers has every controller, ascending by ID.
	Controllers []Controller `json:"controllers"`
	// IsRosterOutdated is set if the states come from a roster that no recent decision confirms.
	IsRosterOutdated bool `json:"is_roster_outdated"`
}

// Source provides the live state. Each open page calls it every 400 ms.
type Source interface {
	GetSnapshot(ctx context.Context) (Snapshot, error)
}

// NewLiveCountFigure counts the controllers that are live or weak.
func NewLiveCountFigure(label string, controllers []Controller, maxFaults int) webpage.Figure {
	absentCount := 0
	for _, controller := range controllers {
		if controller.State != StateLive && controller.State != StateWeak {
			absentCount++
		}
	}
	return webpage.Figure{
		Label: label, Value: webpage.FormatNumber(len(controllers)-absentCount) + " of " + webpage.FormatNumber(len(controllers)),
		Note: fmt.Sprintf("%d absent, %d tolerated", absentCount, maxFaults), Level: webpage.GetLevelIf(absentCount > maxFaults, webpage.LevelAlarm),
	}
}

// elapsedTimePattern matches a time.Duration in a reason. It differs between controllers that were asked at different times.
var elapsedTimePattern = regexp.MustCompile(`for \d[\d.hm]*s\b`)

// NewProblemTable lists the controllers that are not live or have a problem. Those with the same state and reason share a row.
func NewProblemTable(controllers []Controller) webpage.Table {
	type problem struct {
		state  State
		detail string
	}
	var problems []problem
	controllersByProblem := map[problem][]Controller{}
	for _, controller := range controllers {
		if key := (problem{controller.State, elapsedTimePattern.ReplaceAllString(controller.Detail, "_")}); key != (problem{state: StateLive}) {
			if controllersByProblem[key] == nil {
				problems = append(problems, key)
			}
			controllersByProblem[key] = append(controllersByProblem[key], controller)
		}
	}
	table := webpage.Table{ID: "problems", Title: "Controllers with a problem", Columns: []string{"Controllers", "State", "Reason"}}
	if len(problems) == 0 {
		table.Note = "None."
	}
	for _, key := range problems {
		table.Rows = append(table.Rows, webpage.Row{Cells: []string{
			formatControllers(controllersByProblem[key]), strings.ReplaceAll(string(key.state), "_", " "), controllersByProblem[key][0].Detail,
		}})
	}
	return table
}

// formatControllers names every controller, or gives ranges of IDs if none has a name.
func formatControllers(controllers []Controller) string {
	var ids []model.NodeID
	var labels []string
	for _, controller := range controllers {
		ids, labels = append(ids, controller.ID), append(labels, strings.TrimSpace(fmt.Sprintf("%s (%d)", controller.Name, controller.ID)))
	}
	if slices.ContainsFunc(controllers, func(controller Controller) bool { return controller.Name != "" }) {
		return strings.Join(labels, ", ")
	}
	return webpage.FormatIDs(ids, len(ids))
}
