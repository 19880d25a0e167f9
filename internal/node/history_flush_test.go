package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestFlushRequestWaitsForItsOwnFlushUpToTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handoff := newFlushHandoff()
		var flushDuration time.Duration
		go handoff.serveRequests(t.Context(), func() error {
			time.Sleep(flushDuration)
			return nil
		}, nil)
		for _, step := range []struct {
			name                               string
			delay, flushDuration, expectedWait time.Duration
			isCompleted                        bool
		}{
			{"flush within the timeout", 0, flushTimeout - 1, flushTimeout - 1, true},
			{"stalled flush", 0, time.Second, flushTimeout, false},
			{"request behind the stalled flush", 0, time.Second, 0, false},
			{"request after the stall", 3 * time.Second, time.Millisecond, time.Millisecond, true},
		} {
			time.Sleep(step.delay)
			synctest.Wait()
			flushDuration = step.flushDuration
			start := time.Now()
			testutil.RequireEqual(t, step.name+": completed", handoff.requestFlush(), step.isCompleted)
			testutil.RequireEqual(t, step.name+": wait", time.Since(start), step.expectedWait)
		}
	})
}

func TestOnlyOutputsAndCheckpointsWaitForAFlush(t *testing.T) {
	decision := protocol.Effects{Events: []model.Event{{Kind: model.EventDecided}}, Records: []model.SlotRecord{{}}}
	checkpoint, mark := decision, protocol.Effects{Records: decision.Records}
	checkpoint.Records = []model.SlotRecord{{CheckpointValue: new(model.Value)}}
	var policy flushPolicy
	for _, step := range []struct {
		name                         string
		effects                      protocol.Effects
		hasNewKilowatts, hasNewFlags bool
		isHistoryDue, isUrgent       bool
	}{
		{name: "decision with a checkpoint", effects: checkpoint, isUrgent: true},
		{name: "new output", hasNewKilowatts: true, hasNewFlags: true, isUrgent: true},
		{name: "quiet decision", effects: decision},
		{name: "mark with new flags", effects: mark, hasNewFlags: true},
		{name: "decision after new flags", effects: decision, isUrgent: true},
		{name: "fourth decision", effects: decision, isHistoryDue: true},
		{name: "mark", effects: mark},
	} {
		policy.hasPendingChange = policy.hasPendingChange || step.hasNewFlags
		isHistoryDue, isUrgent := policy.observeEffects(&step.effects, step.hasNewKilowatts)
		testutil.RequireEqual(t, step.name, [3]bool{isHistoryDue, policy.isHistoryDue.Swap(false), isUrgent},
			[3]bool{step.isHistoryDue, step.isHistoryDue, step.isUrgent})
	}
}
