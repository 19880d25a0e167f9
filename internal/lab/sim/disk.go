package sim

import (
	"errors"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
)

const (
	dataDirectory          = "/data"
	historySyncPeriodSlots = 4
)

// disk is a host's disk with its faults.
type disk struct {
	files *memfs.FS
	// oldFiles is the copy with which disk: old restarts.
	oldFiles              *memfs.FS
	extraSyncTime         time.Duration
	isFull, isSyncFailing bool
	hadBitFlips           bool
	// lingeringFaultCount counts the disk faults whose effect lasts until the next start.
	lingeringFaultCount int
}

// voteBatch is one append to the vote log. Its sequence is 0 if it is empty.
type voteBatch struct {
	sequence uint64
	horizon  model.Slot
	votes    []model.Vote
}

// diskWriter is a process's store. One sync runs at a time, and the requests that wait for it merge.
type diskWriter struct {
	store            *storage.Store
	syncing, waiting voteBatch
	syncDoneAt       time.Duration
	// isSyncSlow is set while a sync runs that a slow_disk fault has prolonged.
	isSyncSlow bool
	// expiredFaultCount counts the slow_disk faults whose effect lasts until that sync ends.
	expiredFaultCount int
	// unreportedFailure waits for the end of the current engine call.
	unreportedFailure error
	hasFailed         bool
}

func (d *disk) applyFaults() {
	d.files.SetFull(d.isFull)
	d.files.SetSyncFailure(d.isSyncFailing)
}

func (d *disk) replaceFiles(choice scenario.Disk) {
	if choice == scenario.DiskOld && d.oldFiles != nil {
		d.files = d.oldFiles.Clone()
	} else if choice != scenario.DiskKeep {
		d.files = memfs.New()
	}
	d.applyFaults()
}

// openStore returns the writer of a new process, and fills in the recovered part of config.
func (s *shard) openStore(owner *controller, config *protocol.Config) (diskWriter, error) {
	identity := storage.Identity{ClusterID: "simulation", ControllerID: owner.id}
	store, recovered, err := storage.Open(owner.disk.files, dataDirectory, identity, s.cluster.RetentionSlots)
	if err != nil {
		owner.disk.files.KillProcess()
		return diskWriter{}, err
	}
	config.History, config.Horizon, config.Votes = store, recovered.Horizon, recovered.Votes
	s.endDiskFaults(owner, &owner.disk.lingeringFaultCount)
	return diskWriter{store: store, unreportedFailure: recovered.WriteFailure}, nil
}

// endDiskFaults records the end of faultCount disk faults, and resets it.
func (s *shard) endDiskFaults(owner *controller, faultCount *int) {
	for ; *faultCount > 0; *faultCount-- {
		s.addRecord(history.Record{Kind: history.KindFaultEnded, Controller: owner.id, Fault: history.FaultDisk})
	}
}

func (s *shard) writeRecords(owner *controller) {
	if len(s.output.Records) > 0 {
		s.noteDiskError(owner, owner.process.writer.store.WriteRecords(s.output.Records))
	}
}

func (s *shard) syncHistory(owner *controller) {
	if (model.GetSlot(s.now)+model.Slot(owner.id))%historySyncPeriodSlots != 0 {
		return
	}
	s.noteDiskError(owner, owner.process.writer.store.SyncHistory())
	if corruptCount, _ := owner.process.writer.store.TakeCorruption(); corruptCount > 0 {
		owner.process.engine.HandleCorruption()
	}
}

func (s *shard) noteDiskError(owner *controller, err error) {
	if errors.Is(err, storage.ErrConflictingDecision) {
		s.failRun("controller=%d: %v", owner.id, err)
	}
	if writer := &owner.process.writer; err != nil && !writer.hasFailed {
		writer.unreportedFailure = err
	}
}

func (s *shard) reportDiskFailure(owner *controller) {
	writer := &owner.process.writer
	if cause := writer.unreportedFailure; cause != nil {
		writer.unreportedFailure, writer.hasFailed = nil, true
		owner.process.engine.HandleDiskFailure(owner.clock.getInstant(s.now), cause, &s.output)
		s.applyOutput(owner)
	}
}

func (s *shard) requestSync(owner *controller) {
	waiting := &owner.process.writer.waiting
	waiting.sequence, waiting.horizon = s.output.SyncSequence, max(waiting.horizon, s.output.Horizon)
	waiting.votes = append(waiting.votes, s.output.Votes...)
	s.startSync(owner)
}

// startSync draws a duration of half the mean plus an exponential tail.
func (s *shard) startSync(owner *controller) {
	writer := &owner.process.writer
	if writer.syncing.sequence != 0 || writer.waiting.sequence == 0 {
		return
	}
	writer.syncing, writer.waiting = writer.waiting, voteBatch{votes: writer.syncing.votes[:0]}
	duration := scenario.ConvertMilliseconds(s.scenario.Simulator.FsyncMs * (1 + s.random.ExpFloat64()) / 2)
	writer.syncDoneAt, writer.isSyncSlow = s.now+duration+owner.disk.extraSyncTime, owner.disk.extraSyncTime > 0
	s.queue.push(event{at: writer.syncDoneAt, kind: eventSyncDone, controller: owner.id})
}

// finishSync confirms the running sync if it is complete and the process runs.
func (s *shard) finishSync(owner *controller) {
	if owner.process == nil || owner.process.isPaused {
		return
	}
	writer := &owner.process.writer
	batch := writer.syncing
	if batch.sequence == 0 || writer.syncDoneAt > s.now {
		return
	}
	err := writer.store.AppendVotes(batch.horizon, batch.votes)
	s.noteDiskError(owner, err)
	writer.syncing.sequence, writer.isSyncSlow = 0, false
	s.endDiskFaults(owner, &writer.expiredFaultCount)
	s.startSync(owner)
	if err == nil {
		owner.process.engine.HandleSync(owner.clock.getInstant(s.now), batch.sequence, &s.output)
	}
	s.applyOutput(owner)
}

var errInterrupted = errors.New("process ended during the sync")

// crashDisk leaves the disk as the end of the process does. A running sync has written, but not synced.
func (s *shard) crashDisk(owner *controller, action scenario.Action) {
	files, writer := owner.disk.files, &owner.process.writer
	s.endDiskFaults(owner, &writer.expiredFaultCount)
	if writer.syncing.sequence != 0 {
		files.SetHook(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationSync {
				return errInterrupted
			}
			return nil
		})
		_ = writer.store.AppendVotes(writer.syncing.horizon, writer.syncing.votes) // Fails by the hook.
		files.SetHook(nil)
	}
	switch action {
	case scenario.ActionPowerLoss:
		files.LosePower()
	case scenario.ActionTornWrite:
		files.TearWrites(s.random, memfs.SectorSizeBytes>>s.random.IntN(8))
	default:
		files.KillProcess()
	}
}
