package storage

import (
	"fmt"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxBackwardStep exceeds the error of a verified clock, by which an entry can precede the one before it.
const maxBackwardStep = time.Second

// ListOutputSpans returns the spans in [from, until), cut to that range, in order of recording. The last span ends at the
// Unix time now. The output is unknown at a time that no span covers. If the whole cluster's clocks went back, the span that was recorded later counts.
func (j *outputJournal) ListOutputSpans(from, until, now time.Duration) ([]model.OutputSpan, error) {
	j.journalMutex.Lock()
	files, unsynced := j.files, j.unsynced
	builder := spanBuilder{from: from, until: until}
	end := outputEntry{at: max(now, j.newest.at), state: model.RunStateRunning}
	if j.hasOverflowed {
		end.state = 0
	}
	j.journalMutex.Unlock()
	entries := make([][]outputEntry, len(files))
	for position, file := range files {
		// The last span of a file ends in the next file.
		if file.start.GetStart() >= until || position < len(files)-1 && from >= (max(file.start, files[position+1].start)+j.segmentSlots).GetStart() {
			continue
		}
		// The nearest armed entries before and after the file decide which of its times are true.
		for _, step := range []int{-1, 1} {
			for other := position; other >= 0 && other < len(files); other += step {
				if entries[other] == nil {
					var err error
					if entries[other], err = j.decodeFile(files[other], unsynced); err != nil {
						return nil, fmt.Errorf("read output journal: %w", err)
					}
				}
				if other != position && slices.ContainsFunc(entries[other], func(entry outputEntry) bool { return entry.output.Armed }) {
					break
				}
			}
		}
	}
	for position, file := range files {
		if entries[position] == nil || position > 0 && files[position-1].sequence != file.sequence-1 {
			builder.addEntry(outputEntry{})
		}
		for _, entry := range entries[position] {
			builder.addEntry(entry)
		}
	}
	builder.addEntry(end)
	builder.flushEntries()
	for index := range builder.spans {
		span := &builder.spans[index]
		span.From, span.Until = max(span.From, from), min(span.Until, until)
	}
	return slices.Clip(slices.DeleteFunc(builder.spans, func(span model.OutputSpan) bool { return span.From >= span.Until })), nil
}

// ListOutputSpans is outputJournal.ListOutputSpans with the levels of the groups.
func (s *Store) ListOutputSpans(from, until, now time.Duration) ([]model.OutputSpan, error) {
	spans, err := s.outputJournal.ListOutputSpans(from, until, now)
	return s.addLevels(spans), err
}

// addLevels completes spans in place, because the journal has no room for levels.
func (h *history) addLevels(spans []model.OutputSpan) []model.OutputSpan {
	for index := range spans {
		span := &spans[index]
		if !span.AreLevelsUnknown {
			continue
		}
		record, _ := h.GetRecord(span.Slot)
		if !record.HasLevels && span.Valid {
			// The first slot of a long span can be past retention. A valid output has the levels of each due slot.
			record, _ = h.GetRecord(model.GetSlot(span.From))
			record.HasLevels = record.HasLevels && record.AppliedAt != 0 && record.AppliedAt < span.Until
		}
		if span.State == model.RunStateCrashed && record.Levels == "" {
			span.Slot, span.Kilowatts, span.AreLevelsUnknown = 0, 0, false
		} else if record.HasLevels {
			span.Levels, span.AreLevelsUnknown = record.Levels, false
		}
	}
	return spans
}

func (j *outputJournal) decodeFile(file journalFile, unsynced []locatedEntry) ([]outputEntry, error) {
	table, err := j.readEntries(file, unsynced)
	entries := make([]outputEntry, table.countEntries())
	for index := range entries {
		entries[index] = j.decodeEntry(file, table, index)
	}
	return entries, err
}

// spanBuilder turns each pair of consecutive entries into a span, unless their times can be wrong.
type spanBuilder struct {
	from, until time.Duration
	// pending holds the entries from the last armed one on. Only an armed controller is known to have a verified clock.
	pending []outputEntry
	// spans holds those that reach into the range, uncut. None ends after highestUntil.
	spans        []model.OutputSpan
	highestUntil time.Duration
	// lastRunning is the last entry of a running process that addSpan has taken.
	lastRunning outputEntry
}

func (b *spanBuilder) addEntry(next outputEntry) {
	if b.pending = append(b.pending, next); next.output.Armed {
		b.flushEntries()
	}
}

// flushEntries adds the spans between the pending entries. Only those that continue an armed entry within its process have verified times.
// The others are left out if the times run backwards, because some clock was wrong then.
func (b *spanBuilder) flushEntries() {
	entries, last := b.pending, len(b.pending)-1
	unknownFirst, unknownEnd := 0, last
	for entries[0].output.Armed && unknownFirst < last && isContinuous(&entries[unknownFirst], &entries[unknownFirst+1]) {
		unknownFirst++
	}
	for ; entries[last].output.Armed && unknownEnd > 0 && isContinuous(&entries[unknownEnd-1], &entries[unknownEnd]); unknownEnd-- {
		// A short step forward, which corrects the clock, looks continuous. If the armed entries run backwards too, the whole cluster has gone back.
		if limit := entries[unknownFirst].at - maxBackwardStep; entries[0].output.Armed && entries[unknownEnd-1].at < limit && entries[last].at >= limit {
			break
		}
	}
	isOrdered := !hasBackwardStep(entries)
	for index := range last {
		b.endStopsAt(entries[index].at)
		if index < unknownFirst || index >= unknownEnd {
			b.addSpan(&entries[index], &entries[index+1], true)
		} else if isOrdered {
			// A single stop lies between two verified times, or lasts from one to the present.
			b.addSpan(&entries[index], &entries[index+1], unknownEnd == unknownFirst+1 && entries[0].output.Armed)
		}
	}
	b.pending = append(entries[:0], entries[last])
}

func hasBackwardStep(entries []outputEntry) bool {
	var highest time.Duration
	for _, entry := range entries {
		if highest = max(highest, entry.at); entry.state != 0 && entry.at < highest-maxBackwardStep {
			return true
		}
	}
	return false
}

// isContinuous reports whether one process ran from entry to next. A start that follows no stop
// or crash entry, and a long gap, mean lost entries, a pause or a clock step.
func isContinuous(entry, next *outputEntry) bool {
	return entry.state == model.RunStateRunning && next.state != 0 && !next.isStart && next.at-entry.at >= -maxBackwardStep && next.at-entry.at <= maxEntryGap
}

func (b *spanBuilder) addSpan(entry, next *outputEntry, isTimeVerified bool) {
	output, mayHaveLevels := entry.output, entry.isSuperseded
	if entry.state == model.RunStateRunning {
		b.lastRunning = *entry
	} else if last := &b.lastRunning; entry.state == model.RunStateCrashed && last.isSuperseded && !last.isChanging && !last.output.IsOutdated {
		// Levels outdate the output for the next process, but equipment keeps it. addLevels excludes the other causes.
		output.Slot, output.IsOutdated, mayHaveLevels = last.output.Slot, false, true
	}
	// A stop can last for any time, so only the applied slot shows that it does not begin too early.
	isDown := entry.state != 0 && entry.state != model.RunStateRunning && next.state != 0 && output.Slot != 0 && entry.at >= output.Slot.GetStart()
	if !isDown && !isContinuous(entry, next) {
		return
	}
	if output.IsOutdated {
		output = model.Actuation{}
	}
	span := model.OutputSpan{
		From: entry.at, Until: next.at, State: entry.state, IsTimeUnverified: !isTimeVerified,
		Slot: output.Slot, Kilowatts: output.Kilowatts, Armed: output.Armed, Valid: output.Valid, IsShadow: entry.isShadow,
		AreLevelsUnknown: mayHaveLevels && output.Slot != 0,
	}
	if max(span.From, b.from) >= min(span.Until, b.until) {
		return
	}
	b.removeOverlaps(&span)
	b.highestUntil = max(b.highestUntil, span.Until)
	if entry.state == model.RunStateCrashed {
		span.LastActivity = entry.at
	}
	if count := len(b.spans); count > 0 {
		last, continued := &b.spans[count-1], span
		continued.From, continued.Until = last.From, span.From
		continued.AreLevelsUnknown = last.AreLevelsUnknown // One slot has one set of levels.
		if *last == continued {
			last.Until = span.Until
			return
		}
	}
	b.spans = append(b.spans, span)
}

// endStopsAt takes the time of an entry that was recorded after all spans. A stop that includes it was ended by a start under a wrong clock.
func (b *spanBuilder) endStopsAt(at time.Duration) {
	for index := 0; index < len(b.spans) && at < b.highestUntil; index++ {
		if span := &b.spans[index]; span.State != model.RunStateRunning && span.From < at {
			span.Until = min(span.Until, at)
		}
	}
}

// removeOverlaps cuts the interval of later out of all spans. It can leave empty ones.
func (b *spanBuilder) removeOverlaps(later *model.OutputSpan) {
	for index := 0; index < len(b.spans) && later.From < b.highestUntil; index++ {
		if span := b.spans[index]; max(span.From, later.From) < min(span.Until, later.Until) {
			if b.spans[index].Until, span.From = later.From, later.Until; span.From < span.Until {
				b.spans = slices.Insert(b.spans, index+1, span)
			}
		}
	}
}
