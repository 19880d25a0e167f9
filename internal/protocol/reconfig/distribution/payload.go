package distribution

import (
	"fmt"
	"hash/crc32"
	"math/bits"

	"github.com/klauspost/compress/zstd"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
)

const dictionaryID = 1

// payload is a configuration's record, compressed with Zstandard. With the body of a base as the dictionary, it is as small as their difference.
type payload struct {
	key wire.ConfigurationKey
	// base is 0 without a dictionary.
	base     model.ConfigurationHash
	checksum uint32
	size     int
	// data is shorter than size while the download runs.
	data []byte
}

// compressItem returns the payload of item. base can be nil.
func compressItem(key wire.ConfigurationKey, item, base *catalog.Item) *payload {
	record, result, dictionary := item.Record, &payload{key: key}, []byte(nil)
	// All holders then send the same bytes for one hash, so a download can continue from any of them.
	if key.Hash != 0 {
		record = item.BuildPendingRecord()
	}
	options := []zstd.EOption{zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true)}
	if base != nil {
		result.base, dictionary = base.Hash, base.GetBody()
		options = append(options, zstd.WithEncoderDictRaw(dictionaryID, dictionary))
	}
	encoder, err := zstd.NewWriter(nil, append(options, zstd.WithWindowSize(1<<bits.Len(uint(zstd.MinWindowSize+len(dictionary)+len(record)))))...)
	if err != nil {
		panic(fmt.Sprintf("distribution: record of %d bytes with a dictionary of %d: %v", len(record), len(dictionary), err))
	}
	result.data = encoder.EncodeAll(record, nil)
	result.checksum, result.size = crc32.ChecksumIEEE(result.data), len(result.data)
	return result
}

// decompressItem returns the configuration in a complete payload.
func (p *payload) decompressItem(items *catalog.Catalog) (*catalog.Item, error) {
	options := []zstd.DOption{zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(4 * model.MaxConfigurationBytes)}
	if base := items.FindByHash(p.base); base != nil {
		options = append(options, zstd.WithDecoderDictRaw(dictionaryID, base.GetBody()))
	}
	decoder, err := zstd.NewReader(nil, options...)
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	record, err := decoder.DecodeAll(p.data, nil)
	if err != nil {
		return nil, err
	}
	configuration, err := catalog.ParseRecord(record)
	if err != nil {
		return nil, err
	}
	if configuration.Epoch != p.key.Epoch || configuration.IsCommitted != (p.key.Hash == 0) || p.key.Hash != 0 && configuration.Hash != p.key.Hash {
		return nil, fmt.Errorf("configuration has epoch=%d hash=%x, expected key=%+v", configuration.Epoch, configuration.Hash, p.key)
	}
	return &catalog.Item{Configuration: configuration, Record: record}, nil
}

// canAnswer reports whether the sender of request can use the payload. p can be nil.
func (p *payload) canAnswer(request *wire.ChunkRequest) bool {
	return p != nil && p.key == request.Key && p.base == request.Base
}
