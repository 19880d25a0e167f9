package plan

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
)

const (
	// assumedSyncTime is an acceptor's fsync, as in the simulator.
	assumedSyncTime = time.Millisecond
	// slowestPathJitter is the share of the jitter range that a hop adds on the slowest of many paths.
	slowestPathJitter = 0.7
)

// pathModel computes the duration of each phase on the protocol's tree, without loss.
type pathModel struct {
	*overlay.Topology
}

// getHop returns the time from a send on an idle link to its delivery, on the slowest path of a wave.
func (m pathModel) getHop(gap time.Duration) time.Duration {
	link := m.Cluster.Link
	return link.Delay + time.Duration(slowestPathJitter*float64(link.Jitter)) + 2*gap
}

// listArrivals returns the time after the root's first send at which each position receives a message.
func (m pathModel) listArrivals(gap time.Duration) []time.Duration {
	arrivals := make([]time.Duration, len(m.Tree.Positions))
	send := func(parent *overlay.Position, start time.Duration) {
		for sendIndex, child := range parent.Children {
			arrivals[child] = start + m.getHop(gap) + time.Duration(sendIndex)*gap
		}
	}
	// In preorder, a parent precedes its children.
	send(&m.Tree.Root, 0)
	for index := range m.Tree.Positions {
		send(&m.Tree.Positions[index], arrivals[index])
	}
	return arrivals
}

// getGatherTime returns when position has heard from its whole subtree, if position i is ready to send at readyTimes[i].
func (m pathModel) getGatherTime(position *overlay.Position, readyTimes []time.Duration, gap time.Duration) time.Duration {
	var sendTimes []time.Duration
	for _, child := range position.Children {
		sendTimes = append(sendTimes, max(readyTimes[child], m.getGatherTime(&m.Tree.Positions[child], readyTimes, gap)))
	}
	slices.Sort(sendTimes)
	var end time.Duration
	for _, sendTime := range sendTimes {
		end = max(end+gap, sendTime+m.getHop(gap))
	}
	return end
}

// getVoteTime returns the time from the first proposal until a coordinator has a quorum of votes.
func (m pathModel) getVoteTime() time.Duration {
	link, gap := m.Cluster.Link, m.Timing.Gap
	// A quorum does not wait for the slowest path, so each hop has the mean jitter.
	return 2*(link.Delay+link.Jitter/2+2*gap) + time.Duration(m.Quorums.Majority)*gap + assumedSyncTime
}

// calmSchedule holds the offsets from the slot start of a slot without faults or loss, in which every controller proposes.
type calmSchedule struct {
	decided, known time.Duration
	// decisionArrivals and certificateArrivals are indexed by position.
	decisionArrivals, certificateArrivals []time.Duration
}

func (m pathModel) getCalmSchedule(sizes payloadSizes) calmSchedule {
	getGap, root := m.Cluster.Link.GetSerializationTime, &m.Tree.Root
	spreadFrom := func(start time.Duration, payloadBytes int) []time.Duration {
		arrivals := m.listArrivals(getGap(payloadBytes))
		for index := range arrivals {
			arrivals[index] += start
		}
		return arrivals
	}
	collected := m.getGatherTime(root, make([]time.Duration, len(m.Tree.Positions)), getGap(sizes.offer))
	decisionArrivals := spreadFrom(min(collected, m.Timing.Collect)+m.getVoteTime(), sizes.decide)
	certificateArrivals := spreadFrom(m.getGatherTime(root, decisionArrivals, getGap(sizes.ack)), sizes.certificate)
	return calmSchedule{slices.Max(decisionArrivals), slices.Max(certificateArrivals), decisionArrivals, certificateArrivals}
}
