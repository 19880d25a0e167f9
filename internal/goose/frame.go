package goose

import (
	"encoding/binary"
	"math"
	"net"
	"time"

	"github.com/mistral-grid/gridpact/internal/fieldbus"
)

// A frame, with big-endian integers:
//
//	0-5 destination | 6-11 source | 12-13 0x8100 | 14-15 priority * 8192 + VLAN | 16-17 0x88b8
//	18-19 APPID | 20-21 length from the APPID on | 22-25 zeros | goosePdu
//
// goosePdu and its fields are BER: a tag, a length and the content. Every frame exceeds Ethernet's minimum size.
const (
	addressBytes    = 6
	etherTypeVLAN   = 0x8100
	etherTypeGOOSE  = 0x88b8
	priorityShift   = 13
	gooseHeaderSize = 8

	tagPDU             = 0x61
	tagControlBlock    = 0x80
	tagTimeToLive      = 0x81
	tagDataSet         = 0x82
	tagID              = 0x83
	tagTime            = 0x84
	tagStateNumber     = 0x85
	tagSequenceNumber  = 0x86
	tagSimulation      = 0x87
	tagRevision        = 0x88
	tagNeedsCommission = 0x89
	tagEntryCount      = 0x8a
	tagValues          = 0xab

	// Tags within allData.
	tagBoolean   = 0x83
	tagBitString = 0x84
	tagInteger   = 0x85

	// maxInteger is that of the type INT32.
	maxInteger = math.MaxInt32
)

// timeToLive is the same in all frames. Twice an interval of 10 ms would expire whenever the host is briefly busy.
// This value also outlasts one lost frame at maxInterval.
const timeToLive = 3 * time.Second

// message is one state of a data set, with the number of its repetition.
type message struct {
	values                      []byte
	changedAt                   fieldbus.Timestamp
	stateNumber, sequenceNumber uint32
}

// incrementNumber skips 0, which for sqNum marks the first frame of a state, and which stNum never has.
func incrementNumber(number uint32) uint32 { return max(number+1, 1) }

func appendField(buffer []byte, tag byte, content ...byte) []byte {
	switch length := len(content); {
	case length < 0x80:
		buffer = append(buffer, tag, byte(length))
	case length <= math.MaxUint8:
		buffer = append(buffer, tag, 0x81, byte(length))
	default:
		buffer = binary.BigEndian.AppendUint16(append(buffer, tag, 0x82), uint16(length))
	}
	return append(buffer, content...)
}

// appendInteger uses the fewest bytes whose highest bit, the sign, is 0.
func appendInteger(buffer []byte, tag byte, value uint32) []byte {
	content := binary.BigEndian.AppendUint32([]byte{0}, value)
	for len(content) > 1 && content[0] == 0 && content[1] < 0x80 {
		content = content[1:]
	}
	return appendField(buffer, tag, content...)
}

func appendBoolean(buffer []byte, tag byte, value bool) []byte {
	if value {
		return appendField(buffer, tag, 1)
	}
	return appendField(buffer, tag, 0)
}

// encodeTime returns 4 bytes of Unix seconds, 3 of their fraction, and the clock's quality.
func encodeTime(timestamp fieldbus.Timestamp) []byte {
	const isUnsynchronized, hasUnspecifiedAccuracy = 0x20, 0x1f
	fraction := uint32(timestamp.UnixTime % time.Second << 24 / time.Second)
	quality := uint32(hasUnspecifiedAccuracy)
	if !timestamp.IsClockVerified {
		quality |= isUnsynchronized
	}
	seconds := binary.BigEndian.AppendUint32(nil, uint32(timestamp.UnixTime/time.Second))
	return binary.BigEndian.AppendUint32(seconds, fraction<<8|quality)
}

func (i identity) encodeFrame(source net.HardwareAddr, set *dataSet, sent message) []byte {
	node := i.DeviceName + logicalDevice + "/LLN0$"
	fields := appendField(nil, tagControlBlock, []byte(node+"GO$gcb"+set.Name)...)
	fields = appendInteger(fields, tagTimeToLive, uint32(timeToLive.Milliseconds()))
	fields = appendField(fields, tagDataSet, []byte(node+set.Name)...)
	fields = appendField(fields, tagID, []byte(i.DeviceName+"_"+set.Name)...)
	fields = appendField(fields, tagTime, encodeTime(sent.changedAt)...)
	fields = appendInteger(fields, tagStateNumber, sent.stateNumber)
	fields = appendInteger(fields, tagSequenceNumber, sent.sequenceNumber)
	fields = appendBoolean(fields, tagSimulation, false)
	fields = appendInteger(fields, tagRevision, revision)
	fields = appendBoolean(fields, tagNeedsCommission, false)
	fields = appendInteger(fields, tagEntryCount, uint32(2*len(set.Members)))
	pdu := appendField(nil, tagPDU, appendField(fields, tagValues, sent.values...)...)

	frame := append(append([]byte(nil), i.destination...), source...)
	for _, word := range []int{
		etherTypeVLAN, i.Priority<<priorityShift | i.VLAN, etherTypeGOOSE,
		i.ApplicationID + set.Index, gooseHeaderSize + len(pdu), 0, 0,
	} {
		frame = binary.BigEndian.AppendUint16(frame, uint16(word))
	}
	return append(frame, pdu...)
}
