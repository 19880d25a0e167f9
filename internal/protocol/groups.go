package protocol

import (
	"fmt"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// This file has the engine's calls for load groups, besides SubmitCommand.

// ShowsLevelsOf reports whether the controller has applied slot or a later one, or shows the levels of slot already.
func (e *Engine) ShowsLevelsOf(slot model.Slot) bool {
	shown := e.actuation.GetLastOutput()
	output, isKnown := e.decisions.FindOutput(e.decisions.FindDecided(slot))
	return shown.Slot >= slot || isKnown && shown.Slot != 0 && shown.Levels == output.Levels
}

// checkGroupPresence refuses an operator's order for now that at least half of a group's sites would not follow.
func (e *Engine) checkGroupPresence(command *model.Command) error {
	if command.Kind != model.CommandGroupOrder || command.Group.IsForced || command.Group.StartSlot > e.ctx.Slot+1 {
		return nil
	}
	members, _ := e.decisions.GetNewestRoster()
	for id := range command.Group.Groups.ListIDs() {
		group := e.GetConfiguration().Cluster.GetGroup(id)
		if group == nil {
			continue
		}
		absentCount := 0
		for _, site := range members.Unlisted {
			if group.HasSite(site) {
				absentCount++
			}
		}
		if absentCount > 0 && 2*absentCount >= len(group.Sites) {
			return fmt.Errorf("%w: %w: %d of the %d sites of group %s are absent, and would not shed their shares now; "+
				"--force gives the order anyway", model.ErrRefused, model.ErrSitesAbsent, absentCount, len(group.Sites), group.Name)
		}
	}
	return nil
}
