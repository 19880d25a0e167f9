package fieldbus

import (
	"errors"
	"fmt"
	"time"
)

// SelectTimeout is the longest time from a selection to its execution.
const SelectTimeout = 30 * time.Second

var (
	// ErrNotSelected refuses an execution without a matching selection.
	ErrNotSelected = errors.New("no select command precedes it")
	// ErrSelectionExpired wraps ErrNotSelected.
	ErrSelectionExpired = fmt.Errorf("%w within %v", ErrNotSelected, SelectTimeout)
	// ErrSelectionDiffers wraps ErrNotSelected.
	ErrSelectionDiffers = fmt.Errorf("%w with the same content", ErrNotSelected)
)

// Selector is the select-before-operate state of one connection. The zero value has no selection.
type Selector[Content comparable] struct {
	selected Content
	// deadline is zero without a selection.
	deadline time.Time
}

// StartSelection replaces the selection.
func (s *Selector[Content]) StartSelection(selected Content, now time.Time) {
	s.selected, s.deadline = selected, now.Add(SelectTimeout)
}

// EndSelection returns the last selection, and whether it was still in force.
func (s *Selector[Content]) EndSelection(now time.Time) (selected Content, wasInForce bool) {
	wasInForce, s.deadline = now.Before(s.deadline), time.Time{}
	return s.selected, wasInForce
}

// ConsumeSelection ends the selection, and returns an error that wraps ErrNotSelected unless it permits executed.
func (s *Selector[Content]) ConsumeSelection(executed Content, now time.Time) error {
	hasSelection := !s.deadline.IsZero()
	switch selected, wasInForce := s.EndSelection(now); {
	case !hasSelection:
		return ErrNotSelected
	case !wasInForce:
		return ErrSelectionExpired
	case executed != selected:
		return fmt.Errorf("%w: executed %v, expected the selected %v", ErrSelectionDiffers, executed, selected)
	default:
		return nil
	}
}
