package dnp3

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// A link frame. All integers of DNP3 are little-endian.
//
//	0-1 start (05 64) | 2 length | 3 control | 4-5 destination | 6-7 source | 8-9 CRC | blocks
//
// The length counts the control, the addresses and the data. A block has up to 16 bytes of data, and their CRC.
const (
	frameStart           = "\x05\x64"
	frameHeaderBytes     = 10
	emptyFrameLength     = 5
	blockDataBytes       = 16
	checksumBytes        = 2
	maxFrameDataBytes    = 250
	maxEncodedFrameBytes = 292
)

// Bits of a frame's control byte.
const (
	linkIsFromMaster = 0x80
	linkIsPrimary    = 0x40
	linkCountBit     = 0x20
	linkHasCountBit  = 0x10
	linkFunctionMask = 0x0f
)

// Functions of primary frames, which are requests, and of secondary ones.
const (
	linkReset           = 0
	linkTest            = 2
	linkConfirmedData   = 3
	linkUnconfirmedData = 4
	linkRequestStatus   = 9

	linkAcknowledge = 0
	linkRefuse      = 1
	linkStatus      = 11
	linkUnsupported = 15
)

var errMalformedFrame = errors.New("malformed DNP3 frame")

type frame struct {
	control             byte
	destination, source uint16
	data                []byte
}

// computeChecksum is CRC-16/DNP: the polynomial 0x3d65, reflected, with an inverted result.
func computeChecksum(data []byte) (checksum uint16) {
	for _, value := range data {
		checksum = checksum>>8 ^ checksumTable[byte(checksum)^value]
	}
	return ^checksum
}

var checksumTable = func() (table [256]uint16) {
	for index := range table {
		table[index] = uint16(index)
		for range 8 {
			table[index] = table[index]>>1 ^ 0xa6bc*(table[index]&1)
		}
	}
	return table
}()

func appendBlock(buffer, data []byte) []byte {
	return binary.LittleEndian.AppendUint16(append(buffer, data...), computeChecksum(data))
}

func hasValidChecksum(block []byte) bool {
	dataBytes := len(block) - checksumBytes
	return computeChecksum(block[:dataBytes]) == binary.LittleEndian.Uint16(block[dataBytes:])
}

// appendFrame takes at most maxFrameDataBytes of data.
func appendFrame(buffer []byte, sent frame) []byte {
	header := append([]byte(frameStart), byte(emptyFrameLength+len(sent.data)), sent.control)
	header = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(header, sent.destination), sent.source)
	buffer = appendBlock(buffer, header)
	for data := range slices.Chunk(sent.data, blockDataBytes) {
		buffer = appendBlock(buffer, data)
	}
	return buffer
}

// readFrame needs a reader that buffers maxEncodedFrameBytes. After an error that wraps errMalformedFrame,
// the reader stands at the next buffered byte that can start a frame, so the call can be repeated.
func readFrame(reader *bufio.Reader) (frame, error) {
	received, byteCount, err := peekFrame(reader)
	if errors.Is(err, errMalformedFrame) {
		buffered, _ := reader.Peek(reader.Buffered())
		byteCount = 1 + slices.Index(buffered[1:], frameStart[0])
		if byteCount == 0 {
			byteCount = len(buffered)
		}
	}
	_, _ = reader.Discard(byteCount) // These bytes are buffered.
	return received, err
}

// peekFrame checks each block before it waits for the next. Otherwise a truncated frame would hold back the commands
// that follow it, and they would run late.
func peekFrame(reader *bufio.Reader) (received frame, byteCount int, err error) {
	header, err := reader.Peek(frameHeaderBytes)
	if err != nil {
		return frame{}, 0, err
	}
	if string(header[:2]) != frameStart || !hasValidChecksum(header) || header[2] < emptyFrameLength {
		return frame{}, 0, fmt.Errorf("%w: header=%x, expected 0564, a length from 5, and a valid CRC",
			errMalformedFrame, header)
	}
	received.control = header[3]
	received.destination, received.source = binary.LittleEndian.Uint16(
		header[4:],
	), binary.LittleEndian.Uint16(
		header[6:],
	)
	byteCount = frameHeaderBytes
	for dataBytes := int(header[2]) - emptyFrameLength; len(received.data) < dataBytes; {
		encoded, err := reader.Peek(byteCount + min(dataBytes-len(received.data), blockDataBytes) + checksumBytes)
		if err != nil {
			return frame{}, 0, err
		}
		block := encoded[byteCount:]
		if !hasValidChecksum(block) {
			return frame{}, 0, fmt.Errorf("%w: the block at offset=%d has a wrong CRC", errMalformedFrame, byteCount)
		}
		received.data, byteCount = append(received.data, block[:len(block)-checksumBytes]...), len(encoded)
	}
	return received, byteCount, nil
}
