package backend

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// PartlyStoredError is the ErrUnstored of Backend.ListHistory, whose other results are complete.
type PartlyStoredError struct {
	// Stored holds those of the returned records whose decisions survive a restart.
	Stored []model.SlotRecord
}

func (*PartlyStoredError) Error() string { return ErrUnstored.Error() }

func (*PartlyStoredError) Unwrap() error { return ErrUnstored }
