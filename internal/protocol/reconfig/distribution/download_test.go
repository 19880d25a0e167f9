package distribution

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
)

// testController is a distributor whose receiver needs epoch 2 urgently, without a base that a peer holds.
type testController struct {
	fixture     *componenttest.Fixture
	items       *catalog.Catalog
	distributor *Distributor
	isSuspended bool
	// base, unless it is 0, is a base that the peers hold.
	base model.ConfigurationHash
}

func (c *testController) GetNeed(bool) Need {
	if c.items.FindCommitted(2) != nil || c.isSuspended {
		return Need{}
	}
	return Need{Key: wire.ConfigurationKey{Epoch: 2}, Base: max(c.base, 1), IsUrgent: true}
}

func (c *testController) AddFetchedItem(item *catalog.Item, finish func()) {
	c.items.AddItem(item)
	finish()
}

// runUntil also runs the tasks, which take no time.
func (c *testController) runUntil(now time.Duration) {
	c.fixture.RunUntil(now, c.distributor)
	tasks := c.fixture.Effects.Tasks
	c.fixture.Effects.Tasks = nil
	for _, task := range tasks {
		task.Run()
		task.Finish()
	}
}

// countJoinSlots returns after how many slots the last of 19 new sites among 1,019 holds a configuration of about 10 kB.
func countJoinSlots(isDown func(model.NodeID) bool) model.Slot {
	const holderCount, size, maxSlotCount = 1000, 1019, 40
	topology := overlay.NewTopology(model.NewCluster(size, 30, 20))
	next := *catalog.New(0, topology, nil, nil).GetCurrent().Configuration
	next.Epoch = 2
	next.Attachment = make([]byte, 10_000-compressItem(wire.ConfigurationKey{}, catalog.NewItem(next), nil).size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(next.Attachment)
	item := catalog.NewItem(next).BuildCommitted(componenttest.Slot)

	controllers, now := make([]*testController, size), componenttest.Slot.GetStart()
	getController := func(id model.NodeID) *testController {
		if controllers[id] == nil {
			c := &testController{fixture: componenttest.New(topology, id), items: catalog.New(id, topology, nil, nil)}
			if c.fixture.SetTime(now); id < holderCount {
				c.items.AddItem(item)
			}
			controllers[id], c.distributor = c, New(c.fixture.Context, c.fixture.Schedule, c.items, c)
		}
		return controllers[id]
	}
	for id := model.NodeID(holderCount); id < size; id++ {
		getController(id).distributor.StartSlot()
	}
	for isFetching := true; isFetching && model.GetSlot(now) < componenttest.Slot+maxSlotCount; now += time.Millisecond {
		isFetching = false
		for _, c := range controllers {
			if c == nil {
				continue
			}
			c.runUntil(now)
			sent := componenttest.TakeSent[wire.Message](c.fixture)
			for index, to := range sent.To {
				switch message := sent.Messages[index].(type) {
				case *wire.ChunkRequest:
					if !isDown(to) {
						getController(to).distributor.HandleRequest(c.fixture.ID, message)
					}
				case *wire.Chunk:
					getController(to).distributor.HandleChunk(c.fixture.ID, message)
				}
			}
			isFetching = isFetching || c.GetNeed(true).IsUrgent
		}
	}
	return model.GetSlot(now) - componenttest.Slot + 1
}

func TestNewSitesFetchALargeConfigurationWithinThreeSlots(t *testing.T) {
	if slotCount := countJoinSlots(func(model.NodeID) bool { return false }); slotCount > 3 {
		t.Errorf("the last download took %d slots, expected at most 3", slotCount)
	}
}

func TestRotatingDownloadFinishesWhilePeersAreDown(t *testing.T) {
	if slotCount := countJoinSlots(func(id model.NodeID) bool { return id%7 < 2 }); slotCount > 16 {
		t.Errorf("the last download took %d slots, expected at most 16", slotCount)
	}
}

// Each source has a round trip of 30 ms, and the first two further ones are down.
func TestReturningSiteFetchesALargeDifferenceFromSeveralPeers(t *testing.T) {
	const size, payloadBytes, delay, maxSlotCount = 80, 100_000, 15 * time.Millisecond, 16
	topology := overlay.NewTopology(model.NewCluster(size, 3, 4))
	file := catalog.New(0, topology, nil, nil).GetCurrent()
	next := *file.Configuration
	next.Epoch, next.Attachment = 2, make([]byte, payloadBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(next.Attachment)
	item, controllers := catalog.NewItem(next).BuildCommitted(componenttest.Slot), make([]*testController, size)
	for id := range model.NodeID(size) {
		c := &testController{fixture: componenttest.New(topology, id), items: catalog.New(id, topology, nil, nil), base: file.Hash}
		if id != size-1 {
			c.items.AddItem(item)
		}
		controllers[id], c.distributor = c, New(c.fixture.Context, c.fixture.Schedule, c.items, c)
	}
	receiver, deliveries, askedPeers := controllers[size-1], map[time.Duration][]func(){}, []model.NodeID(nil)
	receiver.distributor.StartSlot()
	for now := componenttest.Slot.GetStart(); receiver.items.FindCommitted(2) == nil; now += time.Millisecond {
		if model.GetSlot(now) >= componenttest.Slot+maxSlotCount {
			t.Fatalf("received %d bytes in %d slots, expected %d", len(receiver.distributor.download.received.data), maxSlotCount, payloadBytes)
		}
		for _, c := range controllers {
			c.runUntil(now)
			sent := componenttest.TakeSent[wire.Message](c.fixture)
			for index, to := range sent.To {
				if c == receiver && !slices.Contains(askedPeers, to) {
					askedPeers = append(askedPeers, to)
				}
				deliveries[now+delay] = append(deliveries[now+delay], func() {
					if chunk, isChunk := sent.Messages[index].(*wire.Chunk); isChunk {
						receiver.distributor.HandleChunk(c.fixture.ID, chunk)
					} else if rank := slices.Index(askedPeers, to); rank != 1 && rank != 2 {
						controllers[to].distributor.HandleRequest(c.fixture.ID, sent.Messages[index].(*wire.ChunkRequest))
					}
				})
			}
		}
		for _, deliver := range deliveries[now] {
			deliver()
		}
	}
	if len(askedPeers) > maxSources+2 {
		t.Errorf("%d peers were asked, expected at most %d", len(askedPeers), maxSources+2)
	}
}

func TestFastSiteBehindATrunkAsksNoNarrowPeer(t *testing.T) {
	const size, fastPeriod = 200, 7
	cluster := model.NewCluster(size, 3, 4)
	cluster.TrunkKbitPerSecond, cluster.Links = 2000, slices.Repeat([]model.Link{cluster.Link}, size)
	for id := range cluster.Links {
		if cluster.Links[id].RateKbitPerSecond, cluster.Links[id].BudgetPerSlot = 64, 16; id%fastPeriod == 0 {
			cluster.Links[id].RateKbitPerSecond, cluster.Links[id].BudgetPerSlot = 10_000, 512
		}
	}
	topology := overlay.NewTopology(cluster)
	c := &testController{fixture: componenttest.New(topology, 0), items: catalog.New(0, topology, nil, nil)}
	c.distributor = New(c.fixture.Context, c.fixture.Schedule, c.items, c)
	for range 100 {
		if peer := c.distributor.choosePeer(); peer%fastPeriod != 0 {
			t.Fatalf("peer=%d has link=%+v, expected one with 10000 kbit/s", peer, cluster.Links[peer])
		}
	}
}

func TestInterruptedDownloadKeepsItsChunks(t *testing.T) {
	topology := overlay.NewTopology(model.NewCluster(7, 1, 2))
	c := &testController{fixture: componenttest.New(topology, 0), items: catalog.New(0, topology, nil, nil)}
	c.distributor = New(c.fixture.Context, c.fixture.Schedule, c.items, c)
	c.distributor.UpdateNeed()
	c.distributor.HandleChunk(1, &wire.Chunk{ChunkRequest: wire.ChunkRequest{Key: wire.ConfigurationKey{Epoch: 2}}, Size: 1000, Data: "chunk"})
	for _, c.isSuspended = range []bool{true, false} {
		c.distributor.UpdateNeed()
	}
	c.distributor.sendRequest()
	if request := componenttest.TakeSent[*wire.ChunkRequest](c.fixture).Messages[0]; request.Offset != len("chunk") {
		t.Errorf("request=%+v, expected Offset=5", request)
	}
}
