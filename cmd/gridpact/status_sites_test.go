package main

import (
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/client"
)

func TestStatusOfAMassOutageIsShortAndKeepsARareProblem(t *testing.T) {
	var status client.Status
	for id := range 2000 {
		status.PeerProblems = append(status.PeerProblems, client.PeerProblem{ID: id, Reason: "it is down"})
	}
	status.Balance.Sites, status.PeerProblems[1999].Reason = make([]client.AbsentSite, 2000), "it uses another key"
	text := formatStatus(status)
	for _, expected := range []string{"it uses another key", "1967 more, which --json lists: it is down", "Absent      1968 more"} {
		if !strings.Contains(text, expected) {
			t.Errorf("the status lacks %q", expected)
		}
	}
	if lineCount := strings.Count(text, "\n"); lineCount > 100 {
		t.Errorf("the status has %d lines, expected at most 100", lineCount)
	}
}

func TestStatusGivesNoLastContactForASiteWithoutOne(t *testing.T) {
	var status client.Status
	status.Balance.Sites = []client.AbsentSite{{LastMinKilowatts: new(int64), LastMaxKilowatts: new(int64), HasNoContact: true}}
	if text := formatStatus(status); !strings.Contains(text, "no contact since it was added") || strings.Contains(text, "last contact") {
		t.Errorf("status=%q, expected a site without a last contact", text)
	}
}
