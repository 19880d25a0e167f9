package history

import (
	"encoding/json"
	"io"

	"github.com/klauspost/compress/zstd"
)

// Writer encodes a history. After an error it discards its input, and Close returns the error.
type Writer struct {
	output            io.Writer
	compressor        *zstd.Encoder
	encoder           blockEncoder
	block, compressed []byte
	recordCount       int64
	err               error
}

// NewWriter writes the start of a history to output.
func NewWriter(output io.Writer, header *Header) (*Writer, error) {
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithAllLitEntropyCompression(true))
	if err != nil {
		return nil, err
	}
	if _, err := output.Write(append([]byte(magic), formatVersion)); err != nil {
		return nil, err
	}
	writer := &Writer{output: output, compressor: compressor}
	return writer, writer.writeJSON(frameHeader, header)
}

// WriteRecord appends a valid record.
func (w *Writer) WriteRecord(record *Record) {
	w.encoder.addRecord(record)
	w.recordCount++
	if w.encoder.isFull() {
		w.flushBlock()
	}
}

// Flush writes the buffered records, so that a reader finds them even if Close is never called.
func (w *Writer) Flush() error {
	w.flushBlock()
	return w.err
}

// Close writes the trailer, without which a history counts as truncated. It does not close the output.
func (w *Writer) Close(resources Resources) error {
	if w.flushBlock(); w.err != nil {
		return w.err
	}
	return w.writeJSON(frameTrailer, trailer{RecordCount: w.recordCount, Resources: resources})
}

func (w *Writer) flushBlock() {
	w.block = w.encoder.appendBlock(w.block[:0])
	if w.err == nil {
		w.compressed = w.compressor.EncodeAll(w.block, w.compressed[:0])
		w.err = writeFrame(w.output, frameBlock, w.compressed)
	}
}

func (w *Writer) writeJSON(frameType byte, value any) error {
	payload, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return writeFrame(w.output, frameType, payload)
}
