package clocksync_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/liveness/clocksync"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/clock"
)

var seedCount = flag.Uint64("clock-seeds", 40, "number of seeds for each property of the synchronizers")

const tickDuration = 2 * time.Millisecond

// host is one synchronizer with its own clocks and link.
type host struct {
	*fixture
	// wallOffset is the wall clock's error, and driftPPM that of the monotonic clock's rate.
	wallOffset, driftPPM       time.Duration
	uplinkDelay, downlinkDelay time.Duration
	partitionIndex             int
	configurations             []*model.Configuration
}

type delivery struct {
	at       time.Duration
	from, to model.NodeID
	message  wire.Message
}

// network connects the synchronizers of a small cluster. Each of them decides every slot at once, and drafts its own roster.
type network struct {
	random     *rand.Rand
	topology   *overlay.Topology
	hosts      []*host
	deliveries []delivery
	elapsed    time.Duration
	maxDelay   time.Duration
}

// newNetwork returns 3, 5 or 7 acceptors, and no started host.
func newNetwork(seed uint64) *network {
	n := &network{random: rand.New(rand.NewPCG(seed, 0))}
	size := [][2]int{{4, 1}, {10, 1}, {9, 2}}[seed%3]
	n.topology, n.maxDelay = overlay.NewTopology(model.NewCluster(size[0], size[1], 1)), time.Millisecond<<n.random.IntN(6)
	first := &model.Configuration{Epoch: 1, ConfigurationContent: model.ConfigurationContent{Cluster: n.topology.Cluster}}
	first.Cluster.Committee = n.topology.Committee
	for range size[0] {
		n.hosts = append(n.hosts, &host{driftPPM: n.drawSigned(model.MaxClockRatePPM), configurations: []*model.Configuration{first}})
	}
	return n
}

func (n *network) drawSigned(limit time.Duration) time.Duration {
	return time.Duration(n.random.Int64N(int64(2*limit+1))) - limit
}

func (n *network) getTrueTime() time.Duration { return componenttest.Slot.GetStart() + n.elapsed }

func (n *network) setClocks(h *host) {
	h.Instant = model.Instant{Wall: n.getTrueTime() + h.wallOffset, Monotonic: time.Hour + n.elapsed + n.elapsed*h.driftPPM/1e6}
	h.Now = h.Instant.Wall
}

func (n *network) startHost(id int) {
	h := n.hosts[id]
	h.fixture = &fixture{Fixture: componenttest.New(n.topology, model.NodeID(id)), members: n.topology.Initial}
	n.setClocks(h)
	h.Random, h.log = n.random, h.NewLogWithoutFloor()
	h.log.AdoptConfigurations(h.configurations)
	h.Synchronizer = clocksync.New(h.Context, h.Schedule, h.log, h.Stubs)
	h.AdoptCurrentTerm()
}

// injectFault restarts a host, or changes its link, its partition or its clock bound.
func (n *network) injectFault() {
	id := n.random.IntN(len(n.hosts))
	switch h := n.hosts[id]; n.random.IntN(4) {
	case 0:
		n.startHost(id)
	case 1:
		h.uplinkDelay, h.downlinkDelay = max(0, n.drawSigned(n.maxDelay)), max(0, n.drawSigned(n.maxDelay))
	case 2:
		h.partitionIndex = n.random.IntN(3) / 2
	default:
		h.setAgreedDelay(uint8(50 * n.random.IntN(2)))
	}
}

// runTick advances by tickDuration, with four faults per second on average.
func (n *network) runTick() {
	n.elapsed += tickDuration
	for id, h := range n.hosts {
		if h.fixture == nil {
			n.startHost(id)
		}
	}
	if n.random.Int64N(int64(model.SlotDuration/tickDuration)) == 0 {
		n.injectFault()
	}
	for _, h := range n.hosts {
		n.runHost(h)
	}
	n.deliveries = slices.DeleteFunc(n.deliveries, func(d delivery) bool { return d.at <= n.elapsed })
}

func (n *network) runHost(h *host) {
	n.setClocks(h)
	h.UpdateLeaseFrame()
	now, protocolTime := h.Instant, h.GetProtocolTime(h.Instant)
	if h.Now = protocolTime; model.GetSlot(protocolTime) > h.Slot {
		h.SetTime(protocolTime)
		h.Instant = now
		h.AdoptCurrentTerm()
		h.StartSlot()
	}
	for _, d := range n.deliveries {
		if d.at > n.elapsed || d.to != h.ID || n.hosts[d.from].partitionIndex != h.partitionIndex {
			continue
		}
		switch message := d.message.(type) {
		case *wire.Probe:
			h.HandleProbe(d.from, message)
		case *wire.ProbeReply:
			h.HandleProbeReply(d.from, message)
		}
	}
	for h.GetNextDue() <= h.Now {
		h.HandleTimer(h.PopTimer())
	}
	for _, bundle := range h.Outbox {
		n.deliveries = append(n.deliveries, delivery{n.elapsed + 1 + h.uplinkDelay + n.hosts[bundle.To].downlinkDelay, h.ID, bundle.To, bundle.GetMessages()[0]})
	}
	h.Outbox, h.Now = nil, h.GetProtocolTime(now)
	h.UpdateLeaseFrame()
}

// requireOverlappingLeaseFrames requires what keeps a mark from being early: no controller is certain that a time has passed which another is certain has not.
func (n *network) requireOverlappingLeaseFrames(t *testing.T) (frameCount int) {
	latestLow, earliestHigh := time.Duration(0), model.Never
	for _, h := range n.hosts {
		if frame := h.GetLeaseFrame(); frame.IsCurrent(h.Instant) {
			bounds := frame.GetBounds(h.Instant.Monotonic)
			latestLow, earliestHigh, frameCount = max(latestLow, bounds.Low), min(earliestHigh, bounds.High), frameCount+1
		}
	}
	if gap := latestLow - earliestHigh; gap > timeconst.SkewAllowance {
		t.Fatalf("after %v, two lease frames have gap=%v, expected at most %v", n.elapsed, gap, timeconst.SkewAllowance)
	}
	return frameCount
}

func runSeeds(t *testing.T, checkProperty func(t *testing.T, n *network) (checkCount int)) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			if checkCount := checkProperty(t, newNetwork(seed)); checkCount < 1000 {
				t.Errorf("checkCount=%d, expected at least 1,000", checkCount)
			}
		})
	}
}

func TestVerifiedClocksAreWithinTheToleranceAndTheRealDelays(t *testing.T) {
	runSeeds(t, func(t *testing.T, n *network) (verifiedCount int) {
		// A sample passes two links and waits for a tick, and so does the frame on its way to a dependent.
		limit := timeconst.ClockTolerance + 2*(2*n.maxDelay+tickDuration)
		for n.elapsed < 20*time.Second {
			id := n.random.IntN(len(n.hosts))
			if n.random.IntN(200) == 0 && !slices.Contains(n.topology.Committee[:n.topology.Quorums.Majority], model.NodeID(id)) {
				h := n.hosts[id]
				h.wallOffset = []time.Duration{0, limit + 10*time.Millisecond, n.drawSigned(2 * limit), h.wallOffset + 5*time.Millisecond}[n.random.IntN(4)]
			}
			n.runTick()
			n.requireOverlappingLeaseFrames(t)
			for _, h := range n.hosts {
				if !h.IsVerifiedAt(h.Instant) {
					continue
				}
				if verifiedCount++; h.wallOffset.Abs() > limit+2*clock.GetDrift(n.elapsed) {
					t.Fatalf("after %v, controller=%d is verified with wallOffset=%v, expected at most %v and the drift", n.elapsed, h.ID, h.wallOffset, limit)
				}
			}
		}
		return verifiedCount
	})
}

func TestLeaseFramesOverlapAcrossAChangeOfTheCommittee(t *testing.T) {
	runSeeds(t, func(t *testing.T, n *network) (frameCount int) {
		next := *n.hosts[0].configurations[0]
		next.Epoch, next.Term, next.StartSlot = 2, 1, componenttest.Slot+model.Slot(8+n.random.IntN(16))
		others := slices.DeleteFunc(next.Cluster.ListMembers(), n.topology.IsAcceptor)
		next.Cluster.Committee = slices.Concat(others, n.topology.Committee)[:len(n.topology.Committee)]
		difference := n.drawSigned(n.topology.GetClockBound(componenttest.Slot, n.topology.Initial, others[0]))
		for _, id := range next.Cluster.Committee[:n.topology.Quorums.Majority] {
			n.hosts[id].wallOffset = difference
		}
		for _, h := range n.hosts {
			h.configurations = append(h.configurations, &next)
		}
		for n.elapsed < 25*time.Second {
			n.runTick()
			frameCount += n.requireOverlappingLeaseFrames(t)
		}
		return frameCount
	})
}
