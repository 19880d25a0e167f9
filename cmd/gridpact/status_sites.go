package main

import (
	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/dashboard"
)

// maxSiteLines bounds the lines of one kind, so that a mass outage does not scroll the rest of a status away.
const maxSiteLines = 32

func (t *statusText) addAbsentSites(balance *client.Balance) {
	for _, site := range balance.Sites[:min(len(balance.Sites), maxSiteLines)] {
		lastValue, deviation := dashboard.DescribeAbsentSite(site)
		if !site.HasNoContact {
			lastValue += " at its last contact"
		}
		t.addLine("Absent", "%s: %s; %s", formatSite(site.Site), lastValue, deviation)
	}
	if omittedCount := len(balance.Sites) - maxSiteLines; omittedCount > 0 {
		t.addLine("Absent", "%d more, which --json lists", omittedCount)
	}
}

// addPeerProblems bounds the lines for each reason, so that a rare one stays visible.
func (t *statusText) addPeerProblems(problems []client.PeerProblem) {
	counts := map[string]int{}
	var frequentReasons []string
	for _, problem := range problems {
		if counts[problem.Reason]++; counts[problem.Reason] <= maxSiteLines {
			t.addLine("Peer", "%s: %s", formatControllerLabel(problem.ID, problem.Name), problem.Reason)
		} else if counts[problem.Reason] == maxSiteLines+1 {
			frequentReasons = append(frequentReasons, problem.Reason)
		}
	}
	for _, reason := range frequentReasons {
		t.addLine("Peer", "%d more, which --json lists: %s", counts[reason]-maxSiteLines, reason)
	}
}
