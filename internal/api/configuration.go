package api

import (
	"cmp"
	"errors"
	"math"
	"net/http"
	"strings"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/record"
)

var errUnconfirmed = errors.New("this controller holds no configuration that the cluster has decided: it runs on its cluster file")

// parseEpochQuery returns 0 if the query lacks key, which is its only one.
func parseEpochQuery(request *http.Request, key string) (uint32, error) {
	text, hasKey := strings.CutPrefix(cmp.Or(request.URL.RawQuery, key+"=0"), key+"=")
	epoch, err := parseInteger(key, text, 0, math.MaxUint32)
	if !hasKey || err != nil {
		return 0, jsonreply.NewError(http.StatusBadRequest, "query=%.80q, expected none or %s=EPOCH", request.URL.RawQuery, key)
	}
	return uint32(epoch), nil
}

func (s *service) getConfiguration(request *http.Request) (client.Configuration, error) {
	epoch, err := parseEpochQuery(request, "epoch")
	current := s.backend.GetConfiguration()
	if err != nil || !current.Record.IsCommitted {
		return client.Configuration{}, cmp.Or(err, errUnconfirmed)
	}
	reply, err := record.NewConfiguration(current, epoch, s.credentials.options.HostSettings)
	if errors.Is(err, record.ErrUnknownEpoch) {
		err = jsonreply.NewError(http.StatusNotFound, "%v", err)
	}
	return reply, err
}

func (s *service) listEpochs(request *http.Request) (client.EpochList, error) {
	after, err := parseEpochQuery(request, "after")
	if err != nil {
		return client.EpochList{}, err
	}
	pageBytes := int64(math.MaxInt64)
	if text := request.Header.Get(client.PageBytesHeader); text != "" {
		if pageBytes, err = parseInteger(client.PageBytesHeader, text, 1, math.MaxInt32); err != nil {
			return client.EpochList{}, jsonreply.NewError(http.StatusBadRequest, "%v", err)
		}
	}
	return record.ListEpochs(s.backend.GetConfiguration(), after, pageBytes), nil
}
