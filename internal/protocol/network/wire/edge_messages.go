package wire

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// MaxForwardBytes is the largest UDP payload of a datagram with a Forward. Beyond the inner datagram, it has an
// envelope, the kind, the receiver, the length and an Echo.
const MaxForwardBytes = MaxDatagramBytes + MinDatagramBytes + 1 + 2 + 2 + 3

// GetMaxBytes returns the largest UDP payload of a datagram that begins with first.
func GetMaxBytes(first Message) int {
	if _, isForward := first.(*Forward); isForward {
		return MaxForwardBytes
	}
	return MaxDatagramBytes
}

// Forward carries a sealed datagram to an edge site, which accepts datagrams only on the flows that it has opened.
// The sender passes it to a hub of that site, and the hub passes it on. The inner datagram keeps its end-to-end tag,
// so the hub can neither alter it nor forge one.
type Forward struct {
	// To is the edge site for which Datagram is sealed.
	To       model.NodeID
	Datagram string
}

func (m *Forward) code(c *coder) {
	c.codeNode(&m.To)
	c.codeString(&m.Datagram, MaxDatagramBytes)
}

// Keepalive keeps the flow from an edge site to a hub open in firewalls and NAT devices,
// and tells the hub the present address of the site.
type Keepalive struct {
	// RequestsReply asks the hub to answer with a Keepalive, which shows that the path works in both directions.
	RequestsReply bool
	// ReportsNewAddress tells an edge site that the hub has seen its address change.
	ReportsNewAddress bool
}

func (m *Keepalive) code(c *coder) { c.codeFlags(&m.RequestsReply, &m.ReportsNewAddress) }

// FindForward returns the first message if that is a Forward, which shares its datagram only with an Echo.
func (r *Received) FindForward() *Forward {
	if len(r.Messages) == 0 {
		return nil
	}
	forward, _ := r.Messages[0].(*Forward)
	return forward
}
