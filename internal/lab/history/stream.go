package history

import (
	"fmt"
	"io"
)

// StreamEncoder sends batches of records from a controller to its launcher.
// A batch is a block frame without compression.
type StreamEncoder struct {
	output  io.Writer
	encoder blockEncoder
	block   []byte
}

// NewStreamEncoder returns an encoder that makes one Write call per frame.
func NewStreamEncoder(output io.Writer) *StreamEncoder { return &StreamEncoder{output: output} }

// Encode writes the records, as one frame unless they exceed a block.
func (e *StreamEncoder) Encode(records []Record) error {
	for index := range records {
		e.encoder.addRecord(&records[index])
		if index == len(records)-1 || e.encoder.isFull() {
			e.block = e.encoder.appendBlock(e.block[:0])
			if err := writeFrame(e.output, frameBlock, e.block); err != nil {
				return err
			}
		}
	}
	return nil
}

// StreamDecoder reads what a StreamEncoder wrote.
type StreamDecoder struct {
	input   io.Reader
	decoder blockDecoder
}

// NewStreamDecoder returns a decoder that reads no further than the frame it returns.
func NewStreamDecoder(input io.Reader) *StreamDecoder { return &StreamDecoder{input: input} }

// Decode returns the records of the next frame, or io.EOF if the input ends before it.
func (d *StreamDecoder) Decode() ([]Record, error) {
	frameType, block, err := readFrame(d.input)
	if err != nil {
		return nil, err
	}
	if frameType != frameBlock {
		return nil, fmt.Errorf("%w: frame type=%q, expected %q", ErrCorrupt, frameType, frameBlock)
	}
	if err := d.decoder.loadBlock(block); err != nil {
		return nil, wrapCorruption(err)
	}
	records := make([]Record, d.decoder.remainingCount)
	for index := range records {
		if err := d.decoder.decodeRecord(&records[index]); err != nil {
			return nil, wrapCorruption(err)
		}
	}
	return records, nil
}
