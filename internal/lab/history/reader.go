package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/klauspost/compress/zstd"
)

// Reader decodes one history.
type Reader struct {
	Header Header
	// Resources is set once ReadRecord has returned io.EOF.
	Resources Resources

	name         string
	input        io.Reader
	decompressor *zstd.Decoder
	decoder      blockDecoder
	block        []byte
	recordCount  int64
}

// NewReader reads the start of a history of the current format. Errors begin with name.
func NewReader(input io.Reader, name string) (*Reader, error) {
	return NewReaderWithLayouts(input, name, nil)
}

// NewReaderWithLayouts is NewReader, but also accepts the earlier format versions that are the keys of layouts.
func NewReaderWithLayouts(input io.Reader, name string, layouts map[byte]Layout) (*Reader, error) {
	decompressor, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxBlockBytes))
	if err != nil {
		return nil, err
	}
	reader := &Reader{name: name, input: input, decompressor: decompressor}
	if err := reader.readHeader(layouts); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return reader, nil
}

func (r *Reader) readHeader(earlierLayouts map[byte]Layout) error {
	start := make([]byte, len(magic)+1)
	if err := readBytes(r.input, start); err != nil {
		return err
	}
	if string(start[:len(magic)]) != magic {
		return errors.New("not a gridpact history")
	}
	layouts := map[byte]Layout{formatVersion: currentLayout}
	maps.Copy(layouts, earlierLayouts)
	layout, isKnown := layouts[start[len(magic)]]
	if !isKnown {
		oldestVersion := slices.Min(slices.Collect(maps.Keys(layouts)))
		return fmt.Errorf("history format version=%d, expected %d to %d", start[len(magic)], oldestVersion, formatVersion)
	}
	r.decoder.layout = layout
	frameType, payload, err := r.readRequiredFrame()
	if err != nil {
		return err
	}
	if frameType != frameHeader {
		return fmt.Errorf("%w: first frame type=%q, expected %q", ErrCorrupt, frameType, frameHeader)
	}
	if err := json.Unmarshal(payload, &r.Header); err != nil {
		return wrapCorruption(err)
	}
	r.Header.HasEarlierPolicyRules = r.Header.HasEarlierPolicyRules || start[len(magic)] < 6
	if err := r.Header.Validate(); err != nil {
		return wrapCorruption(err)
	}
	if layout.MigrateHeader != nil {
		layout.MigrateHeader(&r.Header)
	}
	return nil
}

// ReadRecord decodes the next record, which is valid. It returns io.EOF after the last one of an intact history.
func (r *Reader) ReadRecord(record *Record) error {
	err := r.decodeRecord(record)
	if err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("%s: after %d records: %w", r.name, r.recordCount, err)
	}
	return err
}

func (r *Reader) decodeRecord(record *Record) error {
	for r.decoder.remainingCount == 0 {
		if err := r.loadFrame(); err != nil {
			return err
		}
	}
	if err := r.decoder.decodeRecord(record); err != nil {
		return wrapCorruption(err)
	}
	excluded := record.Excluded
	if r.decoder.isListRepeated {
		// The list has been validated, and can have thousands of IDs.
		record.Excluded = nil
	}
	if err := r.Header.ValidateRecord(record); err != nil {
		return wrapCorruption(err)
	}
	record.Excluded = excluded
	r.recordCount++
	return nil
}

func (r *Reader) readRequiredFrame() (frameType byte, payload []byte, err error) {
	if frameType, payload, err = readFrame(r.input); errors.Is(err, io.EOF) {
		err = ErrTruncated
	}
	return frameType, payload, err
}

func (r *Reader) loadFrame() error {
	frameType, payload, err := r.readRequiredFrame()
	switch {
	case err != nil:
		return err
	case frameType == frameTrailer:
		return r.loadTrailer(payload)
	case frameType != frameBlock:
		return fmt.Errorf("%w: frame type=%q, expected %q or %q", ErrCorrupt, frameType, frameBlock, frameTrailer)
	}
	if r.block, err = r.decompressor.DecodeAll(payload, r.block[:0]); err != nil {
		return wrapCorruption(err)
	}
	return wrapCorruption(r.decoder.loadBlock(r.block))
}

func (r *Reader) loadTrailer(payload []byte) error {
	var end trailer
	if err := json.Unmarshal(payload, &end); err != nil {
		return wrapCorruption(err)
	}
	if end.RecordCount != r.recordCount {
		return fmt.Errorf("%w: the trailer has record_count=%d", ErrCorrupt, end.RecordCount)
	}
	if readBytes(r.input, make([]byte, 1)) == nil {
		return fmt.Errorf("%w: data follows the trailer", ErrCorrupt)
	}
	r.Resources = end.Resources
	return io.EOF
}

// wrapCorruption does not wrap cause, so that an io.EOF inside a frame cannot pass for the end of the history.
func wrapCorruption(cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrCorrupt, cause.Error())
}
