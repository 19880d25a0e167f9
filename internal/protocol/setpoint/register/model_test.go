package register_test

import (
	"flag"
	"testing"
)

var seedCount = flag.Int("seeds", 400, "number of random histories of the register")

// weakening names a rule that a history violates. The world applies it to the inputs of the real code.
type weakening string

const (
	noWeakening        weakening = ""
	commandsBeforeRead weakening = "a site commands before it has read"
	confirmsBeforeSync weakening = "a site confirms before its own sync"
	acceptsStaleAnswer weakening = "a site takes an answer from before its start"
	acceptsOtherEpoch  weakening = "a site takes an answer of another epoch"
	ignoresCopiedDisk  weakening = "a site trusts a backup after a reset"
	answersFromDraft   weakening = "an acceptor answers from a draft"
	hidesWriteSlot     weakening = "an answer omits the slot of the last write"
	reordersWrites     weakening = "the keeper ignores the order of the writes"
	keepsOldWrites     weakening = "the keeper takes a write of another epoch"
	needsOneCopy       weakening = "the keeper waits for one copy"
	ignoresDraftBase   weakening = "a slot takes a draft of another base"
	ignoresDraftEpoch  weakening = "a slot takes a draft of another epoch"
	skipsHandover      weakening = "former acceptors drop their copies at once"
	resetsToClear      weakening = "a reset clears the register"
)

func TestRandomHistoriesKeepEveryConfirmedInhibit(t *testing.T) {
	t.Parallel()
	var total counts
	for seed := range uint64(*seedCount) {
		w := newWorld(seed, noWeakening, &total)
		if violation := w.runHistory(); violation != "" {
			t.Fatalf("seed=%d: %s", seed, violation)
		}
	}
	t.Logf("%+v", total)
	if min(total.confirmations, total.checkedEnds, total.commands, total.diskLosses, total.committeeChanges,
		total.moves, total.resets) == 0 {
		t.Errorf("counts=%+v, expected each above 0", total)
	}
}

func TestEachWeakenedRuleFails(t *testing.T) {
	const maxSeedCount = 20_000
	for _, weakened := range []weakening{
		commandsBeforeRead, confirmsBeforeSync, acceptsStaleAnswer, acceptsOtherEpoch,
		ignoresCopiedDisk, answersFromDraft, hidesWriteSlot, reordersWrites, keepsOldWrites, needsOneCopy,
		ignoresDraftBase, ignoresDraftEpoch, skipsHandover, resetsToClear,
	} {
		t.Run(string(weakened), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(maxSeedCount) {
				if violation := newWorld(seed, weakened, &counts{}).runFaultySteps(); violation != "" {
					t.Logf("seed=%d: %s", seed, violation)
					return
				}
			}
			t.Errorf("no violation in %d histories", maxSeedCount)
		})
	}
}
