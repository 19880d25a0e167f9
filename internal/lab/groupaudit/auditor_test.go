package groupaudit

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// newRun returns a correct run of the slots 100 to 199, after editLevels has changed the levels of A and B in each.
// A has 50 kW from slot 110, and B takes over in slot 130. A release ends that in slot 151.
func newRun(editLevels func(slot model.Slot, levels *[2]uint32)) *Auditor {
	cluster := model.NewCluster(3, 1, 1)
	cluster.Policy.SheddableKilowatts = []uint32{100, 100, 100}
	cluster.Policy.Groups = []model.Group{{ID: 1, Name: "A", Sites: []model.NodeID{0}}, {ID: 2, Name: "B", Sites: []model.NodeID{1}}}
	newCommand := func(kind model.CommandKind, slot model.Slot, id model.GroupID, kilowatts uint32, start, end model.Slot) *Command {
		request := model.GroupRequest{Groups: model.NewGroupSet(id), Amount: model.Amount{Value: kilowatts}, StartSlot: start, EndSlot: end}
		return &Command{Command: model.Command{Kind: kind, Slot: slot, Group: request}, Outcome: OutcomeConfirmed, ConfirmedSlot: slot + 1}
	}
	auditor := &Auditor{Files: []model.Cluster{cluster}, Commands: []*Command{
		newCommand(model.CommandGroupOrder, 100, 1, 50, 110, 130), newCommand(model.CommandGroupOrder, 101, 2, 60, 130, 0),
		newCommand(model.CommandGroupRelease, 150, 2, 0, 0, 0),
	}}
	for slot := model.Slot(100); slot < 200; slot++ {
		var levels [2]uint32
		if 110 <= slot && slot < 135 {
			levels[0] = 50
		}
		if 130 <= slot && slot < 151 {
			levels[1] = 60
		}
		editLevels(slot, &levels)
		output := model.Output{Levels: model.GroupLevels("").ReplaceLevel(1, levels[0]).ReplaceLevel(2, levels[1])}
		auditor.ObserveApplication(Observation{Slot: slot, Output: output, At: slot.GetStart()}, &auditor.Files[0])
	}
	return auditor
}

func TestEachViolationIsReported(t *testing.T) {
	setLevel := func(editedSlot model.Slot, index int, kilowatts uint32) *Auditor {
		return newRun(func(slot model.Slot, levels *[2]uint32) {
			if slot == editedSlot {
				levels[index] = kilowatts
			}
		})
	}
	editRun := func(edit func(*Auditor)) *Auditor {
		auditor := setLevel(0, 0, 0)
		edit(auditor)
		return auditor
	}
	for _, test := range []struct {
		expected string
		auditor  *Auditor
	}{
		{"<nil>", setLevel(0, 0, 0)},
		{"a confirmed order is lost", setLevel(120, 0, 49)},
		{"the load dips", setLevel(133, 0, 0)},
		{"a level has no order", setLevel(109, 0, 50)},
		{"a level has no order", setLevel(194, 0, 50)},
		{"a level has no order", setLevel(151, 1, 60)},
		{"a level has no order", editRun(func(a *Auditor) { a.Commands[0].Outcome = OutcomeRefused })},
		{"a confirmed order is lost", editRun(func(a *Auditor) { a.Commands[2].Slot = 100 })},
		{"a forbidden command", editRun(func(a *Auditor) { a.Files[0].CommandSites = []model.NodeID{2} })},
		{"different outputs", editRun(func(a *Auditor) { a.ObserveApplication(Observation{Slot: 120, At: time.Hour}, &a.Files[0]) })},
		{"two valid outputs differ", editRun(func(a *Auditor) { a.ObserveValidRead(Observation{Slot: 109, At: model.Slot(110).GetStart() + 1}) })},
	} {
		if _, err := test.auditor.Check(); !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("error=%v, expected %q", err, test.expected)
		}
	}
}
