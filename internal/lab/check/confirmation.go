package check

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// GetConfirmedLevel returns the highest value that confirmationCount of the sites' levels reach. A confirmationCount of 0 means 1.
func GetConfirmedLevel(levels []uint32, confirmationCount int) uint32 {
	highest := make([]uint32, max(confirmationCount, 1), model.MaxConfirmationCount)
	for _, level := range levels {
		if level > highest[0] {
			highest[0] = level
			slices.Sort(highest)
		}
	}
	return highest[0]
}
