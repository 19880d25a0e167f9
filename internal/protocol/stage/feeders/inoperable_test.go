package feeders_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/allocation"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// runSurvey decides a slot without a load factor, which is a survey, and returns the site's report.
func (f *fixture) runSurvey() allocation.Report {
	f.runDecision(allocation.Decision{})
	report := f.GetReport(f.Decisions.FindDecided(f.Slot - 1))
	// No certificate has ended the statement of the site's start.
	report.Change = allocation.SiteChange{}
	return report
}

func TestDisarmedSiteIsInoperable(t *testing.T) {
	f := newFixture(feederSite)
	f.runSlots(3, 0)
	testutil.RequireEqual(t, "report of an armed site", f.runSurvey(), allocation.Report{UnmeteredKilowatts: 8000})
	f.isDisarmed = true
	f.runSlots(12, 0)
	expected := allocation.Report{Inoperable: model.NewInoperableSites(feederSite, model.InoperableDisarmed)}
	testutil.RequireEqual(t, "report", f.runSurvey(), expected)
}
