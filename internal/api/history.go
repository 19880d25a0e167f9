package api

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/record"
)

func (s *service) getHistory(request *http.Request) (*client.History, error) {
	first, last, err := parseHistoryRange(request.URL.Query())
	if err != nil {
		return nil, jsonreply.NewError(http.StatusBadRequest, "%v", err)
	}
	status, err := s.backend.GetStatus(request.Context())
	if err != nil {
		return nil, err
	}
	configuration := s.backend.GetConfiguration()
	// The older of the two, so that a clock that is far ahead hides no record.
	first = max(first, min(status.Slot, status.NewestDecidedSlot+1)-model.Slot(configuration.Cluster.RetentionSlots))
	if first > last {
		return nil, jsonreply.NewError(http.StatusGone, "slot=%d is past the retention of %d slots; the current slot is %d", last, configuration.Cluster.RetentionSlots, status.Slot)
	}
	records, spans, err := s.backend.ListHistory(request.Context(), first, last)
	if partly, isPartlyStored := errors.AsType[*backend.PartlyStoredError](err); isPartlyStored {
		// The output spans exist only in this process, so they are still exported. Peers have the omitted decisions.
		records = partly.Stored
	} else if err != nil {
		return nil, err
	}
	if len(records) == 0 && last < status.PrunedEnd {
		return nil, jsonreply.NewError(http.StatusGone, "slot=%d was deleted under a shorter retention; the deleted slots end before %d", last, status.PrunedEnd)
	}
	configuration, err = s.getSlotConfigurations(request.Context())
	history := record.NewHistory(configuration, first, last, slices.Values(records), spans)
	history.PrunedEnd = int64(status.PrunedEnd)
	return history, err
}

func parseHistoryRange(query url.Values) (first, last model.Slot, err error) {
	if len(query) != 2 || len(query["from"]) != 1 || len(query["to"]) != 1 {
		return 0, 0, fmt.Errorf("query=%.80q, expected from=SLOT&to=SLOT", query.Encode())
	}
	from, err := parseInteger("from", query.Get("from"), 0, int64(model.GetSlot(model.Never))-client.MaxHistorySlots)
	if err != nil {
		return 0, 0, err
	}
	to, err := parseInteger("to", query.Get("to"), from, from+client.MaxHistorySlots-1)
	return model.Slot(from), model.Slot(to), err
}
