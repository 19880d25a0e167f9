package wire

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// ActionCertificate grants depth 1 of Slot, and states when Slot is applied. It names no controller, so its size does
// not grow with the failures. Both times are offsets from the start of Slot, in whole milliseconds of the committee's time.
type ActionCertificate struct {
	Slot model.Slot
	// ToHead is set by the issuer, which offers the certificate to the heads of Slot.
	ToHead bool
	// NotBefore is the time by which all leases from earlier slots have ended.
	NotBefore time.Duration
	// ActAt is the time at which Slot is applied. It is at least the action time of Slot.
	ActAt time.Duration
	// MissingCount is the number of members whose acknowledgements the issuer lacked, without those that are in
	// transition. It is at most max_excluded.
	MissingCount int
}

// Supersedes reports whether m acts earlier than other, which can be nil.
func (m *ActionCertificate) Supersedes(other *ActionCertificate) bool {
	return other == nil || m.ActAt < other.ActAt
}

func (m *ActionCertificate) code(c *coder) {
	c.codeFlags(&m.ToHead)
	c.codeSlot(&m.Slot)
	c.codeMilliseconds(&m.NotBefore)
	c.codeMilliseconds(&m.ActAt)
	codeUnsigned(c, &m.MissingCount, model.MaxControllers)
}

// Lateness is how much later than scheduled the last acknowledgement of a round has arrived, in units of 4 ms.
type Lateness uint8

const (
	latenessUnit = 4 * time.Millisecond
	// LatenessUnknown is the highest value that takes one byte.
	LatenessUnknown Lateness = 127
)

// NewLateness rounds lateness down, and limits it to what one byte states.
func NewLateness(lateness time.Duration) Lateness {
	return Lateness(min(max(0, lateness/latenessUnit), time.Duration(LatenessUnknown-1)))
}

// GetDuration returns false for LatenessUnknown.
func (l Lateness) GetDuration() (time.Duration, bool) {
	return time.Duration(l) * latenessUnit, l != LatenessUnknown
}
