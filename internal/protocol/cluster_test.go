package protocol_test

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/migration"
	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/terms"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const (
	// With a budget of 32, eight controllers have relays, leaves, acceptors and others.
	clusterSize, clusterBudget = 8, 32
	launchTime                 = 1_800_000_000 * time.Second
	stepDuration               = 5 * time.Millisecond
)

type member struct {
	// engine is nil while the controller is stopped.
	engine *protocol.Engine
	files  *memfs.FS
	// emptyDisk is the state of a disk without a vote log.
	emptyDisk    model.DiskState
	isDiskCopied bool
	topology     *overlay.Topology
	store        *storage.Store
	// configurations holds the stored records in ascending order of epoch.
	configurations []model.ConfigurationRecord
	clockStep      time.Duration
	inbox          [][]byte
	// unconfirmedSync is confirmed in the next step.
	// deferredTasks holds the tasks for which defersTask, which can be nil, has reported true.
	defersTask         func(protocol.Task) bool
	deferredTasks      []protocol.Task
	unconfirmedSync    uint64
	maxProtocolVersion int
	// skipsOriginCheck makes every change pass as one of the origin's own key.
	skipsOriginCheck bool
	// losesConfigurations makes each write of a configuration fail.
	losesConfigurations bool
	// isDiskStalled withholds the confirmation of unconfirmedSync, and of each model.FileWrite.
	isDiskStalled bool
}

// cluster runs real engines, keys and stores in steps. Unlike the simulator, it lets a test call the engines.
type cluster struct {
	t         *testing.T
	keyring   *wire.Keyring
	tagTerms  *terms.Table
	members   []member
	clusterID string
	seed      uint64
	elapsed   time.Duration
	output    protocol.Effects
	// isLost, if it is set, decides whether the network loses a datagram.
	isLost func(from model.NodeID, datagram protocol.Datagram) bool
	// onEvent, if it is set, gets every event.
	onEvent func(id model.NodeID, event *model.Event)
}

// newCluster returns a cluster that has not run yet, with one controller for each of topologies.
func newCluster(t *testing.T, topologies []*overlay.Topology, seed uint64) *cluster {
	c := &cluster{t: t, keyring: wire.NewKeyring("test"), members: make([]member, len(topologies)), clusterID: "test", seed: seed}
	c.keyring.SetKeys([]byte("test key"))
	for index, topology := range topologies {
		c.members[index] = member{topology: topology, files: memfs.New(), emptyDisk: model.DiskUnused}
		c.startMembers(model.NodeID(index))
	}
	c.tagTerms = terms.NewTable(c.members[0].engine.GetConfiguration())
	return c
}

func (c *cluster) startMembers(ids ...model.NodeID) {
	for _, id := range ids {
		started := &c.members[id]
		store, recovered, err := storage.Open(migration.NewFS(started.files, nil), "data", storage.Identity{ClusterID: c.clusterID, ControllerID: id}, started.topology.Cluster.RetentionSlots)
		testutil.RequireNoError(c.t, err)
		if recovered.Disk == model.DiskEmpty {
			recovered.Disk = started.emptyDisk
		} else if started.isDiskCopied {
			recovered.Disk = model.DiskCopied
		}
		started.store, started.inbox, started.unconfirmedSync = store, nil, 0
		var files [model.FileCount][]byte
		for file := range model.FileCount {
			files[file], err = store.LoadFile(file)
			testutil.RequireNoError(c.t, err)
		}
		started.engine = protocol.NewEngine(protocol.Config{
			ID: id, Topology: started.topology, Authenticator: c.keyring, History: store, Configurations: started.configurations, Seed: c.seed + uint64(c.elapsed),
			Horizon: recovered.Horizon, Votes: recovered.Votes, Seal: recovered.Seal, Disk: recovered.Disk, LastOutput: recovered.LastOutput,
			RecoveryState: recovered.RecoveryState, Transitions: recovered.Transitions, MaxProtocolVersion: started.maxProtocolVersion,
			OpenFeeders: recovered.OpenFeeders, Files: files, IsCopied: started.isDiskCopied,
			IsOwnKeyChange: func(_, _ *model.Configuration) bool { return c.members[id].skipsOriginCheck },
		}, c.getInstant(id))
	}
}

// stopMembers stops the controllers cleanly.
func (c *cluster) stopMembers(ids ...model.NodeID) {
	for _, id := range ids {
		stopped := &c.members[id]
		testutil.RequireNoError(c.t, errors.Join(stopped.store.SyncHistory(), stopped.store.Close()))
		stopped.engine = nil
	}
}

// startCluster returns a cluster whose controllers are all live.
func startCluster(t *testing.T) *cluster {
	parameters := model.NewCluster(clusterSize, 1, 2)
	parameters.Link.BudgetPerSlot, parameters.RetentionSlots = clusterBudget, model.MinRetentionSlots
	c := newCluster(t, slices.Repeat([]*overlay.Topology{overlay.NewTopology(parameters)}, clusterSize), 1)
	c.runFor(4 * time.Second)
	for id := range model.NodeID(clusterSize) {
		if status := c.getStatus(id); !status.Live {
			t.Fatalf("status=%+v, expected a live controller", status)
		}
	}
	return c
}

func (c *cluster) getInstant(id model.NodeID) model.Instant {
	return model.Instant{Wall: launchTime + c.elapsed + c.members[id].clockStep, Monotonic: time.Minute + c.elapsed}
}

func (c *cluster) getStatus(id model.NodeID) model.Status {
	c.members[id].engine.ObserveClock(c.getInstant(id), &c.output)
	c.applyOutput(id)
	return c.members[id].engine.GetStatus(c.getInstant(id))
}

func (c *cluster) storeConfigurations(id model.NodeID) {
	owner := &c.members[id]
	if owner.losesConfigurations {
		return
	}
	for _, record := range c.output.Configurations {
		owner.configurations = append(slices.DeleteFunc(owner.configurations, func(stored model.ConfigurationRecord) bool { return stored.Epoch == record.Epoch }), record)
		slices.SortFunc(owner.configurations, func(a, b model.ConfigurationRecord) int { return cmp.Compare(a.Epoch, b.Epoch) })
	}
	if c.output.ConfigurationSequence != 0 {
		owner.engine.HandleConfigurationSync(c.getInstant(id), c.output.ConfigurationSequence, &c.output)
	}
}

func (c *cluster) storeFiles(id model.NodeID) {
	owner := &c.members[id]
	for index := 0; index < len(c.output.Files) && !owner.isDiskStalled; index++ {
		write := c.output.Files[index]
		testutil.RequireNoError(c.t, owner.store.SaveFile(write.File, write.Contents))
		owner.engine.HandleFileSync(c.getInstant(id), write.File, write.Version, &c.output)
	}
}

// runTasks runs the tasks of the last call, and those that they start, in no time.
func (c *cluster) runTasks(id model.NodeID) {
	for len(c.output.Tasks) > 0 {
		task := c.output.Tasks[0]
		c.output.Tasks = c.output.Tasks[1:]
		if owner := &c.members[id]; owner.defersTask != nil && owner.defersTask(task) {
			owner.deferredTasks = append(owner.deferredTasks, task)
			continue
		}
		task.Run()
		c.members[id].engine.HandleTask(c.getInstant(id), task, &c.output)
	}
}

func (c *cluster) applyOutput(id model.NodeID) {
	c.runTasks(id)
	c.storeConfigurations(id)
	c.storeFiles(id)
	c.runTasks(id)
	for index := 0; index < len(c.output.Events) && c.onEvent != nil; index++ {
		c.onEvent(id, &c.output.Events[index])
	}
	store := c.members[id].store
	store.BufferOutputs(c.getInstant(id), c.output.Events)
	store.BufferTransitions(c.output.Transitions)
	store.BufferOpenFeeders(c.output.OpenFeeders)
	store.BufferEmptyVoteLog(c.output.EmptyVoteLog)
	if store.RaisePrunedEnd(c.output.PrunedEnd); c.output.SyncSequence != 0 {
		store.BufferSeal(c.output.Seal)
		store.BufferRecoveryState(c.output.RecoveryState)
		testutil.RequireNoError(c.t, store.AppendVotes(c.output.Horizon, c.output.Votes))
	}
	// An injected message can state a false decision.
	if err := c.members[id].store.WriteRecords(c.output.Records); err != nil && !errors.Is(err, storage.ErrConflictingDecision) {
		c.t.Fatalf("controller=%d: records=%+v: %v", id, c.output.Records, err)
	}
	for _, datagram := range c.output.Datagrams {
		if datagram.To == id || len(datagram.Payload) > wire.MaxDatagramBytes {
			c.t.Fatalf("controller=%d sent %d bytes to controller=%d", id, len(datagram.Payload), datagram.To)
		}
		if (c.isLost == nil || !c.isLost(id, datagram)) && int(datagram.To) < len(c.members) && c.members[datagram.To].engine != nil {
			c.members[datagram.To].inbox = append(c.members[datagram.To].inbox, datagram.Payload)
		}
	}
	c.members[id].unconfirmedSync = max(c.members[id].unconfirmedSync, c.output.SyncSequence)
	c.output.Reset()
}

func (c *cluster) deliverDatagram(id model.NodeID, payload []byte) {
	c.members[id].engine.HandleDatagram(c.getInstant(id), protocol.Packet{Payload: payload}, &c.output)
	c.applyOutput(id)
}

func (c *cluster) runFor(duration time.Duration) {
	for end := c.elapsed + duration; c.elapsed < end; {
		c.elapsed += stepDuration
		for id := range model.NodeID(len(c.members)) {
			if c.members[id].engine != nil {
				c.stepMember(id)
			}
		}
	}
}

func (c *cluster) stepMember(id model.NodeID) {
	stepped, now := &c.members[id], c.getInstant(id)
	if sequence := stepped.unconfirmedSync; sequence != 0 && !stepped.isDiskStalled {
		stepped.unconfirmedSync = 0
		stepped.engine.HandleSync(now, sequence, &c.output)
		c.applyOutput(id)
	}
	for _, payload := range stepped.inbox {
		c.deliverDatagram(id, payload)
	}
	stepped.inbox = nil
	if stepped.engine.GetNextWake() <= now.Monotonic {
		stepped.engine.HandleTimer(now, &c.output)
		c.applyOutput(id)
	}
}

// newEndpoint returns an endpoint that seals datagrams in the name of a controller that holds tagTerms, by default that of epoch 1.
func (c *cluster) newEndpoint(id model.NodeID) *wire.Endpoint {
	endpoint := wire.NewEndpoint(id, len(c.members), c.keyring, 0, 0)
	endpoint.GetTagContext = c.tagTerms.GetTagContext
	return endpoint
}
