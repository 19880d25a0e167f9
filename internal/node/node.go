// Package node runs one controller: it drives the protocol engine with a UDP
// socket, the host clocks and a data directory, and is the API's backend.
//
// One mutex guards the engine. The event loop, the disk goroutines and API
// requests each take it and call the engine directly, so no input waits for a
// hand-over between threads. Nothing syncs or logs synchronously under it, and
// nothing writes under it to a disk that is known to be slow.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/node/hostio"
	"github.com/mistral-grid/gridpact/internal/node/labcontrol"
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
	FS            storage.FS
	// ListenAddress is the local UDP address. The zero value selects the controller's address in Config.
	ListenAddress netip.AddrPort
	Logger        *slog.Logger
	// BackgroundWrites keeps history writes off the event loop even while the disk is
	// fast, so that the first write to a disk that turns slow cannot block the loop. It
	// is off by default because it costs about 0.25 ms of CPU per slot, which delays
	// decisions by 10 ms where 50 controllers share a core. Turn it on where a
	// controller has a host of its own. See journal/write-buffer.md.
	BackgroundWrites bool
	// Lab turns on link emulation and fault injection. It is nil in production.
	Lab *labcontrol.Server
}

// Node is one controller.
type Node struct {
	options Options
	store   *storage.Store
	log     *logQueue
	// votesQueued wakes the goroutine that syncs pendingVotes.
	votesQueued   chan struct{}
	flushes       *flushHandoff
	files         hostio.FS
	diskMonitor   diskMonitor
	hub           backend.Hub
	configuration atomic.Pointer[backend.Configuration]

	// mutex guards all fields below.
	mutex     sync.Mutex
	isStopped bool
	clock     hostio.Clock
	socket    *hostio.Socket
	poller    *hostio.Poller
	// timerDeadline is the monotonic time for which the poller's timer is set.
	timerDeadline time.Duration
	engine        *protocol.Engine
	output        protocol.Effects
	keyring       *wire.Keyring
	keys          config.Keys
	pendingVotes  voteBatch
	// lastUserProposalSlot is the last slot for which a proposal from the API or Modbus stands.
	lastUserProposalSlot model.Slot
	hasDiskFailed        bool
	sentDatagrams        *atomic.Uint64
	// nextSendWarning and nextStallWarning are the monotonic times before which that warning is not repeated.
	nextSendWarning, nextStallWarning time.Duration
	lab                               *labState
}

// Open loads the keys, opens the data directory and binds the UDP socket. Each
// error names the file or address at fault. The caller must call Close.
func Open(options Options) (*Node, error) {
	clusterConfig := options.Config
	if options.Lab != nil && len(options.Lab.Settings.Profiles) != len(clusterConfig.Controllers) {
		return nil, fmt.Errorf("lab settings have %d link profiles, expected %d", len(options.Lab.Settings.Profiles), len(clusterConfig.Controllers))
	}
	keys, err := config.LoadKeys(clusterConfig.KeyFile)
	if err != nil {
		return nil, err
	}
	n := &Node{
		options: options, files: hostio.FS{FS: options.FS}, log: newLogQueue(options.Logger), votesQueued: make(chan struct{}, 1), flushes: newFlushHandoff(),
		timerDeadline: model.Never, keyring: wire.NewKeyring(clusterConfig.Cluster), sentDatagrams: new(atomic.Uint64),
	}
	n.setKeys(keys)
	n.setConfiguration(clusterConfig)
	// The socket comes first, so that a wrong --id that collides with a running controller does not claim a directory.
	if err := n.openSocket(); err != nil {
		return nil, err
	}
	identity := storage.Identity{ClusterID: clusterConfig.ClusterID, ControllerID: options.ID}
	store, recovered, err := storage.Open(&n.files, options.DataDirectory, identity, clusterConfig.Cluster.RetentionSlots)
	if err != nil {
		return nil, errors.Join(err, n.poller.Close(), n.socket.Close())
	}
	n.store = store
	if options.Lab != nil {
		n.enableLab()
	}
	n.engine = protocol.NewEngine(protocol.Config{
		ID: options.ID, Topology: overlay.NewTopology(clusterConfig.Cluster), Authenticator: n.keyring,
		History: store, Horizon: recovered.Horizon, Votes: recovered.Votes, Seed: rand.Uint64(),
	}, n.readClock())
	n.reportRecovery(recovered)
	return n, nil
}

func (n *Node) openSocket() (err error) {
	address, configured := n.options.ListenAddress, n.options.Config.Controllers[n.options.ID].Address
	if !address.IsValid() {
		address = configured
	}
	if address.Addr().Is4() != configured.Addr().Is4() {
		return fmt.Errorf("listen address=%s, expected the IP version of the cluster address %s", address, configured)
	}
	if n.socket, err = hostio.Listen(address); err != nil {
		return err
	}
	if n.poller, err = hostio.NewPoller(n.socket); err != nil {
		return errors.Join(err, n.socket.Close())
	}
	return nil
}

// Run runs the controller until ctx ends or, in lab mode, the launcher
// disconnects. It syncs the history before it returns.
func (n *Node) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	for _, work := range []func(context.Context){n.runVoteSyncs, n.runHistoryFlushes, n.runHistorySyncs, n.runKeyReloads, n.log.writeEntries} {
		workers.Go(func() { work(ctx) })
	}
	if n.lab != nil {
		go func() {
			n.serveLabCommands()
			cancel()
		}()
	}
	context.AfterFunc(ctx, n.stopLoop)
	err := n.poller.Run(n.handleWake)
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
		n.poller.SetTimer(0)
	}
}

// Close releases the socket and the data directory. Run, if called, must have returned.
func (n *Node) Close() error {
	n.stopLoop()
	return errors.Join(n.poller.Close(), n.socket.Close(), n.store.Close())
}
