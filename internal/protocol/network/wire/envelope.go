// Package wire encodes, authenticates and decodes datagrams.
//
//	+--------------------+--------+-----------+------+----------------+-----+
//	| version:3 | kind:5 | sender | timestamp | body | (kind, body)*  | tag |
//	| 1 byte             | 2      | 2 or 6    | ...  | 1 + ...        | 10  |
//	+--------------------+--------+-----------+------+----------------+-----+
//
// The first byte holds the version modulo 8. A first kind above 31 is 0 there, and precedes its body like the further ones.
//
// A datagram holds one message or more. A receiver ignores all from the first
// further message of a kind that it does not know, so later versions can append messages.
//
// Fixed-width fields are big-endian. The timestamp is in Unix milliseconds.
// Only probes and configuration transfers carry all 48 bits; otherwise the receiver takes the high bits from
// its own clock. The tag covers the receiver, the whole timestamp, the committee
// of that time and the rest of the datagram.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// Version is the wire format's version. It also covers shedding.Decide and the quorum sizes.
	Version = 8
	// MaxDatagramBytes is the largest UDP payload, but for MaxForwardBytes. Both fit an MTU of 1,500 bytes.
	MaxDatagramBytes = 1400
	// MinDatagramBytes is the size of a datagram without its body.
	MinDatagramBytes = timestampOffset + shortTimestampBytes + TagSizeBytes
	// ForeignFirstByte begins no datagram of this version or a neighboring one, so another format can share the socket.
	ForeignFirstByte = (Version + 4) % (1 << (8 - kindBits)) << kindBits

	kindBits            = 5
	headerVersion       = Version % (1 << (8 - kindBits))
	timestampOffset     = 3
	shortTimestampBytes = 2
	fullTimestampBytes  = 6
	// prefixBytes is the authenticated data that is not sent: the receiver, the whole timestamp and the context.
	prefixBytes = 2 + 8 + 8
)

// Reasons to drop a datagram.
var (
	ErrMalformed = errors.New("malformed datagram")
	ErrForged    = errors.New("datagram has an invalid tag")
	ErrReplayed  = errors.New("datagram is a duplicate or has a stale timestamp")
)

// Endpoint seals and opens the datagrams of one controller. It is not safe for concurrent use.
type Endpoint struct {
	// GetTagContext, unless it is nil, returns what the tag of a datagram binds whose timestamp is in a slot.
	GetTagContext func(model.Slot) uint64
	// FindValue, unless it is nil, resolves the references of deltas. Open returns an UnresolvedDelta for an unknown one.
	FindValue ValueFinder

	states        StateEncoder
	id            model.NodeID
	clusterSize   int
	authenticator Authenticator
	replays       replayFilter
	coder         coder
	scratch       []byte
	messages      []Message
}

// NewEndpoint returns an endpoint that starts at a monotonic time. It refuses
// datagrams stamped more than clockError before its start.
func NewEndpoint(id model.NodeID, clusterSize int, authenticator Authenticator, startedAt, clockError time.Duration) *Endpoint {
	return &Endpoint{id: id, clusterSize: clusterSize, authenticator: authenticator, replays: newReplayFilter(startedAt - clockError)}
}

func (e *Endpoint) buildPrefix(receiver model.NodeID, timestamp int64, firstKind kind) []byte {
	var context uint64
	if e.GetTagContext != nil && firstKind.bindsTerm() {
		context = e.GetTagContext(getTimestampSlot(timestamp))
	}
	prefix := binary.BigEndian.AppendUint16(e.scratch[:0], uint16(receiver))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(prefix, uint64(timestamp)), context)
}

func getTimestampSlot(timestamp int64) model.Slot {
	return model.Slot(timestamp / model.SlotDuration.Milliseconds())
}

// Seal returns a new datagram that holds at least one message. Several must all satisfy CanBundle.
func (e *Endpoint) Seal(receiver model.NodeID, unixTime time.Duration, messages ...Message) []byte {
	return e.SealWithReference(receiver, unixTime, StateReference{}, messages...)
}

// SealWithReference is Seal for a receiver that holds reference.
func (e *Endpoint) SealWithReference(receiver model.NodeID, unixTime time.Duration, reference StateReference, messages ...Message) []byte {
	firstKind, timestamp := getKind(messages[0]), unixTime.Milliseconds()
	headerKind := firstKind
	if firstKind >= 1<<kindBits {
		headerKind = 0
	}
	buffer := append(e.buildPrefix(receiver, timestamp, firstKind), headerVersion<<kindBits|byte(headerKind))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(e.id))
	if firstKind.hasFullTimestamp() {
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(timestamp>>16))
	}
	e.scratch = binary.BigEndian.AppendUint16(buffer, uint16(timestamp))
	for index := 0; index < len(messages); index++ {
		message := messages[index]
		if index > 0 || headerKind == 0 {
			e.scratch = append(e.scratch, byte(getKind(message)))
		}
		e.coder = coder{buffer: e.scratch, baseSlot: getTimestampSlot(timestamp), clusterSize: e.clusterSize, states: &e.states, reference: reference}
		// A removed acceptor sends the other messages too, and answers no request for a reference.
		if _, belongsToRounds := GetSlot(message); !belongsToRounds {
			e.coder.reference = StateReference{}
		}
		if index+1 < len(messages) {
			e.coder.nextMessage = messages[index+1]
		}
		if message.code(&e.coder); e.coder.includesNext {
			index++
		}
		e.scratch = e.coder.buffer
	}
	tag := e.authenticator.Sign(receiver, e.scratch)
	datagram := make([]byte, 0, len(e.scratch)-prefixBytes+TagSizeBytes)
	return append(append(datagram, e.scratch[prefixBytes:]...), tag[:]...)
}

// MeasureBody returns the bytes that message adds to a datagram that is sent in slot.
func MeasureBody(slot model.Slot, message Message) int {
	measuring := coder{baseSlot: slot, clusterSize: model.MaxControllers}
	if message.code(&measuring); getKind(message) >= 1<<kindBits {
		return len(measuring.buffer) + 1
	}
	return len(measuring.buffer)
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
	if len(datagram) < MinDatagramBytes || len(datagram) > MaxForwardBytes || datagram[0]>>kindBits != headerVersion {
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
	case int(parsed.sender) >= clusterSize:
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
	if parsed.kind == 0 && len(parsed.body) > 0 && parsed.body[0] >= 1<<kindBits {
		parsed.kind, parsed.body = kind(parsed.body[0]), parsed.body[1:]
	}
	if !parsed.kind.isKnown() || len(datagram) > MaxDatagramBytes && parsed.kind != kindForward {
		return envelope{}, ErrMalformed
	}
	return parsed, nil
}

// decodeBody appends the datagram's messages to messages.
func (c *coder) decodeBody(messages []Message, parsed *envelope, clusterSize int, findValue ValueFinder) ([]Message, error) {
	for next, body := parsed.kind, parsed.body; next.isKnown(); next, body = kind(c.buffer[0]), c.buffer[1:] {
		*c = coder{buffer: body, isDecoding: true, baseSlot: getTimestampSlot(parsed.timestamp), clusterSize: clusterSize, findValue: findValue}
		message := messageTypes[next].create()
		if message.code(c); c.hasFailed {
			return nil, ErrMalformed
		}
		if c.missingSlot != 0 {
			decoder := *c
			decoder.buffer, decoder.missingSlot = slices.Clone(body), 0
			message = &UnresolvedDelta{c.missingSlot, next, decoder}
		}
		if messages = append(messages, message); c.includesNext {
			messages = append(messages, c.nextMessage)
		}
		if len(c.buffer) == 0 {
			break
		}
	}
	return messages, nil
}

// Received is an authentic datagram.
type Received struct {
	Sender model.NodeID
	// SentAt is the sender's Unix time, rounded down to a millisecond.
	SentAt time.Duration
	// HasFullTimestamp is set if the tag does not depend on the receiver's clock.
	HasFullTimestamp bool
	// IsFresh is set if SentAt is within Freshness of the receiver's clock, and after its start.
	// Only a datagram with a full timestamp is accepted without that.
	IsFresh bool
	// HasInvalidTag is set with ErrForged.
	HasInvalidTag bool
	// Unverified is nil, or with ErrForged the first message, if that is a Probe or a StateRequest.
	Unverified Message
	// Messages is valid until the next call of Open.
	Messages []Message
}

// Open authenticates and decodes a datagram. now.Wall is the protocol's time.
// With ErrForged, Sender is only what the datagram claims.
func (e *Endpoint) Open(now model.Instant, datagram []byte) (Received, error) {
	parsed, err := parseEnvelope(datagram, now.Wall.Milliseconds(), e.clusterSize)
	if err != nil {
		return Received{}, err
	}
	received := Received{Sender: parsed.sender, SentAt: time.Duration(parsed.timestamp) * time.Millisecond, HasFullTimestamp: parsed.kind.hasFullTimestamp()}
	e.scratch = append(e.buildPrefix(e.id, parsed.timestamp, parsed.kind), datagram[:len(datagram)-TagSizeBytes]...)
	if !e.authenticator.Verify(parsed.sender, e.scratch, parsed.tag) {
		received.HasInvalidTag, received.Unverified = true, e.decodeUnverified(&parsed)
		return received, ErrForged
	}
	received.IsFresh = e.replays.isFresh(now.Monotonic, now.Wall-received.SentAt)
	if !received.HasFullTimestamp && !received.IsFresh || !e.replays.insert(now.Monotonic, parsed.tag) {
		return received, ErrReplayed
	}
	e.messages, err = e.coder.decodeBody(e.messages[:0], &parsed, e.clusterSize, e.FindValue)
	received.Messages = e.messages
	return received, err
}

// decodeUnverified returns Received.Unverified.
func (e *Endpoint) decodeUnverified(parsed *envelope) Message {
	if parsed.kind != kindProbe && parsed.kind != kindStateRequest {
		return nil
	}
	messages, err := e.coder.decodeBody(e.messages[:0], parsed, e.clusterSize, nil)
	if err != nil {
		return nil
	}
	return messages[0]
}

// Decode returns the messages of a datagram that was sent near unixTime, without verifying it.
// A value or an encoded output state that was sent as a delta against an earlier slot is left zero.
func Decode(datagram []byte, unixTime time.Duration) ([]Message, error) {
	parsed, err := parseEnvelope(datagram, unixTime.Milliseconds(), model.MaxControllers)
	if err != nil {
		return nil, err
	}
	return new(coder).decodeBody(nil, &parsed, model.MaxControllers, nil)
}

// Describe formats the result of Decode.
func Describe(datagram []byte, unixTime time.Duration) string {
	messages, err := Decode(datagram, unixTime)
	if err != nil {
		return err.Error()
	}
	var texts []string
	for _, message := range messages {
		if forward, isForward := message.(*Forward); isForward {
			texts = append(texts, fmt.Sprintf("Forward to %d of (%s)", forward.To, Describe([]byte(forward.Datagram), unixTime)))
			continue
		}
		texts = append(texts, fmt.Sprintf("%T%+v", message, message)[len("*wire."):])
	}
	return strings.Join(texts, " + ")
}
