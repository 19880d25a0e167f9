package api

import (
	"cmp"
	"math"
	"net/http"
	"slices"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
)

const defaultAuditEntryCount = "100"

func (s *service) listAuditEntries(request *http.Request) (client.AuditPage, error) {
	values := request.URL.Query()
	for key := range values {
		if !slices.Contains([]string{"last", "before", "from", "to", "commands", "feeders"}, key) {
			return client.AuditPage{}, jsonreply.NewError(http.StatusBadRequest, "query key %.40q is unknown, expected last, before, from, to, commands or feeders", key)
		}
	}
	count, countError := parseInteger("last", cmp.Or(values.Get("last"), defaultAuditEntryCount), 1, client.MaxAuditEntries)
	before, beforeError := parseInteger("before", cmp.Or(values.Get("before"), "0"), 0, math.MaxInt64)
	first, firstError := parseInteger("from", cmp.Or(values.Get("from"), "0"), 0, math.MaxInt64)
	last, lastError := parseInteger("to", cmp.Or(values.Get("to"), "0"), 0, math.MaxInt64)
	if err := cmp.Or(countError, beforeError, firstError, lastError); err != nil {
		return client.AuditPage{}, jsonreply.NewError(http.StatusBadRequest, "%v", err)
	}
	commandsOnly, err := parseQueryFlag(request, "commands")
	if err != nil {
		return client.AuditPage{}, err
	}
	feedersOnly, err := parseQueryFlag(request, "feeders")
	if err != nil {
		return client.AuditPage{}, err
	}
	if commandsOnly && feedersOnly {
		return client.AuditPage{}, jsonreply.NewError(http.StatusBadRequest, "commands and feeders are both true, expected at most one")
	}
	return s.backend.GetAuditLog().ListEntries(client.AuditQuery{
		Count: int(count), Before: before, FirstSlot: first, LastSlot: last, CommandsOnly: commandsOnly, FeedersOnly: feedersOnly,
	})
}
