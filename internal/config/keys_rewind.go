package config

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	maxRewindCount = 64
	maxRewindSlot  = 1 << 35
)

// rewindList holds the first slot of each rewind in order of preparation, and then zeros. It is part of the key file, so
// that no controller gets the key of a rewound cluster without learning that its data directory must be rewound.
type rewindList [maxRewindCount]model.Slot

func (l *rewindList) addSlot(slot model.Slot) error {
	index := slices.Index(l[:], 0)
	if index < 0 || slot <= 0 || slot > maxRewindSlot || slices.Contains(l[:], slot) {
		return fmt.Errorf("expected at most %d rewinds, with distinct slots from 1 to %d", maxRewindCount, int64(maxRewindSlot))
	}
	l[index] = slot
	return nil
}

// parseSlot never quotes text in an error.
func (l *rewindList) parseSlot(text string) error {
	slot, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		slot = 0
	}
	return l.addSlot(model.Slot(slot))
}

// ListRewindSlots returns the first slot of each rewind, in order of preparation.
func (k Keys) ListRewindSlots() []model.Slot {
	return slices.DeleteFunc(k.rewinds[:], func(slot model.Slot) bool { return slot == 0 })
}

// GetRewindSlot returns the first slot of the last rewind, or 0.
func (k Keys) GetRewindSlot() model.Slot {
	if slots := k.ListRewindSlots(); len(slots) > 0 {
		return slots[len(slots)-1]
	}
	return 0
}

// AddRewind records a rewind from first, and replaces all keys with a fresh one.
func (k Keys) AddRewind(first model.Slot) (Keys, error) {
	rewound := Keys{Signing: generateKey(), rewinds: k.rewinds}
	err := rewound.rewinds.addSlot(first)
	return rewound, err
}
