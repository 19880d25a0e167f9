package launcher

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/dashboard"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

// maxStatusAgeSlots is the age beyond which the flags in a status say nothing about the present.
const maxStatusAgeSlots = 2

var generatedZonePattern = regexp.MustCompile(`^zone-(\d+)$`)

// GetSnapshot implements dashboard.Source. It completes the recorder's snapshot with the controllers' statuses.
func (b *demoBackend) GetSnapshot(context.Context) (dashboard.Snapshot, error) {
	snapshot, reference, presentSlot := b.recorder.GetSnapshot(), b.observer.getReference(), model.GetSlot(timeutil.GetUnixTime())
	snapshot.Title, snapshot.Subtitle = "Local cluster", fmt.Sprintf("%d controller processes on one host, with emulated links", len(b.cluster.controllers))
	snapshot.Output = newDemoOutput(&reference, presentSlot)
	for _, duty := range b.roster.listDuties(presentSlot) {
		if controller := findControllerCell(snapshot.Controllers, int(duty.ID)); !slices.Contains(controller.Roles, duty.Role) {
			controller.Roles = append(controller.Roles, duty.Role)
		}
	}
	b.addNames(snapshot.Controllers)
	b.addReasons(snapshot.Controllers, &reference)
	snapshot.Notices = slices.Concat(b.listServiceNotices(&reference, presentSlot),
		dashboard.ListClusterNotices(&reference, presentSlot), snapshot.Notices)
	liveCount := dashboard.NewLiveCountFigure("Live controllers", snapshot.Controllers, snapshot.Timeline.MaxFaults)
	snapshot.Figures = slices.Concat(dashboard.ListSlotFigures(&snapshot.Timeline), []webpage.Figure{liveCount}, snapshot.Figures)
	// The tables give the age of an unarmed controller's state.
	reference.Armed = reference.Armed && presentSlot-model.Slot(reference.Slot) <= maxStatusAgeSlots
	snapshot.Tables = append([]webpage.Table{
		dashboard.NewHoldTable(&reference), dashboard.NewAbsentSiteTable(&reference), dashboard.NewProblemTable(snapshot.Controllers),
	}, snapshot.Tables...)
	return snapshot, nil
}

// findControllerCell returns a cell that is not shown if controllers lacks id.
func findControllerCell(controllers []dashboard.Controller, id int) *dashboard.Controller {
	if index, found := slices.BinarySearchFunc(controllers, id, func(controller dashboard.Controller, id int) int { return int(controller.ID) - id }); found {
		return &controllers[index]
	}
	return &dashboard.Controller{}
}

func newDemoOutput(reference *client.Status, presentSlot model.Slot) dashboard.Output {
	output := dashboard.NewOutput(reference, presentSlot)
	output.Label = fmt.Sprint("Output of controller ", reference.ID)
	if presentSlot-model.Slot(reference.Slot) > maxStatusAgeSlots {
		output.Label = fmt.Sprint("Last known output of controller ", reference.ID)
		output.Flags = []dashboard.Flag{{Text: "present state unknown", Level: webpage.LevelAlarm}}
	}
	return output
}

// addNames adds the names that a change has given. Generated names only repeat the numbers, which are shorter in ranges.
func (b *demoBackend) addNames(controllers []dashboard.Controller) {
	file := b.clusterFile.Load()
	if file == nil {
		return
	}
	for id, entry := range file.Controllers {
		controller := findControllerCell(controllers, id)
		if entry.Name != fmt.Sprint("controller-", id) {
			controller.Name = entry.Name
		}
		controller.Zone = generatedZonePattern.ReplaceAllString(entry.Zone, "$1")
	}
}

// addReasons adds what a fenced controller reports about itself, and what the reference controller knows about the live ones.
func (b *demoBackend) addReasons(controllers []dashboard.Controller, reference *client.Status) {
	for index := range controllers {
		if controller := &controllers[index]; controller.State == dashboard.StateFenced {
			controller.Detail = cmp.Or(b.observer.getStatus(controller.ID).Reason, controller.Detail)
		}
	}
	for _, id := range reference.Weak {
		if controller := findControllerCell(controllers, id); controller.State == dashboard.StateLive {
			controller.State, controller.Detail = dashboard.StateWeak, "the roster gives it no heavy role"
		}
	}
	for _, problem := range reference.PeerProblems {
		if controller := findControllerCell(controllers, problem.ID); controller.State == dashboard.StateLive || controller.State == dashboard.StateWeak {
			controller.Detail = problem.Reason
		}
	}
}
