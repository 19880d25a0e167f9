// Package node runs one controller: it drives the protocol engine with the clock,
// transport and disk of a Host, and is the API's backend.
//
// One mutex guards the engine. The event loop, the disk goroutines and API
// requests each take it and call the engine directly, so no input waits for a
// hand-over between threads. Nothing syncs or logs synchronously under it, and
// nothing writes under it to a disk that is known to be slow.
package node

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/node/hostio"
	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
	"github.com/mistral-grid/gridpact/internal/storage"
)

// Options configures a controller.
type Options struct {
	Config        *config.Config
	ID            model.NodeID
	DataDirectory string
	Host          Host
	Logger        *slog.Logger
	// BackgroundWrites keeps history writes off the event loop even while the disk is
	// fast, so that the first write to a disk that turns slow cannot block the loop. It
	// is off by default because it costs about 0.25 ms of CPU per slot, which delays
	// decisions by 10 ms where 50 controllers share a core. Turn it on where a
	// controller has a host of its own. See journal/write-buffer.md.
	BackgroundWrites bool
}

// Node is one controller.
type Node struct {
	options Options
	store   *storage.Store
	log     *logQueue
	// votesQueued wakes the goroutine that syncs pendingVotes.
	votesQueued chan struct{}
	flushes     *flushHandoff
	files       hostio.FS
	diskMonitor diskMonitor
	// storedConflictCount counts the conflicts that the history found, and the engine did not.
	storedConflictCount atomic.Uint64
	hub                 backend.Hub
	configuration       atomic.Pointer[backend.Configuration]

	// mutex guards all fields below.
	mutex         sync.Mutex
	isStopped     bool
	engine        *protocol.Engine
	output        protocol.Effects
	keyring       *wire.Keyring
	keys          config.Keys
	pendingVotes  voteBatch
	hasDiskFailed bool
	// nextStallWarning is the monotonic time before which that warning is not repeated.
	nextStallWarning time.Duration
}

// Open loads the keys and opens the data directory. Each
// error names the file at fault. The caller must call Close.
func Open(options Options) (*Node, error) {
	clusterConfig := options.Config
	keys, err := config.LoadKeys(clusterConfig.KeyFile)
	if err != nil {
		return nil, err
	}
	n := &Node{
		options: options, files: hostio.FS{FS: options.Host.FS}, log: newLogQueue(options.Logger), votesQueued: make(chan struct{}, 1), flushes: newFlushHandoff(),
		keyring: wire.NewKeyring(clusterConfig.Cluster),
	}
	n.setKeys(keys)
	n.setConfiguration(clusterConfig)
	identity := storage.Identity{ClusterID: clusterConfig.ClusterID, ControllerID: options.ID, Committee: storage.NewCommittee(&clusterConfig.Cluster)}
	store, recovered, err := storage.Open(&n.files, options.DataDirectory, identity, clusterConfig.Cluster.RetentionSlots)
	if err != nil {
		return nil, err
	}
	n.store = store
	startedAt := n.readClock().Wall
	store.BufferStart(startedAt)
	store.BufferShadowMode(startedAt, clusterConfig.Cluster.Policy.IsShadow)
	n.engine = protocol.NewEngine(protocol.Config{
		ID: options.ID, Topology: overlay.NewTopology(clusterConfig.Cluster), Authenticator: n.keyring,
		History: store, Horizon: recovered.Horizon, Votes: recovered.Votes, LastOutput: recovered.LastOutput, Seed: rand.Uint64(),
	}, n.readClock())
	n.reportRecovery(recovered)
	return n, nil
}

// Run runs the controller until ctx ends. It syncs the history before it returns.
func (n *Node) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	for _, work := range []func(context.Context){n.runVoteSyncs, n.runHistoryFlushes, n.runHistorySyncs, n.runKeyReloads, n.log.writeEntries} {
		workers.Go(func() { work(ctx) })
	}
	context.AfterFunc(ctx, n.stopLoop)
	err := n.options.Host.Transport.Run(n.handleWake)
	cancel()
	n.stopLoop()
	workers.Wait()
	return errors.Join(err, n.store.SyncHistory())
}

// stopLoop ends all engine calls and wakes the event loop.
func (n *Node) stopLoop() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !n.isStopped {
		n.isStopped = true
		n.store.BufferStop(n.readClock().Wall)
		n.options.Host.Transport.SetDeadline(0)
	}
}

// Close releases the data directory. Run, if called, must have returned.
func (n *Node) Close() error {
	n.stopLoop()
	return n.store.Close()
}
