package node

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/node/usage"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// usageSaveInterval bounds what a crash loses of the usage. Each save costs two syncs.
	usageSaveInterval = 5 * time.Minute
	// ipv6ExtraBytes is how much longer an IPv6 header is than an IPv4 header.
	ipv6ExtraBytes = 20
)

// trafficCount counts the datagrams of one direction.
type trafficCount struct {
	datagramCount, payloadBytes uint64
}

func (t *trafficCount) addDatagram(payload []byte) {
	t.datagramCount++
	t.payloadBytes += uint64(len(payload))
}

// takeLinkBytes returns the bytes that the datagrams took on the link, and resets the count.
func (t *trafficCount) takeLinkBytes(overheadBytes int) uint64 {
	linkBytes := t.payloadBytes + t.datagramCount*uint64(overheadBytes)
	*t = trafficCount{}
	return linkBytes
}

// usageState counts what the carrier sees: rejected datagrams too, but none that the kernel did not send. Node.mutex guards it.
type usageState struct {
	meter usage.Meter
	rate  usage.RateEstimator
	// sent and received are not in meter yet.
	sent, received trafficCount
}

// updateUsage adds the traffic since the last call to the current day.
func (n *Node) updateUsage(now model.Instant) {
	overheadBytes := model.HeaderOverheadBytes + n.GetConfiguration().Cluster.GetLink(n.options.ID).OverheadBytes
	if n.isIPv6() {
		overheadBytes += ipv6ExtraBytes
	}
	counts := model.ByteCounts{Sent: n.usage.sent.takeLinkBytes(overheadBytes), Received: n.usage.received.takeLinkBytes(overheadBytes)}
	n.usage.meter.AddBytes(now.Wall, counts)
	n.usage.rate.AddBytes(now.Monotonic, counts)
}

func (n *Node) getUsage(now model.Instant) model.Usage {
	result := n.usage.meter.GetUsage(now.Wall)
	result.ProjectedMonthBytes = n.usage.rate.ProjectMonth(now.Wall, result.ThisMonth)
	return result
}

func (n *Node) loadUsage() {
	encoded, err := n.store.LoadUsage()
	if err == nil && encoded != nil {
		n.usage.meter, err = usage.DecodeMeter(encoded)
	}
	if err != nil {
		n.logger.Warn("cannot read the stored usage; counting from zero", "data_directory", n.options.DataDirectory, "error", err)
	}
}

// saveUsage must be called without the mutex. A failure loses nothing while the process runs.
func (n *Node) saveUsage() {
	n.mutex.Lock()
	n.updateUsage(n.readClock())
	encoded, err := n.usage.meter.Encode()
	n.mutex.Unlock()
	if err == nil {
		err = n.diskMonitor.observeOperation(func() error { return n.store.SaveUsage(encoded) })
	}
	if err != nil {
		n.logger.Warn("cannot save the usage", "data_directory", n.options.DataDirectory, "error", err)
	}
}
