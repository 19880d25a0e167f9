package sim

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// checksumAuthenticator replaces HMAC, which would dominate the run time.
// It detects another key, another configuration and accidental changes, but not forgery.
type checksumAuthenticator struct {
	key           uint32
	configuration uint16
}

func (a *checksumAuthenticator) Sign(_ model.NodeID, message []byte) (tag wire.Tag) {
	binary.LittleEndian.PutUint32(tag[:], crc32.Update(a.key, castagnoliTable, message))
	binary.LittleEndian.PutUint16(tag[4:], a.configuration)
	return tag
}

func (a *checksumAuthenticator) Verify(peer model.NodeID, message []byte, tag wire.Tag) bool {
	return a.Sign(peer, message) == tag
}
