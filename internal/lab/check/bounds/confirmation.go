package bounds

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// ConfirmedLevel holds the highest values of distinct sites, in ascending order.
type ConfirmedLevel [model.MaxConfirmationCount]uint32

// AddSite takes the value of one more site.
func (c *ConfirmedLevel) AddSite(kilowatts uint32) {
	if kilowatts > c[0] {
		c[0] = kilowatts
		slices.Sort(c[:])
	}
}

// GetKilowatts returns the highest value that confirmationCount sites reach. A confirmationCount of 0 means 1.
func (c *ConfirmedLevel) GetKilowatts(confirmationCount int) uint32 {
	return c[len(c)-max(confirmationCount, 1)]
}
