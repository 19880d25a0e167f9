package bounds

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// minPayloadBytes is a bare setpoint, without a slot number or a MAC.
const minPayloadBytes = 4

// GetBroadcastTime returns the optimum of the postal model: the time until
// controllerCount controllers, the source included, hold a message, if each
// sends once per gap and a message arrives hop after its send starts.
func GetBroadcastTime(controllerCount int, gap, hop time.Duration) time.Duration {
	// Each send causes two later ones: the sender's next, and the receiver's first.
	// Both sequences ascend, so the next send is the smaller of their heads.
	sendTimes := []time.Duration{0}
	for senderIndex, receiverIndex := 0, 0; len(sendTimes) < controllerCount-1; {
		if next, first := sendTimes[senderIndex]+gap, sendTimes[receiverIndex]+hop; next <= first {
			sendTimes, senderIndex = append(sendTimes, next), senderIndex+1
		} else {
			sendTimes, receiverIndex = append(sendTimes, first), receiverIndex+1
		}
	}
	if controllerCount < 2 {
		return 0
	}
	return sendTimes[len(sendTimes)-1] + hop
}

// Roofline holds the latency limits of a link. None includes loss, faults, disks or the budget.
type Roofline struct {
	// Floor binds every protocol: one broadcast of a bare setpoint, without jitter.
	Floor time.Duration
	// Broadcast reaches every controller with real datagrams, at the mean delay.
	Broadcast time.Duration
	// Collect is the mirror image of a broadcast. A slow link does not add to it, because it can have an earlier cut-off.
	Collect time.Duration
	// Commit sends a value to t other controllers, and collects their votes.
	Commit time.Duration
	// Sequential is collect, commit and spread, one after the other.
	Sequential time.Duration
}

// GetRoofline returns the limits for datagrams that carry payloadBytes. A hop
// serializes twice: on the sender's egress and on the receiver's ingress.
func GetRoofline(controllerCount, maxFaults int, link model.Link, payloadBytes int) Roofline {
	minGap, gap := link.GetSerializationTime(minPayloadBytes), link.GetSerializationTime(payloadBytes)
	hop := link.Delay + link.Jitter/2 + 2*gap
	roofline := Roofline{
		Floor:     GetBroadcastTime(controllerCount, minGap, link.Delay+2*minGap),
		Broadcast: GetBroadcastTime(controllerCount, gap, hop),
		// Votes return through a tree, or directly while the proposals are still being sent.
		Commit: min(2*GetBroadcastTime(maxFaults+1, gap, hop), 2*hop+time.Duration(maxFaults-1)*gap),
	}
	roofline.Collect = roofline.Broadcast
	roofline.Sequential = roofline.Collect + roofline.Commit + roofline.Broadcast
	return roofline
}

// GetClusterRoofline returns limits that hold for unequal links: those of a cluster in which every link has the best
// value of each parameter, except that a broadcast takes at least one hop from such a link to each real one.
func GetClusterRoofline(cluster *model.Cluster, payloadBytes int) Roofline {
	best := cluster.GetLink(0)
	for _, link := range cluster.Links {
		best.RateKbitPerSecond, best.OverheadBytes = max(best.RateKbitPerSecond, link.RateKbitPerSecond), min(best.OverheadBytes, link.OverheadBytes)
		best.Delay, best.Jitter = min(best.Delay, link.Delay), min(best.Jitter, link.Jitter)
	}
	roofline := GetRoofline(cluster.GetSize(), cluster.MaxFaults, best, payloadBytes)
	for _, link := range cluster.Links {
		getHop := func(sizeBytes int) time.Duration {
			return link.Delay + best.GetSerializationTime(sizeBytes) + link.GetSerializationTime(sizeBytes)
		}
		roofline.Floor, roofline.Broadcast = max(roofline.Floor, getHop(minPayloadBytes)), max(roofline.Broadcast, getHop(payloadBytes)+link.Jitter/2)
	}
	roofline.Sequential = roofline.Collect + roofline.Commit + roofline.Broadcast
	return roofline
}
