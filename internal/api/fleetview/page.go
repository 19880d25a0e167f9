package fleetview

import (
	"embed"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/dashboard"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

// maxPageRows bounds each table of the page, and so the size of a Snapshot.
const maxPageRows = 250

//go:embed assets
var assets embed.FS

var getPage = sync.OnceValue(func() *webpage.Page { return webpage.New(assets, "commands.js", "groups.js", "main.js") })

// ServePage serves the document at /fleet. It polls /fleet/snapshot for a Snapshot, with the query of /v1/fleet.
func ServePage(response http.ResponseWriter, _ *http.Request) { getPage().ServeDocument(response, nil) }

// Snapshot is the content of the page at one instant.
type Snapshot struct {
	Title     string           `json:"title"`
	Subtitle  string           `json:"subtitle"`
	Notices   []webpage.Notice `json:"notices,omitempty"`
	Figures   []webpage.Figure `json:"figures"`
	Holds     webpage.Table    `json:"holds"`
	Zones     webpage.Table    `json:"zones"`
	Sites     webpage.Table    `json:"sites"`
	Groups    webpage.Table    `json:"groups"`
	ZoneNames []string         `json:"zone_names"`
	// HasFeeders enables the request for /fleet/feeders, whose reply is that of NewPageFeederTables.
	HasFeeders bool `json:"has_feeders"`

	MaxSetpointKilowatts uint32 `json:"max_setpoint_kw"`
	// Slot, OrderKilowatts and GroupStates tell the page whether the result of its last command still stands.
	// Slot is 0 if the controller is not armed.
	Slot           int64        `json:"slot"`
	OrderKilowatts *int64       `json:"order_kw"`
	GroupStates    []GroupState `json:"group_states,omitempty"`
	// OutputNote is part of the confirmation of each command, and OrderNote and ReplacementNote of that of an order.
	OutputNote      string `json:"output_note"`
	OrderNote       string `json:"order_note"`
	ReplacementNote string `json:"replacement_note"`
	// StepNote describes the restoration steps of the policy, or is empty.
	StepNote string `json:"step_note"`
	// CommandProblem says why the viewer cannot order or release here, or is empty. The server sets it.
	CommandProblem string `json:"command_problem"`
}

// GroupState is what the commands of the page need to know about a group.
type GroupState struct {
	Name           string `json:"name"`
	LoadKilowatts  int64  `json:"load_kw"`
	LevelKilowatts int64  `json:"level_kw,omitzero"`
	OrderCount     int    `json:"order_count,omitzero"`
}

// Content holds the replies of the API for one status.
type Content struct {
	Status client.Status
	Fleet  client.Fleet
	// AbsentSites has the sites that are not live, whichever ones Fleet lists.
	AbsentSites []client.FleetSite
	Groups      client.GroupList
}

// NewSnapshot describes content, which has the configuration cluster.
func NewSnapshot(content *Content, cluster *model.Cluster) Snapshot {
	fleet, holds := &content.Fleet, dashboard.NewHoldTableInUnit(&content.Status, formatLoad)
	snapshot := Snapshot{
		Title: "Fleet", Notices: listPageNotices(content), OrderKilowatts: fleet.OrderKilowatts,
		Figures: ListFigures(fleet), HasFeeders: fleet.Feeders != nil,
		Subtitle: fmt.Sprintf("as %s (controller %d) knows it at %s",
			fleet.Controller.Name, fleet.Controller.ID, webpage.FormatTimeOfDay(model.Slot(fleet.Slot).GetStart())),
		Holds: limitRows(holds), Zones: limitRows(NewZoneTable(fleet)), Sites: limitRows(NewSiteTable(fleet)),
		MaxSetpointKilowatts: cluster.MaxSetpointKilowatts,
		OutputNote:           fmt.Sprintf("The output is now %s.", formatMegawatts(fleet.OutputKilowatts)),
		OrderNote:            describeOrderEffect(fleet, &cluster.Policy),
	}
	snapshot.addGroups(&content.Groups)
	if fleet.NotArmedReason == "" {
		snapshot.Slot = content.Status.Output.Slot
	}
	if fleet.OutputKilowatts == nil {
		snapshot.ReplacementNote = "It replaces any present order."
	} else if fleet.OrderKilowatts != nil {
		snapshot.ReplacementNote = fmt.Sprintf("It replaces the order of %s.", formatMegawatts(fleet.OrderKilowatts))
	}
	if policy := &cluster.Policy; policy.RestoreStepKilowatts > 0 {
		snapshot.StepNote = fmt.Sprintf("Load is restored in steps of at most %s, one every %s.",
			formatMegawatts(new(int64(policy.RestoreStepKilowatts))), webpage.FormatDuration(max(policy.RestoreInterval, model.SlotDuration)))
	}
	if fleet.Sites == nil {
		snapshot.Sites.Note = "Select a state or a zone, or enter a name or an ID."
	}
	for _, zone := range fleet.Zones {
		snapshot.ZoneNames = append(snapshot.ZoneNames, zone.Name)
	}
	return snapshot
}

func describeOrderEffect(fleet *client.Fleet, policy *model.Policy) string {
	note := "The higher of the order and the sites' proposals counts."
	if policy.IsOrderAdditive {
		note = "The order adds to the sites' proposals."
	} else if policy.RestoresOnlyOnRelease || fleet.NeedsCommand {
		note += " The load stays off after the order's duration, until a release or a lower order."
	}
	if policy.MinHold > 0 {
		note += fmt.Sprintf(" The minimum hold keeps the load off for at least %s, also after a shorter order, unless you release it.",
			webpage.FormatDuration(policy.MinHold))
	}
	if fleet.GroupKilowatts > 0 {
		note += fmt.Sprintf(" It adds to the %s of the groups.", formatLoad(fleet.GroupKilowatts))
	}
	if fleet.Shadow {
		note += " In shadow mode, no load is shed."
	}
	return note
}

// limitRows puts the most severe rows first, so that neither scrolling nor maxPageRows hides them.
func limitRows(table webpage.Table) webpage.Table {
	levels := []webpage.Level{webpage.LevelWarning, webpage.LevelAlarm}
	slices.SortStableFunc(table.Rows, func(a, b webpage.Row) int {
		return slices.Index(levels, b.Level) - slices.Index(levels, a.Level)
	})
	if len(table.Rows) <= maxPageRows {
		return table
	}
	table.Rows = table.Rows[:maxPageRows]
	table.Note += fmt.Sprintf(" Only %d rows are shown, those with a problem first.", maxPageRows)
	return table
}
