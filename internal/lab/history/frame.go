package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

// A history is the magic string, one version byte, a header frame, any number
// of block frames and a trailer frame. A frame is, in little-endian order:
//
//	type (1) | payload length (4) | payload | CRC-32 of all that (4)
//
// The header and the trailer are JSON. A block is compressed with Zstandard.
const (
	magic         = "GPHISTORY"
	formatVersion = 7

	frameHeader  = 'H'
	frameBlock   = 'B'
	frameTrailer = 'T'

	framePrefixBytes = 5
	// maxJSONFrameBytes holds the header of 10,000 controllers with distinct links. Decoding can take 100 times as much memory.
	maxJSONFrameBytes = 4 << 20
)

// Errors of a damaged history.
var (
	ErrTruncated = errors.New("history is truncated")
	ErrCorrupt   = errors.New("history is corrupt")
)

type trailer struct {
	RecordCount int64     `json:"record_count"`
	Resources   Resources `json:"resources"`
}

func writeFrame(output io.Writer, frameType byte, payload []byte) error {
	if frameType == frameHeader && len(payload) > maxJSONFrameBytes {
		return fmt.Errorf("the cluster files of the run take %d bytes, expected at most %d in a history: use fewer changes", len(payload), maxJSONFrameBytes)
	}
	frame := append(binary.LittleEndian.AppendUint32([]byte{frameType}, uint32(len(payload))), payload...)
	_, err := output.Write(binary.LittleEndian.AppendUint32(frame, crc32.ChecksumIEEE(frame)))
	return err
}

func readBytes(input io.Reader, buffer []byte) error {
	_, err := io.ReadFull(input, buffer)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return ErrTruncated
	}
	return err
}

// readFrame returns io.EOF if the input ends before the frame.
func readFrame(input io.Reader) (frameType byte, payload []byte, err error) {
	frame := make([]byte, framePrefixBytes)
	if _, err := io.ReadFull(input, frame[:1]); err != nil {
		return 0, nil, err
	}
	if err := readBytes(input, frame[1:]); err != nil {
		return 0, nil, err
	}
	length := int64(binary.LittleEndian.Uint32(frame[1:]))
	maxLength := int64(maxJSONFrameBytes)
	if frame[0] == frameBlock {
		maxLength = maxBlockBytes
	}
	if length > maxLength {
		return 0, nil, fmt.Errorf("%w: frame length=%d, expected at most %d", ErrCorrupt, length, maxLength)
	}
	end := framePrefixBytes + length
	frame = slices.Grow(frame, int(length)+crc32.Size)[:end+crc32.Size]
	if err := readBytes(input, frame[framePrefixBytes:]); err != nil {
		return 0, nil, err
	}
	if crc32.ChecksumIEEE(frame[:end]) != binary.LittleEndian.Uint32(frame[end:]) {
		return 0, nil, fmt.Errorf("%w: frame checksum mismatch", ErrCorrupt)
	}
	return frame[0], frame[framePrefixBytes:end], nil
}
