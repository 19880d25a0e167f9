package fieldbus

import (
	"errors"
	"fmt"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Refusals that have their own Outcome. Each wraps model.ErrRefused.
var (
	// ErrDenied refuses a write that the settings do not permit its master.
	ErrDenied = fmt.Errorf("%w: permission denied", model.ErrRefused)
	// ErrOutOfRange refuses a value.
	ErrOutOfRange = fmt.Errorf("%w", model.ErrRefused)
)

// Outcome is the class of a write's result, which each protocol translates to its own code.
type Outcome uint8

// Outcomes. After any but the first two, nothing has changed.
const (
	OutcomeSucceeded Outcome = iota
	// OutcomeUnknown means that the write can be in force, but that a crash can lose it.
	OutcomeUnknown
	// OutcomeBusy means that a repetition can succeed.
	OutcomeBusy
	OutcomeDenied
	OutcomeNotSelected
	OutcomeOutOfRange
	OutcomeRefused
	// OutcomeStopping means that the controller is stopping.
	OutcomeStopping
	OutcomeCount
)

// ClassifyResult takes an error of this package, or the result of a backend.Confirmation.
func ClassifyResult(err error) Outcome {
	switch {
	case err == nil:
		return OutcomeSucceeded
	case errors.Is(err, backend.ErrOutcomeUnknown), errors.Is(err, backend.ErrOrderNotApplied):
		return OutcomeUnknown
	case errors.Is(err, inbound.ErrOrderUnknown), errors.Is(err, model.ErrUndeliverable):
		return OutcomeBusy
	case errors.Is(err, ErrDenied):
		return OutcomeDenied
	case errors.Is(err, ErrNotSelected):
		return OutcomeNotSelected
	case errors.Is(err, ErrOutOfRange):
		return OutcomeOutOfRange
	case errors.Is(err, model.ErrRefused), errors.Is(err, model.ErrCommandExpired),
		errors.Is(err, model.ErrCommandSuperseded):
		return OutcomeRefused
	default:
		return OutcomeStopping
	}
}
