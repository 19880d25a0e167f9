package sim

import (
	"errors"
	"strconv"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/faults"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/node"
	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
)

const (
	dataDirectory          = "/data"
	historySyncPeriodSlots = 4
)

// diskImage is the contents of a disk.
type diskImage struct {
	files *memfs.FS
	// isKnownCopy stands for storage.IsCopiedDirectory.
	isKnownCopy bool
}

func (i diskImage) copyImage() diskImage { return diskImage{i.files.Clone(), i.isKnownCopy} }

// disk is a host's disk with its faults.
type disk struct {
	diskImage
	// disk: old restarts with backupImage once, if that has files, and else with oldImage.
	oldImage, backupImage diskImage
	extraSyncTime         time.Duration
	isFull, isSyncFailing bool
	hadBitFlips           bool
	// mayLackOpenFeeders is set from a failed or interrupted sync of the open feeders until the next start.
	mayLackOpenFeeders bool
	// hasToken is set until an acceptor of the initial committee has removed its first-start token, which is on another disk.
	hasToken bool
	// persistentFaultCount counts the disk faults whose effect lasts until the next start.
	persistentFaultCount int
	// rebootCount counts the power losses, and serves as the kernel's boot ID.
	rebootCount int
	// startFault is that of the next KindStarted record.
	startFault history.Fault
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
	configurations   configurationWriter
	outputs          outputWriter
	files            [model.FileCount]fileWriter
	// isSyncSlow is set while a sync runs that a slow_disk fault has prolonged.
	isSyncSlow bool
	// expiredFaultCount counts the slow_disk faults whose effect lasts until that sync ends.
	expiredFaultCount int
	// repairedFaultCount counts the ended disk faults whose effect lasts until the store has recovered, or the next start.
	repairedFaultCount int
	// unreportedFailure waits for the end of the current engine call.
	unreportedFailure error
	hasFailed         bool
}

func (d *disk) applyFaults() {
	d.mayLackOpenFeeders = d.mayLackOpenFeeders || d.isSyncFailing
	d.files.SetFull(d.isFull)
	d.files.SetSyncFailure(d.isSyncFailing)
}

func (d *disk) replaceFiles(choice scenario.Disk) {
	d.startFault = max(d.startFault, faults.GetStartFault(choice))
	switch {
	case choice == scenario.DiskOld && d.backupImage.files != nil:
		d.diskImage, d.backupImage = d.backupImage, diskImage{}
	case choice == scenario.DiskOld && d.oldImage.files != nil:
		d.diskImage = d.oldImage.copyImage()
	case choice != scenario.DiskKeep:
		d.diskImage = diskImage{files: memfs.New()}
	}
	d.applyFaults()
}

// openStore returns the writer of a new process, and fills in the recovered part of config.
func (s *shard) openStore(host *controller, config *protocol.Config) (diskWriter, error) {
	// With its committee stated, the cluster is not sorted again for each controller.
	cluster := config.Topology.Cluster
	cluster.Committee = config.Topology.Committee
	identity := storage.Identity{ClusterID: "simulation", ControllerID: host.id, Committee: storage.NewCommittee(&cluster)}
	store, recovered, err := storage.Open(host.disk.files, dataDirectory, identity, s.cluster.RetentionSlots)
	if err != nil {
		host.disk.files.KillProcess()
		return diskWriter{}, err
	}
	config.History, config.Horizon, config.Votes, config.LastOutput = store, recovered.Horizon, recovered.Votes, recovered.LastOutput
	if config.Disk = recovered.Disk; host.disk.hasToken {
		config.Disk = model.DiskUnused
	}
	config.IsCopied = host.disk.isKnownCopy
	if config.IsCopied && recovered.Disk.HasVoteLog() {
		config.Disk = model.DiskCopied
	}
	config.Seal, config.RecoveryState, config.Configurations = recovered.Seal, recovered.RecoveryState, recovered.Configurations
	config.Transitions, config.OpenFeeders = recovered.Transitions, recovered.OpenFeeders
	for file := range model.FileCount {
		// An unreadable file counts as missing, as in the node.
		config.Files[file], _ = store.LoadFile(file)
	}
	config.LastOutput.IsOutdated = store.CheckBoot(strconv.Itoa(host.disk.rebootCount)) || config.IsCopied
	store.BufferStart(host.clock.getInstant(s.now).Wall)
	s.endDiskFaults(host, &host.disk.persistentFaultCount)
	return diskWriter{store: store, outputs: outputWriter{journaledAt: host.clock.getInstant(s.now), changes: node.NewOutputChanges(config.LastOutput)}, unreportedFailure: recovered.WriteFailure}, nil
}

// endDiskFaults records the end of faultCount disk faults, and resets it.
func (s *shard) endDiskFaults(host *controller, faultCount *int) {
	for ; *faultCount > 0; *faultCount-- {
		s.addRecord(history.Record{Kind: history.KindFaultEnded, Controller: host.id, Fault: history.FaultDisk})
	}
}

// writeRecords leaves the records of a slow disk in the write buffer until the next history sync, so a kill loses them.
func (s *shard) writeRecords(host *controller) {
	store := host.process.writer.store
	store.RaisePrunedEnd(s.output.PrunedEnd)
	store.BufferTransitions(s.output.Transitions)
	store.BufferEmptyVoteLog(s.output.EmptyVoteLog)
	store.BufferOpenFeeders(s.output.OpenFeeders)
	if len(s.output.Events) > 0 || s.output.OpenFeeders != nil {
		s.journalOutputs(host)
	}
	if len(s.output.Records) > 0 {
		s.handleDiskError(host, store.BufferRecords(s.output.Records))
		if host.disk.extraSyncTime == 0 {
			s.handleDiskError(host, store.FlushRecords())
		}
	}
}

// recoverDisk lets the engine vote again once the store has rewritten what failed, and no sync is outstanding.
func (s *shard) recoverDisk(host *controller) {
	writer := &host.process.writer
	if writer.hasFailed && writer.syncing.sequence == 0 && writer.store.Recover() == nil {
		writer.hasFailed = false
		s.endDiskFaults(host, &writer.repairedFaultCount)
		host.process.engine.HandleDiskRecovery(host.clock.getInstant(s.now), &s.output)
		s.applyOutput(host)
	}
}

func (s *shard) syncHistory(host *controller) {
	s.recoverDisk(host)
	host.disk.isKnownCopy = host.disk.isKnownCopy && !host.process.engine.HasCaughtUp()
	if (model.GetSlot(s.now)+model.Slot(host.id))%historySyncPeriodSlots != 0 {
		return
	}
	host.process.writer.outputs.changes.JournalSettled(host.process.writer.store, host.clock.getInstant(s.now))
	s.handleDiskError(host, host.process.writer.store.SyncHistory())
	if corruptCount, _ := host.process.writer.store.TakeCorruption(); corruptCount > 0 {
		host.process.engine.HandleCorruption()
	}
}

func (s *shard) handleDiskError(host *controller, err error) {
	if conflictCount, conflict := host.process.writer.store.TakeConflicts(); conflictCount > 0 {
		s.failRun("controller=%d: %v", host.id, conflict)
	}
	if writer := &host.process.writer; err != nil && !writer.hasFailed {
		writer.unreportedFailure = err
	}
}

func (s *shard) reportDiskFailure(host *controller) {
	writer := &host.process.writer
	if cause := writer.unreportedFailure; cause != nil {
		writer.unreportedFailure, writer.hasFailed = nil, true
		host.process.engine.HandleDiskFailure(host.clock.getInstant(s.now), cause, &s.output)
		s.applyOutput(host)
	}
}

func (s *shard) requestSync(host *controller) {
	host.disk.hasToken = false
	host.process.writer.store.BufferSeal(s.output.Seal)
	host.process.writer.store.BufferRecoveryState(s.output.RecoveryState)
	waiting := &host.process.writer.waiting
	waiting.sequence, waiting.horizon = s.output.SyncSequence, max(waiting.horizon, s.output.Horizon)
	waiting.votes = append(waiting.votes, s.output.Votes...)
	s.startSync(host)
}

// drawSyncDuration returns half the mean plus an exponential tail.
func (s *shard) drawSyncDuration(host *controller) time.Duration {
	return scenario.ConvertMilliseconds(s.scenario.Simulator.FsyncMs*(1+s.random.ExpFloat64())/2) + host.disk.extraSyncTime
}

func (s *shard) startSync(host *controller) {
	writer := &host.process.writer
	if writer.syncing.sequence != 0 || writer.waiting.sequence == 0 {
		return
	}
	writer.syncing, writer.waiting = writer.waiting, voteBatch{votes: writer.syncing.votes[:0]}
	writer.syncDoneAt, writer.isSyncSlow = s.now+s.drawSyncDuration(host), host.disk.extraSyncTime > 0
	s.queue.push(event{at: writer.syncDoneAt, kind: eventSyncDone, controller: host.id})
}

// finishSync confirms the running syncs that are complete, if the process runs.
func (s *shard) finishSync(host *controller) {
	s.finishConfigurationSync(host)
	s.finishFileWrites(host)
	if host.process == nil || host.process.isPaused {
		return
	}
	s.finishOutputSync(host)
	writer := &host.process.writer
	batch := writer.syncing
	if batch.sequence == 0 || writer.syncDoneAt > s.now {
		return
	}
	err := writer.store.AppendVotes(batch.horizon, batch.votes)
	s.handleDiskError(host, err)
	writer.syncing.sequence, writer.isSyncSlow = 0, false
	s.endDiskFaults(host, &writer.expiredFaultCount)
	s.startSync(host)
	if err == nil {
		host.process.engine.HandleSync(host.clock.getInstant(s.now), batch.sequence, &s.output)
	}
	s.applyOutput(host)
}

var errInterrupted = errors.New("process ended during the sync")

// crashDisk leaves the disk as the end of the process does. A running sync has written, but not synced.
func (s *shard) crashDisk(host *controller, action scenario.Action) {
	files, writer := host.disk.files, &host.process.writer
	host.disk.persistentFaultCount += writer.repairedFaultCount
	s.endDiskFaults(host, &writer.expiredFaultCount)
	files.SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationSync {
			return errInterrupted
		}
		return nil
	})
	if writer.outputs.syncDoneAt != 0 {
		host.disk.mayLackOpenFeeders = true
	}
	if writer.syncing.sequence != 0 {
		_ = writer.store.AppendVotes(writer.syncing.horizon, writer.syncing.votes) // Fails by the hook.
	}
	if writer.configurations.syncingCount > 0 {
		_ = writer.store.SaveConfiguration(writer.configurations.records[0]) // Fails by the hook.
	}
	files.SetHook(nil)
	switch action {
	case scenario.ActionPowerLoss:
		files.LosePower()
		host.disk.rebootCount++
	case scenario.ActionTornWrite:
		files.TearWrites(s.random, memfs.SectorSizeBytes>>s.random.IntN(8))
		host.disk.rebootCount++
	default:
		files.KillProcess()
	}
}

// diskRetryInterval is the time between two attempts to store configuration records on a failed disk.
const diskRetryInterval = 2 * time.Second
