package wire

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// MaxCopies bounds the Copies in one message.
const MaxCopies = 16

// Copy states the sender's record of Site: in full, or else by the Checksum of what the sender has synced.
type Copy struct {
	Site      model.NodeID
	HasRecord bool
	Record    string
	Checksum  uint32
	// IsSynced states that the record is on the sender's disk. IsQuery asks for the receiver's record.
	IsSynced, IsQuery bool
	// IsVerified states that Record lacks no confirmed write that the sender has acknowledged. IsIntact is model.RequestRecord.IsIntact.
	IsVerified, IsIntact bool
	// The receiver returns Stamp as the Echo of its replies, until one of them states that it has synced Record.
	HasStamp, HasEcho bool
	Stamp, Echo       uint32
}

// Replicate carries records between two members of their replica groups.
type Replicate struct{ Copies []Copy }

func (m *Replicate) code(c *coder) {
	codeList(c, &m.Copies, MaxCopies, func(stated *Copy) {
		c.codeFlags(&stated.HasRecord, &stated.IsSynced, &stated.IsQuery, &stated.IsVerified, &stated.IsIntact, &stated.HasStamp, &stated.HasEcho)
		if c.codeNode(&stated.Site); stated.HasRecord {
			c.codeString(&stated.Record, model.MaxRequestRecordBytes)
		} else {
			c.codeUint32(&stated.Checksum)
		}
		if stated.HasStamp {
			c.codeUint32(&stated.Stamp)
		}
		if stated.HasEcho {
			c.codeUint32(&stated.Echo)
		}
	})
}
