package wire

import (
	"encoding/binary"
	"math"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/register"
)

const (
	// MaxRegisterWrites bounds the writes of one message.
	MaxRegisterWrites = 200
	// statesPerByte is the number of register.State values that one byte holds.
	statesPerByte = 4
)

// InhibitRequest is a site's read or write, for an acceptor.
type InhibitRequest register.Request

func (m *InhibitRequest) code(c *coder) {
	hasWrite := m.Write.Slot != 0
	c.codeFlags(&hasWrite)
	c.codeEpoch(&m.Epoch)
	c.codeSlot(&m.MinSlot)
	codeOptional(hasWrite, &m.Write, c.codeRegisterWrite)
}

// InhibitAnswer answers an InhibitRequest.
type InhibitAnswer register.Answer

func (m *InhibitAnswer) code(c *coder) {
	hasWriteSlot := m.WriteSlot != 0
	c.codeFlags(&hasWriteSlot)
	c.codeEpoch(&m.Epoch)
	c.codeSlot(&m.Slot)
	codeOptional(hasWriteSlot, &m.WriteSlot, c.codeSlot)
	c.codeInhibitStates(&m.States, &m.Tag)
}

// RegisterWrites passes the writes that sites have made in Epoch toward the keeper.
type RegisterWrites struct {
	Epoch  uint32
	Writes []register.Write
}

func (m *RegisterWrites) code(c *coder) {
	c.codeEpoch(&m.Epoch)
	codeList(c, &m.Writes, MaxRegisterWrites, c.codeRegisterWrite)
}

// RegisterUpdate asks an acceptor to store the result of Update, which has Hash,
// and to pass the request on to Delegates.
type RegisterUpdate struct {
	Update    register.Update
	Hash      uint64
	Delegates []model.NodeID
}

func (m *RegisterUpdate) code(c *coder) {
	c.codeRegisterUpdate(&m.Update)
	codeUnsigned(c, &m.Hash, math.MaxUint64)
	codeList(c, &m.Delegates, math.MaxUint8, c.codeNode)
}

// RegisterAck states that Holders have synced the snapshot with Hash.
type RegisterAck struct {
	Hash    uint64
	Holders roster.Set
}

func (m *RegisterAck) code(c *coder) {
	codeUnsigned(c, &m.Hash, math.MaxUint64)
	c.codeMembers(&m.Holders)
}

// RegisterDraft offers Draft to the coordinators of Slot.
type RegisterDraft struct {
	Slot  model.Slot
	Draft register.Draft
}

func (m *RegisterDraft) code(c *coder) {
	c.codeSlot(&m.Slot)
	c.codeRegisterReference(&m.Draft.Base)
	c.codeRegisterReference(&m.Draft.Next)
	c.codeSlot(&m.Draft.Version)
	c.codeEpochState(&m.Draft.Epoch)
}

// RegisterFetch asks for the decided update that follows Base, or else for the bytes of Target from Offset on.
type RegisterFetch struct {
	Base, Target register.Reference
	Offset       int
}

func (m *RegisterFetch) code(c *coder) {
	c.codeRegisterReference(&m.Base)
	c.codeRegisterReference(&m.Target)
	codeUnsigned(c, &m.Offset, register.MaxSnapshotBytes)
}

// RegisterChunk answers a RegisterFetch with Update, or else with Data of a snapshot of Size bytes.
// Both are empty if the sender has neither.
type RegisterChunk struct {
	Target       register.Reference
	Update       *register.Update
	Offset, Size int
	Data         string
}

func (m *RegisterChunk) code(c *coder) {
	hasUpdate := m.Update != nil
	c.codeFlags(&hasUpdate)
	c.codeRegisterReference(&m.Target)
	if hasUpdate && c.isDecoding {
		m.Update = &register.Update{}
	}
	if hasUpdate {
		c.codeRegisterUpdate(m.Update)
		return
	}
	codeUnsigned(c, &m.Offset, register.MaxSnapshotBytes)
	codeUnsigned(c, &m.Size, register.MaxSnapshotBytes)
	c.codeString(&m.Data, MaxChunkBytes)
	c.require(m.Offset+len(m.Data) <= m.Size)
}

func (c *coder) codeEpoch(epoch *uint32) { codeUnsigned(c, epoch, math.MaxUint32) }

func (c *coder) codeRegisterReference(reference *register.Reference) {
	encoded := string(register.AppendReference(nil, *reference))
	c.codeString(&encoded, register.MaxReferenceBytes)
	if c.isDecoding {
		var rest []byte
		*reference, rest = register.CutReference([]byte(encoded))
		c.require(len(rest) == 0)
	}
}

func (c *coder) codeRegisterUpdate(update *register.Update) {
	c.codeRegisterReference(&update.Base)
	c.codeSlot(&update.Version)
	codeUnsigned(c, &update.TableDigest, math.MaxUint64)
	codeList(c, &update.Writes, MaxRegisterWrites, c.codeRegisterWrite)
	codeList(c, &update.Rows.Deleted, MaxRegisterWrites, func(key *model.AbsentRowKey) {
		c.codeNode(&key.Site)
		codeUnsigned(c, &key.OrderSlot, math.MaxInt64)
	})
	codeList(c, &update.Rows.Written, MaxRegisterWrites, c.codeAbsentRow)
}

func (c *coder) codeAbsentRow(row *model.AbsentRow) {
	c.codeFlags(&row.IsIncomplete)
	codeUnsigned(c, &row.OrderSlot, math.MaxInt64)
	c.codeMembers(&row.Sites)
	c.require(len(row.Sites) > 0)
	codeUnsigned(c, &row.Window.Offset, math.MaxInt32)
	codeUnsigned(c, &row.Window.Count, math.MaxInt32)
	for _, load := range []*int64{&row.OffKilowatts, &row.UnverifiedKilowatts, &row.StrandedKilowatts} {
		codeUnsigned(c, load, register.MaxRowKilowatts)
	}
}

func (c *coder) codeRegisterWrite(write *register.Write) {
	c.codeNode(&write.Site)
	c.codeSlot(&write.Slot)
	c.codeInhibitStates(&write.States, &write.Tag)
}

// EstimateWriteBytes bounds the length of write in a message, if its slot is recent.
func EstimateWriteBytes(write register.Write) int {
	byteCount := 6 + (len(write.States.Feeders)+statesPerByte-1)/statesPerByte
	if write.Tag != 0 {
		byteCount += binary.MaxVarintLen32
	}
	return byteCount
}

// codeInhibitStates codes varint(feeder count * 8 + tagFlag + state of the site), any tag, and then two bits for each
// feeder.
func (c *coder) codeInhibitStates(states *register.States, tag *uint32) {
	const tagFlag = 4
	header := len(states.Feeders)<<3 | int(states.Site)
	if *tag != 0 {
		header |= tagFlag
	}
	codeUnsigned(c, &header, model.MaxFeedersPerSite<<3|7)
	if header&tagFlag != 0 {
		codeUnsigned(c, tag, math.MaxUint32)
		c.require(*tag != 0)
	}
	packed := make([]byte, (header>>3+statesPerByte-1)/statesPerByte)
	for index, state := range states.Feeders {
		packed[index/statesPerByte] |= byte(state) << (index % statesPerByte * 2)
	}
	encoded := string(packed)
	c.codeFixedString(&encoded, len(packed))
	if !c.isDecoding {
		return
	}
	states.Site = register.State(header & 3)
	c.require(states.Site <= register.Unknown)
	for index := range header >> 3 {
		state := register.State(encoded[index/statesPerByte] >> (index % statesPerByte * 2) & 3)
		c.require(state <= register.Unknown)
		states.Feeders = append(states.Feeders, state)
	}
}
