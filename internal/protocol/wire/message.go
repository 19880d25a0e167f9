package wire

// Message is one of the message types of this package.
type Message interface {
	// code states the byte layout: the fields in order.
	code(c *coder)
}

// kind is the message type on the wire. The numbers are part of the format.
type kind uint8

const (
	kindOffer kind = iota + 1
	kindPropose
	kindReport
	kindHorizon
	kindDecide
	kindPull
	kindAck
	kindCertificate
	kindTotals
	kindRosterList
	kindProbe
	kindProbeReply
	kindLinkTest
	kindFetch
	kindBatch
	kindClose
	kindCloseReply
	kindCount
)

type messageType struct {
	create func() Message
	isType func(Message) bool
}

func describeType[T any, P interface {
	*T
	Message
}]() messageType {
	return messageType{
		create: func() Message { return P(new(T)) },
		isType: func(message Message) bool { _, ok := message.(P); return ok },
	}
}

var messageTypes = [kindCount]messageType{
	kindOffer:       describeType[Offer](),
	kindPropose:     describeType[Propose](),
	kindReport:      describeType[Report](),
	kindHorizon:     describeType[Horizon](),
	kindDecide:      describeType[Decide](),
	kindPull:        describeType[Pull](),
	kindAck:         describeType[Ack](),
	kindCertificate: describeType[Certificate](),
	kindTotals:      describeType[Totals](),
	kindRosterList:  describeType[RosterList](),
	kindProbe:       describeType[Probe](),
	kindProbeReply:  describeType[ProbeReply](),
	kindLinkTest:    describeType[LinkTest](),
	kindFetch:       describeType[Fetch](),
	kindBatch:       describeType[Batch](),
	kindClose:       describeType[Close](),
	kindCloseReply:  describeType[CloseReply](),
}

func getKind(message Message) kind {
	found := kindOffer
	for !messageTypes[found].isType(message) {
		found++
	}
	return found
}

// hasFullTimestamp reports whether the kind must be readable at any clock offset.
func (k kind) hasFullTimestamp() bool { return k == kindProbe || k == kindProbeReply }
