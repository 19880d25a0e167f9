package certification_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/liveness/lease"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/certification"
)

const slot = componenttest.Slot

func newMarker() (*componenttest.Fixture, *certification.Marker) {
	f := componenttest.New(componenttest.NewTopology(), 0)
	return f, certification.NewMarker(f.Context, f.Schedule, &f.Frame, f.Decisions)
}

func newVerdict(notBefore time.Duration, toggles ...model.NodeID) *wire.Verdict {
	return &wire.Verdict{Slot: slot, Certificate: wire.Certificate{Anchor: slot, Levels: knowledge.Levels{1}, NotBefore: notBefore, Toggles: toggles}}
}

func TestCertificateWaitsForItsDecisionAndNamesTheExcluded(t *testing.T) {
	f, marker := newMarker()
	marker.HandleVerdict(newVerdict(0, 5, 9))
	f.Learn(componenttest.NewDecide(slot, 100, f.NewRoster(slot-1, 2, roster.Roster{Unlisted: roster.Set{5, 7}})))
	f.SetTime(f.Now + time.Millisecond)
	marker.UsePending(slot)
	if events := f.TakeEvents(model.EventKnown); len(events) != 1 || !slices.Equal(events[0].Excluded, []model.NodeID{7, 9}) || f.Decisions.Load(slot).ActAt != (slot+2).GetStart() || marker.NewestAnchor != slot {
		t.Errorf("events=%+v entry=%+v, expected one mark without controllers 7 and 9, for slot+2", events, *f.Decisions.Load(slot))
	}
}

func TestCertificateIsUsedOnlyWhileTheWholeFrameIsWithinItsValidity(t *testing.T) {
	const notBefore, uncertainty, margin = 200 * time.Millisecond, 30 * time.Millisecond, time.Millisecond
	newUncertainMarker := func() (*componenttest.Fixture, *certification.Marker, *decisions.Entry) {
		f, marker := newMarker()
		f.Frame.Low, f.Frame.High = f.Frame.Low-uncertainty, f.Frame.High+uncertainty
		return f, marker, f.Decide(slot, 100)
	}
	f, marker, entry := newUncertainMarker()
	marker.HandleVerdict(newVerdict(notBefore))
	for index, offset := range []time.Duration{-margin, margin} {
		if f.RunUntil(slot.GetStart()+notBefore+uncertainty+offset, marker); int(entry.Level) != index {
			t.Errorf("level=%d at %v from the latest NotBefore, expected %d", entry.Level, offset, index)
		}
	}
	for index, offset := range []time.Duration{margin, -margin} {
		f, marker, entry := newUncertainMarker()
		f.SetTime(lease.GetExpiry(entry) - uncertainty + offset)
		if marker.HandleVerdict(newVerdict(0)); int(entry.Level) != index {
			t.Errorf("level=%d at %v from the earliest expiry, expected %d", entry.Level, offset, index)
		}
	}
}

func TestNoMarkWithoutTheCommitteesTime(t *testing.T) {
	f, marker := newMarker()
	f.SetTime(f.Now + time.Millisecond)
	f.Frame.ExpiresAt = f.Instant.Monotonic
	entry := f.Decide(slot, 100)
	if marker.HandleVerdict(newVerdict(0)); entry.Level != 0 {
		t.Errorf("level=%d with an expired frame, expected 0", entry.Level)
	}
	f.Frame.ExpiresAt = model.Never
	if marker.UseAllPending(); entry.Level != 1 {
		t.Errorf("level=%d after a new frame, expected 1", entry.Level)
	}
}

func TestCertificateWaitsForItsAnchorsRoster(t *testing.T) {
	f, marker := newMarker()
	verdict := newVerdict(0)
	verdict.Slot++
	f.Decide(slot+1, 100)
	marker.HandleVerdict(verdict)
	members := &roster.Roster{ID: roster.Name{Anchor: slot - 1, ActionDelay: 1}.GetID(), Unlisted: roster.Set{7}}
	anchor := f.Learn(componenttest.NewDecide(slot, 100, members))
	if marker.UsePending(slot + 1); anchor.Level > 0 {
		t.Fatal("a slot is marked although the excluded are unknown")
	}
	f.Decisions.RememberRoster(members)
	f.Decisions.ResolveRoster(anchor)
	f.SetTime(f.Now + time.Millisecond)
	if marker.UsePending(slot + 1); anchor.Level != 1 || anchor.ActAt != (slot+2).GetStart() {
		t.Errorf("entry=%+v, expected depth 1, from the boundary at which the verdict's slot is due", *anchor)
	}
}

func TestCertificateLastsUntilTheTimelySlotOfItsVerdictIsDue(t *testing.T) {
	for _, isTimely := range []bool{true, false} {
		f, marker := newMarker()
		anchor, verdict := f.Decide(slot, 100), newVerdict(0)
		next := componenttest.NewDecide(slot+1, 100, f.NewRoster(slot, 3, roster.Roster{}))
		next.IsTimely, verdict.Slot = isTimely, slot+1
		f.SetTime(f.Learn(next).GetDueSlot().GetStart())
		if marker.HandleVerdict(verdict); anchor.Level > 0 != isTimely {
			t.Errorf("isTimely=%t: level=%d, expected a mark only with a timely slot", isTimely, anchor.Level)
		}
	}
}

func TestFrameCanMarkIfItFitsACertificatesValidity(t *testing.T) {
	f, marker := newMarker()
	validity := 2*model.SlotDuration + f.Schedule.GetTiming().Uncertainty
	for width, expected := range map[time.Duration]bool{validity - 1: true, validity: false} {
		if f.Frame.High = f.Frame.Low + width; marker.CanMark() != expected {
			t.Errorf("canMark=%t with width=%v, expected %t", !expected, width, expected)
		}
	}
}

func TestActionCertificateIsUsedOnlyWhileTheWholeFrameIsWithinItsValidity(t *testing.T) {
	const notBefore, uncertainty, margin = 200 * time.Millisecond, 30 * time.Millisecond, time.Millisecond
	for _, test := range []struct {
		arrival, readAt time.Duration
		isMarked        bool
	}{
		{0, notBefore + uncertainty - margin, false}, {0, notBefore + uncertainty + margin, true},
		{3*model.SlotDuration - uncertainty - margin, time.Second, true}, {3*model.SlotDuration - uncertainty + margin, time.Second, false},
	} {
		f, marker := newMarker()
		f.Frame.Low, f.Frame.High = f.Frame.Low-uncertainty, f.Frame.High+uncertainty
		entry := f.Decide(slot, 100)
		f.SetTime(slot.GetStart() + test.arrival)
		marker.HandleAction(&wire.ActionCertificate{Slot: slot, NotBefore: notBefore})
		f.RunUntil(slot.GetStart()+test.readAt, marker)
		if entry.IsMarked() != test.isMarked {
			t.Errorf("%+v: marked=%t", test, entry.IsMarked())
		}
	}
}

func TestActionMarkNamesNobodyAndPrecedesTheNamedMark(t *testing.T) {
	f, marker := newMarker()
	entry := f.Decide(slot, 100)
	f.SetTime(f.Now + time.Millisecond)
	marker.HandleAction(&wire.ActionCertificate{Slot: slot, MissingCount: 2})
	if record := entry.Record; record.KnownDepth != 0 || record.ActionMark != (model.ActionMark{IsPresent: true, MissingCount: 2}) ||
		len(f.TakeEvents(model.EventKnown)) > 0 || f.Decisions.GetLevels(slot)[0] != 2 {
		t.Errorf("record=%+v, expected only an action mark with 2 missing, which the acknowledgements state", record)
	}
	marker.HandleVerdict(newVerdict(0, 5, 9))
	if events := f.TakeEvents(model.EventKnown); len(events) != 1 || !slices.Equal(entry.Record.Excluded, []model.NodeID{5, 9}) {
		t.Errorf("events=%+v record=%+v, expected one named mark without controllers 5 and 9", events, entry.Record)
	}
}

func TestNamedMarkEndsOnlyAWaitForAnActionCertificateThatEndsByTheDueTime(t *testing.T) {
	const actionTime = 174 * time.Millisecond
	// A tolerated step of the wall clock can bring the due time before 165 ms.
	for notBefore, expectsWait := range map[time.Duration]bool{
		150 * time.Millisecond: false, 165 * time.Millisecond: true, 200 * time.Millisecond: true,
	} {
		f, marker := newMarker()
		entry := f.DecideWithActionTime(slot, 100, actionTime)
		f.SetTime(f.Now + time.Millisecond)
		marker.HandleAction(&wire.ActionCertificate{Slot: slot, NotBefore: notBefore})
		marker.HandleVerdict(newVerdict(0))
		expectedTime := slot.GetStart() + actionTime
		if expectsWait {
			expectedTime = entry.GetDueBoundary()
		}
		if hasTimer := marker.GetNextDue() != model.Never; hasTimer != expectsWait || entry.GetApplyTime() != expectedTime {
			t.Errorf("not_before=%v: timer=%t apply time=%v, expected %t and %v",
				notBefore, hasTimer, entry.GetApplyTime(), expectsWait, expectedTime)
		}
	}
}
