package clocksync_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
)

func TestLateReplyDoesNotPostponeTheNextProbeWhileDecisionsAreOnTime(t *testing.T) {
	f := newFixtureIn(overlay.NewTopology(model.NewCluster(1000, 6, 5)), false)
	f.roundTrip = 2 * model.SlotDuration
	f.runFor(model.SlotDuration)
	if f.IsVerifiedAt(f.Instant) {
		t.Fatal("verified by a late reply, expected a frame that is too wide")
	}
	f.roundTrip = 10 * time.Millisecond
	if unverified, limit := f.runFor(5*time.Second), 2*time.Second; unverified > limit {
		t.Errorf("unverified for %v after the late reply, expected at most %v", unverified, limit)
	}
}
