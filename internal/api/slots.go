package api

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"net/url"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func (s *service) getSlot(request *http.Request) (client.Slot, error) {
	number, err := parseInteger("slot", request.PathValue("slot"), 0, math.MaxInt64)
	if err != nil {
		return client.Slot{}, jsonreply.NewError(http.StatusBadRequest, "%v", err)
	}
	status, err := s.backend.GetStatus(request.Context())
	if err != nil {
		return client.Slot{}, err
	}
	slots, err := s.readSlots(request.Context(), status, model.Slot(number), 1)
	if err != nil {
		return client.Slot{}, err
	}
	return slots[0], nil
}

func (s *service) listSlots(request *http.Request) (client.SlotRange, error) {
	status, err := s.backend.GetStatus(request.Context())
	if err != nil {
		return client.SlotRange{}, err
	}
	first, count, err := parseSlotRange(request.URL.Query(), int64(status.Slot))
	if err != nil {
		return client.SlotRange{}, jsonreply.NewError(http.StatusBadRequest, "%v", err)
	}
	slots, err := s.readSlots(request.Context(), status, model.Slot(first), model.Slot(count))
	return client.SlotRange{Slots: slots}, err
}

// parseSlotRange reads from=A&to=B, or last=N for the N slots that precede currentSlot.
func parseSlotRange(query url.Values, currentSlot int64) (first, count int64, err error) {
	switch {
	case len(query) == 1 && len(query["last"]) == 1:
		count, err = parseInteger("last", query.Get("last"), 1, client.MaxRangeSlots)
		return currentSlot - count, count, err
	case len(query) == 2 && len(query["from"]) == 1 && len(query["to"]) == 1:
		if first, err = parseInteger("from", query.Get("from"), 0, math.MaxInt64-client.MaxRangeSlots); err != nil {
			return 0, 0, err
		}
		last, err := parseInteger("to", query.Get("to"), first, first+client.MaxRangeSlots-1)
		return first, last - first + 1, err
	default:
		return 0, 0, fmt.Errorf("query=%.80q, expected from=SLOT&to=SLOT or last=COUNT", query.Encode())
	}
}

// readSlots returns those of count slots from first that are not past retention, or a 410 error if there is none.
func (s *service) readSlots(ctx context.Context, status model.Status, first, count model.Slot) ([]client.Slot, error) {
	retention := model.Slot(s.backend.GetConfiguration().Cluster.RetentionSlots)
	var slots []client.Slot
	recordsByIndex := map[int]model.SlotRecord{}
	for offset := range count {
		slot := first + offset
		// A stored slot expires by the newest decision, so a clock that is far ahead hides no record.
		if slot < status.NewestDecidedSlot-retention {
			continue
		}
		record, found, err := s.backend.GetRecord(ctx, slot)
		switch {
		case err != nil:
			return nil, err
		case found:
			recordsByIndex[len(slots)], slots = record, append(slots, client.Slot{})
		case slot >= max(status.Slot-retention, status.PrunedEnd):
			slots = append(slots, newPendingSlot(slot))
		}
	}
	if len(slots) == 0 {
		return nil, jsonreply.NewError(http.StatusGone, "slot=%d is past the retention of %d slots, or was deleted under a shorter one; the current slot is %d", first+count-1, retention, status.Slot)
	}
	configuration, err := s.getSlotConfigurations(ctx)
	for index, record := range recordsByIndex {
		slots[index] = convertRecord(configuration, record)
	}
	return slots, err
}

// getSlotConfigurations returns the view that gives the epochs of the records that have been read so far.
func (s *service) getSlotConfigurations(ctx context.Context) (*backend.Configuration, error) {
	status, err := s.backend.GetStatus(ctx)
	return s.backend.GetConfiguration().LimitToKnownSlots(&status), err
}

func newPendingSlot(slot model.Slot) client.Slot {
	return client.Slot{Slot: int64(slot), StartTime: getStartTime(slot), State: client.StatePending, Excluded: []int{}, Counts: client.Counts{Uncounted: []int{}}}
}
