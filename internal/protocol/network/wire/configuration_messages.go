package wire

import (
	"math"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// MaxChunkBytes bounds Chunk.Data. Such a datagram occupies the reference link for 7 ms.
const MaxChunkBytes = 800

// codeEpochState codes one byte for a stable epoch up to 16.
func (c *coder) codeEpochState(state *model.EpochState) {
	const stageBits = 3
	packed := uint64(state.ChangeCount)<<stageBits | uint64(state.Stage)
	if codeUnsigned(c, &packed, math.MaxUint32); c.isDecoding {
		state.ChangeCount, state.Stage = uint32(packed>>stageBits), model.EpochStage(packed%(1<<stageBits))
	}
	if c.require(state.Stage < model.StageCount); state.Stage != model.StageStable {
		c.codeHash(&state.Hash)
		c.codeNode(&state.Origin)
		c.codeSlot(&state.Since)
	}
}

func (c *coder) codeHash(hash *model.ConfigurationHash) { codeUnsigned(c, hash, math.MaxUint64) }

// ConfigurationID states the newest committed configuration of which a controller knows. With Epoch 0 it knows of none, and states its cluster file.
type ConfigurationID struct {
	Epoch uint32
	// ShortHash is the low half of the hash.
	ShortHash uint32
}

// ConfigurationKey names the configuration of Epoch with Hash, or the committed one if Hash is 0.
type ConfigurationKey struct {
	Epoch uint32
	Hash  model.ConfigurationHash
}

// ChunkRequest asks for the next part of a configuration's compressed record. The receiver answers once it has that part.
type ChunkRequest struct {
	Key ConfigurationKey
	// Base is a configuration that the sender holds, and from which the compressed record may copy.
	Base model.ConfigurationHash
	// The sender needs the bytes from Offset on of the compressed record with Checksum.
	Checksum uint32
	Offset   int
}

func (m *ChunkRequest) code(c *coder) {
	c.codeUint32(&m.Key.Epoch)
	c.codeHash(&m.Key.Hash)
	c.codeHash(&m.Base)
	c.codeUint32(&m.Checksum)
	codeUnsigned(c, &m.Offset, 2*model.MaxConfigurationBytes)
}

// Chunk holds the bytes from Offset on of a compressed record with Checksum and Size. Base is 0 if that copies from no configuration.
type Chunk struct {
	ChunkRequest
	Size int
	Data string
}

func (m *Chunk) code(c *coder) {
	m.ChunkRequest.code(c)
	codeUnsigned(c, &m.Size, 2*model.MaxConfigurationBytes)
	c.codeString(&m.Data, MaxChunkBytes)
	c.require(len(m.Data) > 0 && m.Offset+len(m.Data) <= m.Size)
}
