package dashboard

import (
	"fmt"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

// maxDecisionAgeSlots is the age of the newest decision beyond which the page reports an outage.
const maxDecisionAgeSlots = 4

func lacksRecentDecision(status *client.Status, presentSlot model.Slot) bool {
	return presentSlot-model.Slot(status.NewestDecidedSlot) > maxDecisionAgeSlots
}

// ListClusterNotices returns what status says about the whole cluster, most severe first.
func ListClusterNotices(status *client.Status, presentSlot model.Slot) []webpage.Notice {
	var notices []webpage.Notice
	addNotice := func(level webpage.Level, title, format string, arguments ...any) {
		notices = append(notices, webpage.Notice{Level: level, Title: title, Text: fmt.Sprintf(format, arguments...)})
	}
	if count := status.Counters.ConflictingDecisions; count > 0 {
		addNotice(webpage.LevelAlarm, "Conflicting decisions.", "Controller %d has seen %d since its start. Its log names the slots and peers.", status.ID, count)
	}
	switch newest := model.Slot(status.NewestDecidedSlot); {
	case newest == 0:
		addNotice(webpage.LevelAlarm, "No new decisions.", "No decision is known yet.")
	case lacksRecentDecision(status, presentSlot):
		addNotice(webpage.LevelAlarm, "No new decisions.", "The newest known decision is that of slot %d, %s ago. The output stays as it is.",
			newest, formatAge(newest.GetStart(), presentSlot))
	}
	currentCount := len(notices)
	notices = append(notices, ListBalanceNotices(&status.Balance)...)
	if load := status.CountedOutLoadKilowatts; load != nil && len(status.CountedOut) > 0 {
		addNotice(webpage.LevelWarning, "Counted out.", "%s with %s of sheddable load may not follow the output.",
			webpage.FormatCount(len(status.CountedOut), "controller"), formatKilowatts(*load))
	}
	if len(status.Bounds) > 0 {
		addNotice(webpage.LevelWarning, "Load cannot be restored.", "The holds of %s are unknown. gridpact release --absent ends them.",
			webpage.FormatCount(len(status.Bounds), "absent or restarted site"))
	}
	if len(status.Blocked) > 0 {
		addNotice(webpage.LevelWarning, "Blocked.", "The proposals of %s are ignored.", formatSites(status.Blocked))
	}
	for index := currentCount; index < len(notices); index++ {
		notices[index].Text = describeStateAge(status) + notices[index].Text
	}
	return notices
}

// listControllerNotices returns the problems of the controller that gave status.
func listControllerNotices(status *client.Status) []webpage.Notice {
	var notices []webpage.Notice
	switch {
	case !status.Live:
		notices = append(notices, webpage.Notice{Level: webpage.LevelAlarm, Title: "This controller is fenced.", Text: status.Reason})
	case !status.Armed:
		notices = append(notices, webpage.Notice{Level: webpage.LevelAlarm, Title: "This controller is not armed.", Text: status.Reason})
	}
	if request := status.UnservedRequest; request != nil {
		notices = append(notices, webpage.Notice{Level: webpage.LevelAlarm, Title: "This site's request is not being served.", Text: fmt.Sprintf(
			"It has asked for at least %s since %s.", formatKilowatts(request.Kilowatts), webpage.FormatTimeOfDay(model.Slot(request.SinceSlot).GetStart()))})
	}
	if status.VotingProblem != "" {
		notices = append(notices, webpage.Notice{Level: webpage.LevelWarning, Title: "This controller does not vote.", Text: status.VotingProblem})
	}
	for _, problem := range status.Host.Problems {
		notices = append(notices, webpage.Notice{Level: webpage.LevelWarning, Title: "Host problem.", Text: problem.Reason})
	}
	if status.PendingReason != "" {
		notices = append(notices, webpage.Notice{Level: webpage.LevelWarning, Title: "Past slots are pending.", Text: status.PendingReason})
	}
	return notices
}
