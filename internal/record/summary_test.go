package record

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

var (
	armed   = &client.SiteOutput{State: client.RunStateRunning, Armed: true}
	unarmed = &client.SiteOutput{State: client.RunStateRunning}
	crashed = &client.SiteOutput{State: client.RunStateCrashed}
)

func makeDecidedSlot(round int, milliseconds time.Duration, output *client.SiteOutput) client.Slot {
	return client.Slot{
		State: client.StateDecided, SetpointKilowatts: new(int64(5)), Proposer: new(1), Round: round,
		DecidedAt: new(time.Time{}.Add(milliseconds * time.Millisecond)), SiteOutput: output,
	}
}

func TestProblemNamesTheCauseInAnyOrderOfSites(t *testing.T) {
	timely := makeDecidedSlot(2, 90, armed)
	otherSetpoint, withOutput, otherOutput, legacy := timely, timely, timely, timely
	otherSetpoint.SetpointKilowatts, withOutput.OutputKilowatts, otherOutput.OutputKilowatts = new(int64(6)), new(int64(5)), new(int64(6))
	legacy.DecidedAt, legacy.SiteOutput = nil, nil
	const conflict = "the sites have different outcomes, which violates agreement"
	for _, testCase := range []struct {
		slots    []client.Slot
		expected string
	}{
		{[]client.Slot{timely, makeDecidedSlot(2, 150, armed), withOutput}, ""},
		{[]client.Slot{timely, makeDecidedSlot(2, 9000, crashed), {State: client.StatePending}, legacy}, ""},
		{[]client.Slot{timely, makeDecidedSlot(2, 151, armed)},
			"agreement was on time (90 ms), but delivery was not; other late sites (slow or lossy link, failed relay, or pause): 1; site 1 was last, at 151 ms"},
		{[]client.Slot{timely, {State: client.StatePending, SiteOutput: unarmed}},
			"agreement was on time (90 ms), but delivery was not; late sites that were not armed (cut off, fenced or starting): 1; sites that ran and still lack the outcome: 1"},
		{[]client.Slot{makeDecidedSlot(2, 200, armed)}, "agreement needed no extra round, but took 200 ms: the committee's links, disks or hosts were slow; site 0 was last, at 200 ms"},
		{[]client.Slot{makeDecidedSlot(3, 210, armed), makeDecidedSlot(3, 200, armed), {State: client.StatePending, SiteOutput: crashed}},
			"agreement took 3 rounds and 200 ms: earlier coordinators were down, or their messages late or lost; site 0 was last, at 210 ms; sites that did not run: 1"},
		{[]client.Slot{makeDecidedSlot(0, 7000, armed)}, "no round reached a quorum of the committee; recovery closed the slot after 7000 ms; site 0 was last, at 7000 ms"},
		{[]client.Slot{{State: client.StatePending, SiteOutput: crashed}}, "no site has an outcome; sites that did not run: 1"},
		{[]client.Slot{makeDecidedSlot(0, 7000, crashed)}, "no site that was read ran during the slot; sites that did not run: 1"},
		{[]client.Slot{timely, makeDecidedSlot(2, 60_000, nil)}, ""},
		{[]client.Slot{makeDecidedSlot(2, 60_000, nil)}, ""},
		{[]client.Slot{timely, timely, makeDecidedSlot(2, 90, unarmed)}, ""},
		{[]client.Slot{makeDecidedSlot(2, 90, unarmed), makeDecidedSlot(2, 60_000, nil)},
			"agreement was on time (90 ms), but half or more of the running sites were not armed, and could apply no setpoint; sites without a record of that time: 1"},
		{[]client.Slot{timely, otherSetpoint}, conflict},
		{[]client.Slot{timely, withOutput, otherOutput}, conflict},
	} {
		var forward, backward SlotSummary
		for id, slot := range testCase.slots {
			forward.AddSite(id, &slot)
		}
		for id, slot := range slices.Backward(testCase.slots) {
			backward.AddSite(id, &slot)
		}
		testutil.RequireEqual(t, "problems", []string{forward.DescribeProblem(), backward.DescribeProblem()}, []string{testCase.expected, testCase.expected})
	}
}
