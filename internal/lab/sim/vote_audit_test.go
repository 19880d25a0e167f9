package sim

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestVoteAuditRejectsTwoValuesInOneBallot(t *testing.T) {
	var audit voteAudit
	vote := model.Vote{Slot: 5, Accepted: 1, Value: model.Value{Roster: 1}}
	otherValue := model.Vote{Slot: 5, Accepted: 1, Value: model.Value{Roster: 2}}
	otherBallot := model.Vote{Slot: 5, Accepted: 2, Value: model.Value{Roster: 2}}
	audit.add(0, vote)
	audit.expireVotes(voteMemorySlots)
	if _, isConsistent := audit.add(0, otherBallot); !isConsistent {
		t.Error("a new ballot was rejected")
	}
	if _, isConsistent := audit.add(1, otherValue); !isConsistent {
		t.Error("another acceptor was rejected")
	}
	if earlier, isConsistent := audit.add(0, otherValue); isConsistent || earlier != vote.Value {
		t.Errorf("second value: earlier=%+v consistent=%t, expected a contradiction", earlier, isConsistent)
	}
}
