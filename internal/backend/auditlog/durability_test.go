package auditlog

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestEachProposalIsDurableWithinOneSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const proposalCount = 3 * syncBurst
		f, start := startLog(t, memfs.New()), time.Now()
		for offset := range model.Slot(proposalCount) {
			f.recordProposal(offset, relay, uint32(offset), nil)
			f.WaitForProposalSync(t.Context())
			testutil.RequireEqual(t, "durable entry count", len(f.listDurableSummaries()), int(offset)+1)
		}
		if elapsed := time.Since(start); elapsed > (proposalCount-syncBurst)*model.SlotDuration {
			t.Errorf("elapsed=%v, expected at most one slot for each proposal after the burst", elapsed)
		}
	})
}

func TestWaitForSyncEndsWhenTheDiskFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, start := startLog(t, memfs.New()), time.Now()
		f.disk.SetFull(true)
		f.RecordProposal(firstSlot.GetStart(), model.ProposalRequest{Source: relay, Kilowatts: 1, SlotCount: 20}, firstSlot+1, nil)
		f.WaitForProposalSync(t.Context())
		testutil.RequireEqual(t, "elapsed", time.Since(start), 0)
	})
}

func (f fixture) requireFileLoss(expected bool) {
	f.t.Helper()
	testutil.RequireEqual(f.t, "has a lost file", errors.Is(f.TakeFileLoss(), storage.ErrFileLost), expected)
}

func TestLostCurrentSegmentIsRestored(t *testing.T) {
	for name, test := range map[string]struct {
		isRestarted, isReplaced bool
		idleTime                time.Duration
	}{
		"next command at once": {}, "periodic check": {idleTime: SyncInterval},
		"after a restart": {isRestarted: true}, "replaced by an empty file": {isReplaced: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startLog(t, memfs.New())
				f.RecordSubmission(firstSlot.GetStart(), release, nil)
				if f.WaitForCommandSync(t.Context()); test.isRestarted {
					f.stop()
					f = startLog(t, f.disk)
				}
				path := f.commands.files.getPath(1)
				f.requireFileLoss(false)
				if testutil.RequireNoError(t, f.disk.RemoveFile(path)); test.isReplaced {
					testutil.RequireNoError(t, storage.ReplaceFile(f.disk, path, nil))
				}
				time.Sleep(test.idleTime)
				synctest.Wait()
				f.requireFileLoss(test.idleTime > 0)
				f.RecordMaintenance(firstSlot.GetStart(), alice, true, nil)
				f.WaitForCommandSync(t.Context())
				testutil.RequireEqual(t, "entries", f.listDurableSummaries(), []string{"1 alice release accepted", "2 alice enter_maintenance accepted"})
				f.requireFileLoss(test.idleTime == 0)
			})
		})
	}
}

func TestLostOlderSegmentIsReportedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startLog(t, memfs.New())
		for offset := range model.Slot(2000) {
			f.recordProposal(offset, relay, uint32(offset), nil)
		}
		time.Sleep(2 * SyncInterval)
		f.requireFileLoss(false)
		testutil.RequireNoError(t, f.disk.RemoveFile(f.proposals.files.getPath(1)))
		for _, expected := range []bool{true, false} {
			time.Sleep(SyncInterval)
			f.requireFileLoss(expected)
		}
	})
}
