// Package node runs one controller: it drives the protocol engine with the clock,
// transport and disk of a Host, and is the API's backend.
//
// One mutex guards the engine. The event loop, the disk goroutines and API
// requests each take it and call the engine directly, so no input waits for a
// hand-over between threads. Nothing syncs under it, and
// nothing writes under it to a disk that is known to be slow.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/auditlog"
	"github.com/mistral-grid/gridpact/internal/backend/sourcemap"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/migration"
	"github.com/mistral-grid/gridpact/internal/node/hostio"
	"github.com/mistral-grid/gridpact/internal/node/lastcontact"
	"github.com/mistral-grid/gridpact/internal/node/sources"
	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/sitekey"
	"github.com/mistral-grid/gridpact/internal/storage"
)

// Options configures a controller.
type Options struct {
	// Config is the cluster file. Except for its host settings, a stored configuration takes precedence.
	Config        *config.Config
	ID            model.NodeID
	DataDirectory string
	// Start is the result of SelectStartConfig, or zero. It saves Open from decoding that configuration again.
	Start StartConfig
	// SiteKeyFile may be missing while the configuration has no public key for ID.
	SiteKeyFile string
	Host        Host
	// HasFixedListenAddress keeps the transport from following the controller's address in the configuration.
	HasFixedListenAddress bool
	// Logger must not block, because the event loop calls it.
	Logger *slog.Logger
	// InlineWrites lets the event loop write the history while the disk is fast. That saves
	// about 0.25 ms of CPU per slot, and 10 ms of decision time where 50 controllers share a
	// core. It is off because the first write to a disk that turns slow then blocks the loop.
	// Turn it on where many controllers share a host. See journal/write-buffer.md.
	InlineWrites bool
	// Parallelism is updated by the event loop. It can be nil.
	Parallelism *ParallelismLimiter
	// Sources gives clients their source names. It can be nil.
	Sources *sourcemap.Map
}

// Node is one controller.
type Node struct {
	options                              Options
	store                                *storage.Store
	logger                               *slog.Logger
	log                                  *logLimits
	reloadRequested, outputSyncRequested chan struct{}
	checkpointSyncRequested              chan struct{}
	// bootInvalidations gets a request if a change of the output is only in memory.
	bootInvalidations *flushHandoff
	// These wake the goroutines that sync pendingVotes and pendingConfigurations.
	votesQueued, configurationsQueued chan struct{}
	flushes                           *flushHandoff
	files                             hostio.FS
	diskMonitor                       diskMonitor
	marker                            *directoryMarker
	reportSyncs                       reportSyncs
	// firstStartToken, unless empty, must be removed before the first write to the vote log. Only runVoteSyncs changes it.
	firstStartToken config.FirstStartToken
	// After Open, only runReloads uses siteKeyLoader.
	siteKeyLoader config.SiteKeyLoader
	// hasDiskFailed changes only under the mutex.
	hasDiskFailed atomic.Bool
	// storedConflictCount counts the conflicts that the history found, and the engine did not.
	storedConflictCount atomic.Uint64
	hub                 backend.Hub
	auditLog            *auditlog.Log
	absentSites         *lastcontact.Tracker
	// namedRecord is the newest applied slot whose marks name the absent sites. The mutex guards it.
	namedRecord   model.SlotRecord
	configuration atomic.Pointer[backend.Configuration]
	// maintenanceMutex is held during SetMaintenance.
	maintenanceMutex sync.Mutex
	maintenanceSaves saveQueue

	// mutex guards all fields below.
	mutex                 sync.Mutex
	isStopped             bool
	engine                *protocol.Engine
	output                protocol.Effects
	keyring               *sitekey.Keyring
	siteKeys              siteKeyState
	keys                  config.Keys
	pendingVotes          voteBatch
	unconfirmedWrites     []unconfirmedWrite
	stalls                stallTracker
	pendingConfigurations configurationBatch
	epochs                epochState
	addresses             addressBook
	sources               sources.Tracker
	host                  hostState
	usage                 usageState
	inhibits              inhibitRecord
	gateways              feederGateways
	engineFiles           [model.FileCount]engineFile
	// isMaintenanceUnknown is set from a start outside maintenance, and isLeavingMaintenance from its end, until the controller is armed.
	isMaintenanceUnknown, isLeavingMaintenance bool
	// maintenanceRequester is the client of a request for maintenance that no roster has admitted yet, or nil.
	maintenanceRequester atomic.Pointer[model.Source]
	// failure is the error that has stopped the event loop, if any.
	failure error
	// journaledOutput is the newest output in the journal's buffer.
	journaledOutput model.Actuation
	// journaledAt is the last reading of the clocks that the journal has checked for a step.
	journaledAt model.Instant
	// eventTimeCorrection converts the wall times of the events that are being published to the protocol time.
	eventTimeCorrection time.Duration
	outputChanges       OutputChanges
	checkpointBurst     changeBurst
	// drainedAt is the monotonic time before the last read that has emptied the socket.
	drainedAt time.Duration
	// replacementRequests has no buffer.
	replacementRequests chan *model.ReplacementRequest
	// loopReached, unless nil, is closed at the end of the event loop's next iteration.
	loopReached chan struct{}
}

// Open loads the keys and opens the data directory. Each
// error names the file at fault. The caller must call Close.
func Open(options Options) (*Node, error) {
	if options.Sources == nil {
		options.Sources = new(sourcemap.Map)
	}
	clusterConfig := options.Config
	keys, err := config.LoadKeys(clusterConfig.KeyFile)
	if err != nil {
		return nil, err
	}
	n := &Node{
		options: options, files: hostio.FS{FS: options.Host.FS}, logger: options.Logger, log: newLogLimits(), votesQueued: make(chan struct{}, 1), flushes: newFlushHandoff(),
		reloadRequested: make(chan struct{}, 1), configurationsQueued: make(chan struct{}, 1),
		outputSyncRequested: make(chan struct{}, 1), bootInvalidations: newFlushHandoff(),
		checkpointSyncRequested: make(chan struct{}, 1),
		replacementRequests:     make(chan *model.ReplacementRequest),
		keyring:                 sitekey.NewKeyring(clusterConfig.ClusterID, options.ID), addresses: addressBook{redirects: map[model.NodeID]timedAddress{}},
	}
	n.setKeys(keys)
	n.marker = newDirectoryMarker(options.Host.FS, options.DataDirectory, options.ID, n.logger)
	n.absentSites = lastcontact.NewTracker(n.findAbsentSites)
	identity := storage.Identity{ClusterID: clusterConfig.ClusterID, ControllerID: options.ID, Committee: storage.NewCommittee(&clusterConfig.Cluster), RewindSlot: keys.GetRewindSlot()}
	identity.IsFileOfLaterEpoch = clusterConfig.Epoch > 1
	files := migration.NewFS(&n.files, identity.Committee.Members)
	isCopied := storage.IsCopiedDirectory(options.DataDirectory)
	// No copying program syncs, and the store syncs only the files that it writes.
	if isCopied {
		if err := storage.SyncFileSystem(options.DataDirectory); err != nil {
			n.logger.Warn("the copied data directory is not synced, and may not survive a power cut", "data_directory", options.DataDirectory, "error", err)
		}
	}
	store, recovered, err := storage.Open(files, options.DataDirectory, identity, clusterConfig.Cluster.RetentionSlots)
	if err != nil {
		return nil, err
	}
	if isCopied && recovered.Disk.HasVoteLog() {
		recovered.Disk = model.DiskCopied
	}
	slot := recovered.LastOutput.Slot
	lacksEpoch := slot != 0 && storage.MayLackEpochOf(slot, recovered.Configurations, store.GetCheckpoint().Value.Epoch.GetEpoch())
	if isCopied || lacksEpoch || store.MayHaveRestoredOutput() {
		store.OutdateOutput()
	}
	n.store = store
	if n.auditLog, err = auditlog.Open(options.Host.FS, options.DataDirectory, n.logger); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	n.auditFeederStart(isCopied)
	n.options.Start, err = selectStartConfig(clusterConfig, options.ID, recovered.Configurations, options.Start)
	if err == nil {
		err = n.loadStartSiteKeys(n.options.Start.Content)
	}
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	if err := n.startEngine(recovered, isCopied, files); err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", options.DataDirectory, err), store.Close())
	}
	n.options.Start = StartConfig{} // Its lists are copies of those in n.epochs.
	n.loadUsage()
	n.reportRecovery(recovered)
	return n, nil
}

func (n *Node) startEngine(recovered storage.Recovered, isCopied bool, files *migration.FS) error {
	id, start := n.options.ID, n.options.Start.Content
	topology := overlay.NewTopology(start.Cluster)
	if recovered.Disk == model.DiskEmpty && topology.IsAcceptor(id) {
		recovered.Disk = n.classifyEmptyDisk(start)
	}
	if !start.Cluster.Policy.IsShadow && n.store.DiscardShadowOutput() {
		recovered.LastOutput.Kilowatts = 0
	}
	lastOutput := n.store.AdvanceToLastApplied(n.journalStart(recovered.LastOutput))
	now := n.readClock()
	n.engine = protocol.NewEngine(protocol.Config{
		ID: id, Topology: topology, Attachment: n.options.Start.getAttachment(), Configurations: recovered.Configurations, Authenticator: n.keyring, History: &engineHistory{Store: n.store},
		Horizon: recovered.Horizon, Votes: recovered.Votes, Seal: recovered.Seal, Disk: recovered.Disk, LastOutput: lastOutput, Seed: rand.Uint64(),
		OpenFeeders: recovered.OpenFeeders, Files: n.loadEngineFiles(files), IsCopied: isCopied,
		RecoveryState: recovered.RecoveryState, Transitions: recovered.Transitions, IsInMaintenance: n.store.WasInMaintenance(),
		StoredHolds: files.GetStoredHolds(), IsOwnKeyChange: n.isOwnKeyChange,
	}, now)
	n.engine.TrackFeederCommandReads()
	n.loadMaintenance(isCopied)
	if err := n.loadConfigurations(now, lastOutput.Slot); err != nil {
		return err
	}
	if held := n.GetConfiguration().FindEpoch(n.store.GetRewoundOutputEpoch()); held != nil {
		n.setEpochBeforeStart(held)
		n.publishConfiguration(now)
	}
	n.store.BufferShadowMode(now.Wall, n.GetConfiguration().GetOutputConfiguration(lastOutput).Cluster.Policy.IsShadow)
	return nil
}

// classifyEmptyDisk returns the state of an acceptor without a vote log that starts on the configuration start.
func (n *Node) classifyEmptyDisk(start *config.Config) model.DiskState {
	if start.Epoch > 1 || n.options.Config.IsJoining(n.options.ID) {
		return model.DiskLost
	}
	token := n.options.Config.GetFirstStartToken(n.options.ID)
	state := token.ClassifyEmptyDisk()
	if state == model.DiskUnused {
		n.firstStartToken = token
	}
	return state
}

// Run runs the controller until ctx ends. It syncs the history before it returns.
func (n *Node) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer n.trackAbsentSites(ctx)()
	var workers sync.WaitGroup
	for _, work := range []func(context.Context){n.runVoteSyncs, n.runConfigurationSyncs, n.runHistoryFlushes, n.runHistorySyncs, n.runOutputSyncs, n.runBootInvalidations, n.runReloads, n.runAuditLog} {
		workers.Go(func() { work(ctx) })
	}
	// It is no worker, because it can wait for the outcome of a change for minutes. It touches no file after the stop.
	go n.runReplacements(ctx)
	context.AfterFunc(ctx, n.stopLoop)
	err := n.options.Host.Transport.Run(n.handleWake)
	cancel()
	n.stopLoop()
	workers.Wait()
	n.saveUsage()
	return errors.Join(err, n.failure, n.syncConfigurations(), n.store.SyncHistory())
}

// stopLoop ends all engine calls and wakes the event loop.
func (n *Node) stopLoop() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.stopLoopLocked()
}

func (n *Node) stopLoopLocked() {
	if !n.isStopped {
		n.isStopped = true
		n.resolveWrites(n.readClock())
		now := n.readClock()
		n.store.BufferClockStep(n.journaledAt, now)
		n.store.BufferStop(now.Wall)
		n.options.Host.Transport.SetDeadline(0)
	}
}

// Close releases the data directory. Run, if called, must have returned.
func (n *Node) Close() error {
	n.stopLoop()
	return n.store.Close()
}
