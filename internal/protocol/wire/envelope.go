// Package wire encodes, authenticates and decodes datagrams.
//
//	+--------------------+--------+-----------+------+-----+
//	| version:3 | kind:5 | sender | timestamp | body | tag |
//	| 1 byte             | 2      | 2 or 6    | ...  | 10  |
//	+--------------------+--------+-----------+------+-----+
//
// Fixed-width fields are big-endian. The timestamp is in Unix milliseconds.
// Only probes carry all 48 bits; otherwise the receiver takes the high bits from
// its own clock. The tag covers the receiver, the whole timestamp and the rest
// of the datagram.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// Version is the wire format's version.
	Version = 1
	// MaxDatagramBytes is the largest UDP payload. It fits an MTU of 1,500 bytes.
	MaxDatagramBytes = 1400
	// MinDatagramBytes is the size of a datagram without its body.
	MinDatagramBytes = timestampOffset + shortTimestampBytes + TagSizeBytes

	kindBits            = 5
	timestampOffset     = 3
	shortTimestampBytes = 2
	fullTimestampBytes  = 6
	// prefixBytes is the authenticated data that is not sent: the receiver and the whole timestamp.
	prefixBytes = 2 + 8
)

// Reasons to drop a datagram.
var (
	ErrMalformed = errors.New("malformed datagram")
	ErrForged    = errors.New("datagram has an invalid tag")
	ErrReplayed  = errors.New("datagram is a duplicate or has a stale timestamp")
)

// Endpoint seals and opens the datagrams of one controller. It is not safe for concurrent use.
type Endpoint struct {
	id            model.NodeID
	clusterSize   int
	authenticator Authenticator
	replays       replayFilter
	coder         coder
	scratch       []byte
}

// NewEndpoint returns an endpoint that starts at a monotonic time. It refuses
// datagrams stamped more than clockError before its start.
func NewEndpoint(id model.NodeID, clusterSize int, authenticator Authenticator, startedAt, clockError time.Duration) *Endpoint {
	return &Endpoint{id: id, clusterSize: clusterSize, authenticator: authenticator, replays: newReplayFilter(startedAt - clockError)}
}

func appendPrefix(buffer []byte, receiver model.NodeID, timestamp int64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(buffer, uint16(receiver)), uint64(timestamp))
}

func getTimestampSlot(timestamp int64) model.Slot {
	return model.Slot(timestamp / model.SlotDuration.Milliseconds())
}

// Seal returns a new datagram that holds message.
func (e *Endpoint) Seal(receiver model.NodeID, unixTime time.Duration, message Message) []byte {
	messageKind, timestamp := getKind(message), unixTime.Milliseconds()
	buffer := append(appendPrefix(e.scratch[:0], receiver, timestamp), Version<<kindBits|byte(messageKind))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(e.id))
	if messageKind.hasFullTimestamp() {
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(timestamp>>16))
	}
	e.coder = coder{buffer: binary.BigEndian.AppendUint16(buffer, uint16(timestamp)), baseSlot: getTimestampSlot(timestamp), clusterSize: e.clusterSize}
	message.code(&e.coder)
	e.scratch = e.coder.buffer
	tag := e.authenticator.Sign(e.scratch)
	datagram := make([]byte, 0, len(e.scratch)-prefixBytes+TagSizeBytes)
	return append(append(datagram, e.scratch[prefixBytes:]...), tag[:]...)
}

// MeasurePayload returns the size of the datagram that Seal would return for a message without a full timestamp.
func (e *Endpoint) MeasurePayload(unixTime time.Duration, message Message) int {
	e.coder = coder{buffer: e.scratch[:0], baseSlot: model.GetSlot(unixTime), clusterSize: e.clusterSize}
	message.code(&e.coder)
	return MinDatagramBytes + len(e.coder.buffer)
}

type envelope struct {
	kind      kind
	sender    model.NodeID
	timestamp int64
	body      []byte
	tag       Tag
}

// parseEnvelope completes a short timestamp to the one nearest to nowMilliseconds.
func parseEnvelope(datagram []byte, nowMilliseconds int64, clusterSize int) (envelope, error) {
	if len(datagram) < MinDatagramBytes || len(datagram) > MaxDatagramBytes || datagram[0]>>kindBits != Version {
		return envelope{}, ErrMalformed
	}
	tagOffset := len(datagram) - TagSizeBytes
	parsed := envelope{
		kind:   kind(datagram[0] & (1<<kindBits - 1)),
		sender: model.NodeID(binary.BigEndian.Uint16(datagram[1:])),
		tag:    Tag(datagram[tagOffset:]),
	}
	rest := datagram[timestampOffset:tagOffset]
	switch {
	case parsed.kind == 0 || parsed.kind >= kindCount || int(parsed.sender) >= clusterSize:
		return envelope{}, ErrMalformed
	case !parsed.kind.hasFullTimestamp():
		parsed.timestamp = nowMilliseconds + int64(int16(binary.BigEndian.Uint16(rest)-uint16(nowMilliseconds)))
		parsed.body = rest[shortTimestampBytes:]
	case len(rest) >= fullTimestampBytes:
		parsed.timestamp = int64(binary.BigEndian.Uint32(rest))<<16 | int64(binary.BigEndian.Uint16(rest[4:]))
		parsed.body = rest[fullTimestampBytes:]
	default:
		return envelope{}, ErrMalformed
	}
	return parsed, nil
}

func (c *coder) decodeBody(parsed *envelope, clusterSize int) (Message, error) {
	*c = coder{buffer: parsed.body, isDecoding: true, baseSlot: getTimestampSlot(parsed.timestamp), clusterSize: clusterSize}
	message := messageTypes[parsed.kind].create()
	if message.code(c); c.hasFailed || len(c.buffer) > 0 {
		return nil, ErrMalformed
	}
	return message, nil
}

// Received is an authentic message.
type Received struct {
	Sender model.NodeID
	// SentAt is the sender's Unix time, rounded down to a millisecond.
	SentAt  time.Duration
	Message Message
}

// Open authenticates and decodes a datagram. now.Wall is the protocol's time.
// With ErrForged, Sender is only what the datagram claims.
func (e *Endpoint) Open(now model.Instant, datagram []byte) (Received, error) {
	parsed, err := parseEnvelope(datagram, now.Wall.Milliseconds(), e.clusterSize)
	if err != nil {
		return Received{}, err
	}
	received := Received{Sender: parsed.sender, SentAt: time.Duration(parsed.timestamp) * time.Millisecond}
	e.scratch = append(appendPrefix(e.scratch[:0], e.id, parsed.timestamp), datagram[:len(datagram)-TagSizeBytes]...)
	if !e.authenticator.Verify(e.scratch, parsed.tag) {
		return received, ErrForged
	}
	if !parsed.kind.hasFullTimestamp() && !e.replays.isFresh(now.Monotonic, now.Wall-received.SentAt) || !e.replays.insert(now.Monotonic, parsed.tag) {
		return received, ErrReplayed
	}
	received.Message, err = e.coder.decodeBody(&parsed, e.clusterSize)
	return received, err
}

// Describe formats a datagram that was sent near unixTime, without verifying it.
func Describe(datagram []byte, unixTime time.Duration) string {
	parsed, err := parseEnvelope(datagram, unixTime.Milliseconds(), model.MaxControllers)
	if err != nil {
		return err.Error()
	}
	message, err := new(coder).decodeBody(&parsed, model.MaxControllers)
	if err != nil {
		return err.Error()
	}
	return fmt.Sprintf("%T%+v", message, message)[len("*wire."):]
}
