package storage

import (
	"fmt"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// ListOutputSpans returns the spans in [from, until), cut to that range, in order of recording. The last span ends at the
// Unix time now. The output is unknown at a time that no span covers. Spans overlap if the clock stepped back.
func (j *outputJournal) ListOutputSpans(from, until, now time.Duration) ([]model.OutputSpan, error) {
	j.journalMutex.Lock()
	files, unsynced := j.files, j.unsynced
	builder := spanBuilder{from: from, until: until}
	end := outputEntry{at: now, state: model.RunStateRunning}
	if j.hasOverflowed {
		end.state = 0
	}
	j.journalMutex.Unlock()
	wasRelevant := false
	for position, file := range files {
		// The last span of a file ends in the next file.
		isRelevant := file.start.GetStart() < until &&
			(position == len(files)-1 || from < (max(file.start, files[position+1].start)+j.segmentSlots).GetStart())
		if isRelevant || wasRelevant {
			entries, err := j.readEntries(file, unsynced)
			if err != nil {
				return nil, fmt.Errorf("read output journal: %w", err)
			}
			if position > 0 && files[position-1].sequence != file.sequence-1 || !wasRelevant {
				builder.addEntry(outputEntry{})
			}
			// Of a file outside the range, only the entry next to a neighbour can matter.
			first, end := 0, entries.countEntries()
			if !isRelevant {
				end = min(end, 1)
			} else if (file.start+j.segmentSlots).GetStart() <= from && !wasRelevant {
				first = max(end-1, 0)
			}
			for index := first; index < end; index++ {
				builder.addEntry(j.decodeEntry(file, entries, index))
			}
		}
		wasRelevant = isRelevant
	}
	if wasRelevant {
		builder.addEntry(end)
	}
	return slices.Clip(builder.spans), nil
}

// spanBuilder turns each pair of consecutive entries into a span.
type spanBuilder struct {
	from, until time.Duration
	previous    outputEntry
	spans       []model.OutputSpan
}

func (b *spanBuilder) addEntry(next outputEntry) {
	entry := b.previous
	b.previous = next
	// A start that follows no stop or crash entry, and a long gap, mean lost entries, a pause or a clock step.
	if entry.state == 0 || next.state == 0 || entry.state == model.RunStateRunning && (next.isStart || next.at-entry.at > maxEntryGap) {
		return
	}
	output := entry.output
	span := model.OutputSpan{
		From: max(entry.at, b.from), Until: min(next.at, b.until), State: entry.state,
		Slot: output.Slot, Kilowatts: output.Kilowatts, Armed: output.Armed, Valid: output.Valid, IsShadow: entry.isShadow,
	}
	if span.From >= span.Until {
		return
	}
	if count := len(b.spans); count > 0 {
		last, continued := &b.spans[count-1], span
		continued.From, continued.Until = last.From, span.From
		if *last == continued {
			last.Until = span.Until
			return
		}
	}
	b.spans = append(b.spans, span)
}
