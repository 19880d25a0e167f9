package dnp3

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

// The data of a frame is a segment: one header byte, and a part of an application fragment.
const (
	segmentIsFinal      = 0x80
	segmentIsFirst      = 0x40
	segmentSequenceMask = 0x3f

	// maxFragmentBytes applies in both directions.
	maxFragmentBytes = 2048
)

// segmenter splits fragments. The zero value is ready.
type segmenter struct{ nextSequence byte }

// splitFragment lets the sequence number wrap only between fragments. A first segment may have any number, and
// Wireshark 4.0 cannot reassemble a fragment that continues from 63 to 0.
func (s *segmenter) splitFragment(fragment []byte) (segments [][]byte) {
	const maxPartBytes = maxFrameDataBytes - 1
	if int(s.nextSequence)+(len(fragment)-1)/maxPartBytes > segmentSequenceMask {
		s.nextSequence = 0
	}
	for part := range slices.Chunk(fragment, maxPartBytes) {
		segments = append(segments, append([]byte{s.nextSequence}, part...))
		s.nextSequence = (s.nextSequence + 1) & segmentSequenceMask
	}
	segments[0][0] |= segmentIsFirst
	segments[len(segments)-1][0] |= segmentIsFinal
	return segments
}

// reassembler joins segments. The zero value is ready.
type reassembler struct {
	// lastSegment is nil unless fragment is incomplete.
	fragment, lastSegment []byte
}

// addSegment returns a fragment once it is complete. An error discards the incomplete one.
func (r *reassembler) addSegment(segment []byte) (fragment []byte, err error) {
	previous := *r
	*r = reassembler{}
	switch {
	case len(segment) < 2:
		return nil, fmt.Errorf("segment length=%d, expected at least 2", len(segment))
	case segment[0]&segmentIsFirst != 0:
		previous.fragment = nil
	case previous.lastSegment == nil:
		return nil, errors.New("a segment without FIR follows no incomplete fragment")
	case bytes.Equal(segment, previous.lastSegment):
		*r = previous
		return nil, nil
	case (segment[0]-previous.lastSegment[0])&segmentSequenceMask != 1:
		return nil, fmt.Errorf("segment sequence=%d, expected the successor of %d",
			segment[0]&segmentSequenceMask, previous.lastSegment[0]&segmentSequenceMask)
	}
	fragment = append(previous.fragment, segment[1:]...)
	if len(fragment) > maxFragmentBytes {
		return nil, fmt.Errorf("fragment length=%d, expected at most %d", len(fragment), maxFragmentBytes)
	}
	if segment[0]&segmentIsFinal != 0 {
		return fragment, nil
	}
	*r = reassembler{fragment, segment}
	return nil, nil
}
