package api

import (
	"cmp"
	"math"
	"net/http"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
)

const defaultAuditEntryCount = "100"

func (s *service) listAuditEntries(request *http.Request) (client.AuditPage, error) {
	values := request.URL.Query()
	for key := range values {
		if key != "last" && key != "before" && key != "commands" {
			return client.AuditPage{}, jsonreply.NewError(http.StatusBadRequest, "query key %.40q is unknown, expected last, before or commands", key)
		}
	}
	count, countError := parseInteger("last", cmp.Or(values.Get("last"), defaultAuditEntryCount), 1, client.MaxAuditEntries)
	before, beforeError := parseInteger("before", cmp.Or(values.Get("before"), "0"), 0, math.MaxInt64)
	if err := cmp.Or(countError, beforeError); err != nil {
		return client.AuditPage{}, jsonreply.NewError(http.StatusBadRequest, "%v", err)
	}
	commandsOnly, err := parseQueryFlag(request, "commands")
	if err != nil {
		return client.AuditPage{}, err
	}
	return s.backend.GetAuditLog().ListEntries(client.AuditQuery{Count: int(count), Before: before, CommandsOnly: commandsOnly})
}
