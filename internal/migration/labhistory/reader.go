// Package labhistory reads the history.bin files of released versions. It is apart from package migration so that a
// controller does not depend on the lab.
package labhistory

import (
	"io"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

var releasedLayouts = map[byte]history.Layout{
	2: {FieldCount: 20, KindCount: history.KindStealTime + 1, MigrateRecord: migrateFormat2Record},
	3: {FieldCount: 28, KindCount: history.KindProposalRefused + 1, MigrateRecord: migrateFormat3Record,
		MigrateHeader: migrateCommittee},
	4: {FieldCount: 37, KindCount: history.KindConfigurationChanged + 1, MigrateHeader: migrateCommittee},
	5: {FieldCount: 37, KindCount: history.KindRequestConfirmed + 1, MigrateHeader: migrateCommittee},
	6: {FieldCount: 47, KindCount: history.KindFeederState + 1, MigrateHeader: migrateCommittee},
}

// NewReader is history.NewReader for the current format and every released one.
func NewReader(input io.Reader, name string) (*history.Reader, error) {
	return history.NewReaderWithLayouts(input, name, releasedLayouts)
}

// migrateFormat2Record sets the output, which was the setpoint in format 2.
func migrateFormat2Record(record *history.Record) {
	if decision := &record.Decision; decision.Present && record.Kind != history.KindProposed {
		decision.HasOutput, decision.OutputKilowatts = true, decision.Kilowatts
	}
}

// migrateFormat3Record sets the command, which was always a release in format 3, and the lifetime of a
// request whose hold ends with it.
func migrateFormat3Record(record *history.Record) {
	if record.Kind == history.KindCommandRequested {
		record.Command = model.CommandRelease
	}
	if record.Kind == history.KindRequested && record.Decision.Present && record.Until != model.Never {
		record.SlotCount = int64(model.GetSlot(record.Until) - record.Slot)
	}
}
