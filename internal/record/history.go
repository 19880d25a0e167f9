// Package record turns what controllers have stored into exports, and into the answers to
// "what did each site output?" and "why was this slot late?".
package record

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shares"
)

const absent = -1

// NewHistory converts the ascending records and the output spans of the slots from first to last.
func NewHistory(configuration *backend.Configuration, first, last model.Slot, records iter.Seq[model.SlotRecord], spans []model.OutputSpan) *client.History {
	final, _ := configuration.GetSlotConfiguration(last)
	name := cmp.Or(final.GetName(configuration.ID), configuration.GetName(configuration.ID))
	history := &client.History{
		Controller: client.Site{ID: int(configuration.ID), Name: name}, FirstSlot: int64(first), LastSlot: int64(last),
		Rows: make([]client.HistoryRow, 0, last-first+1), Lists: [][]int{{}}, ProposerNames: map[int]string{},
		Epochs: []client.HistoryEpoch{}, Outputs: make([]client.OutputSpan, len(spans)),
	}
	var excluded, uncounted listColumn
	for record := range records {
		row := convertRecord(&record)
		row[client.ColumnExcluded], row[client.ColumnUncounted] = excluded.addList(history, record.Excluded), uncounted.addList(history, record.Uncounted)
		addEpochAndName(history, configuration, &record)
		history.Rows = append(history.Rows, row)
	}
	for _, epoch := range history.Epochs {
		maps.DeleteFunc(epoch.FormerNames, func(id int, name string) bool { return history.ProposerNames[id] == name })
	}
	for index, span := range spans {
		history.Outputs[index] = convertSpan(span)
		if inForce, _ := configuration.GetSlotConfiguration(span.Slot); span.State == model.RunStateRunning || !span.IsShadow {
			output := &history.Outputs[index].SiteOutput
			output.Levels = backend.ConvertLevels(&inForce.Cluster, span.Levels)
			output.GroupKilowatts = shares.SumOutput(&inForce.Cluster, model.Output{Levels: span.Levels})
			output.AreLevelsUnknown = span.AreLevelsUnknown && len(inForce.Cluster.Policy.Groups) > 0
		}
	}
	return history
}

// addEpochAndName lists every name as a former one too.
func addEpochAndName(history *client.History, current *backend.Configuration, record *model.SlotRecord) {
	configuration, epoch := current.GetSlotConfiguration(record.Slot)
	if count := len(history.Epochs); count == 0 || history.Epochs[count-1].Number != int64(epoch) {
		history.Epochs = append(history.Epochs, client.HistoryEpoch{FirstSlot: int64(record.Slot), Number: int64(epoch), FormerNames: map[int]string{}})
	}
	if name := configuration.GetName(record.Proposer); record.Present && name != "" {
		history.ProposerNames[int(record.Proposer)], history.Epochs[len(history.Epochs)-1].FormerNames[int(record.Proposer)] = name, name
	}
}

func convertRecord(record *model.SlotRecord) client.HistoryRow {
	counts := record.Counts
	row := client.HistoryRow{
		client.ColumnSlot: int64(record.Slot), client.ColumnSetpointKilowatts: absent, client.ColumnProposer: absent, client.ColumnOutputKilowatts: absent,
		client.ColumnRound: int64(record.Round), client.ColumnKnownDepth: int64(record.GetMarkedDepth()),
		client.ColumnDecidedAt: convertOptionalTime(record.DecidedAt), client.ColumnAppliedAt: convertOptionalTime(record.AppliedAt),
		client.ColumnDatagrams: absent, client.ColumnBytes: absent, client.ColumnCalls: absent, client.ColumnRounds: absent, client.ColumnHops: absent,
	}
	if counts.Datagrams > 0 || counts.Complete || len(record.Uncounted) > 0 {
		row[client.ColumnDatagrams], row[client.ColumnBytes], row[client.ColumnCalls] = int64(counts.Datagrams), int64(counts.Bytes), int64(counts.Calls)
		row[client.ColumnRounds], row[client.ColumnHops] = int64(counts.Rounds), int64(counts.Hops)
	}
	if record.Present {
		row[client.ColumnSetpointKilowatts], row[client.ColumnProposer] = int64(record.Kilowatts), int64(record.Proposer)
	}
	if record.HasOutput {
		row[client.ColumnOutputKilowatts] = int64(record.OutputKilowatts)
	}
	if record.HasOnlyActionMark() {
		row[client.ColumnMissingCount] = int64(record.ActionMark.MissingCount) + 1
	}
	if counts.Complete {
		row[client.ColumnComplete] = 1
	}
	return row
}

func convertOptionalTime(unixTime time.Duration) int64 {
	if unixTime == 0 {
		return absent
	}
	return unixTime.Microseconds()
}

func convertSpan(span model.OutputSpan) client.OutputSpan {
	converted := client.OutputSpan{From: span.From.Microseconds(), Until: span.Until.Microseconds()}
	if span.State == model.RunStateRunning {
		converted.SiteOutput = client.SiteOutput{AppliedSlot: int64(span.Slot), Kilowatts: int64(span.Kilowatts), Armed: span.Armed, Valid: span.Valid, IsShadow: span.IsShadow}
	} else if converted.KeptSlot = int64(span.Slot); !span.IsShadow {
		converted.KeptKilowatts = int64(span.Kilowatts)
	}
	converted.IsTimeUnverified = span.IsTimeUnverified
	converted.State, converted.LastActivity = client.RunState(span.State.String()), span.LastActivity.Microseconds()
	return converted
}

// listColumn lets consecutive rows share a list.
type listColumn struct {
	ids   []model.NodeID
	index int64
}

// addList returns the index of ids in history.Lists, whose first list is empty.
func (c *listColumn) addList(history *client.History, ids []model.NodeID) int64 {
	if len(ids) == 0 {
		return 0
	}
	if !slices.Equal(ids, c.ids) {
		list := make([]int, len(ids))
		for index, id := range ids {
			list[index] = int(id)
		}
		c.ids, c.index, history.Lists = ids, int64(len(history.Lists)), append(history.Lists, list)
	}
	return c.index
}
