package distribution

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"math/bits"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
)

// payload is the compressed difference between a configuration's record and the body of a base.
type payload struct {
	key wire.ConfigurationKey
	// base is 0 if the payload is the whole record.
	base     model.ConfigurationHash
	checksum uint32
	size     int
	// data is shorter than size while the download runs.
	data []byte
	// earlyChunks holds the received chunks that begin after the end of data, in ascending order of offset.
	earlyChunks []*wire.Chunk
}

// addChunk reports whether chunk is new.
func (p *payload) addChunk(chunk *wire.Chunk) (isNew bool) {
	index, isHeld := slices.BinarySearchFunc(p.earlyChunks, chunk.Offset, func(held *wire.Chunk, offset int) int { return cmp.Compare(held.Offset, offset) })
	if isHeld || chunk.Offset+len(chunk.Data) <= len(p.data) {
		return false
	}
	p.earlyChunks = slices.Insert(p.earlyChunks, index, chunk)
	for ; len(p.earlyChunks) > 0 && p.earlyChunks[0].Offset <= len(p.data); p.earlyChunks = p.earlyChunks[1:] {
		next := p.earlyChunks[0]
		p.data = append(p.data, next.Data[min(len(p.data)-next.Offset, len(next.Data)):]...)
	}
	return true
}

// buildBaseText returns the text from which a delta copies. base can be nil.
func buildBaseText(base *catalog.Item) []byte {
	if base == nil {
		return nil
	}
	return transposeFeeders(base.GetBody())
}

// compressItem returns the payload of item. base can be nil.
func compressItem(key wire.ConfigurationKey, item, base *catalog.Item) *payload {
	record, result := item.Record, &payload{key: key}
	// All holders then send the same bytes for one hash, so a download can continue from any of them.
	if key.Hash != 0 {
		record = item.BuildPendingRecord()
	}
	if base != nil {
		result.base = base.Hash
	}
	delta := encodeDelta(buildBaseText(base), transposeFeeders(record))
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true),
		zstd.WithWindowSize(1<<bits.Len(uint(zstd.MinWindowSize+len(delta)))))
	if err != nil {
		panic(fmt.Sprintf("distribution: delta of %d bytes: %v", len(delta), err))
	}
	result.data = encoder.EncodeAll(delta, nil)
	result.checksum, result.size = crc32.ChecksumIEEE(result.data), len(result.data)
	return result
}

// decompressRecord returns the record in a complete payload. base can be nil.
func (p *payload) decompressRecord(base *catalog.Item) ([]byte, error) {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(4*model.MaxConfigurationBytes))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	delta, err := decoder.DecodeAll(p.data, nil)
	if err != nil {
		return nil, err
	}
	transposed, err := decodeDelta(buildBaseText(base), delta)
	if err != nil {
		return nil, err
	}
	return restoreFeeders(transposed)
}

// decompressItem returns the configuration in a complete payload. base can be nil.
func (p *payload) decompressItem(base, current *catalog.Item) (*catalog.Item, error) {
	record, err := p.decompressRecord(base)
	if err != nil {
		return nil, err
	}
	item, err := catalog.ParseItem(record, current)
	if err != nil {
		return nil, err
	}
	configuration := item.Configuration
	if configuration.Epoch != p.key.Epoch || configuration.IsCommitted != (p.key.Hash == 0) || p.key.Hash != 0 && configuration.Hash != p.key.Hash {
		return nil, fmt.Errorf("configuration has epoch=%d hash=%x, expected key=%+v", configuration.Epoch, configuration.Hash, p.key)
	}
	return item, nil
}

// canAnswer reports whether the sender of request can use the payload. p can be nil.
func (p *payload) canAnswer(request *wire.ChunkRequest) bool {
	return p != nil && p.key == request.Key && p.base == request.Base
}
