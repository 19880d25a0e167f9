package api

import (
	"fmt"
	"net/http"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// redirectQueryPrefix precedes the time of a redirect, in Unix nanoseconds that advance with the monotonic clock.
const redirectQueryPrefix = "redirected_at="

var processStart = time.Now()

// newRedirectHeader lets a client repeat a write whose order is unknown. A request that has the query of the redirect
// was sent after it. So was any request on a new connection, which serves the clients that do not follow redirects.
func newRedirectHeader(request *http.Request) http.Header {
	nanoseconds := processStart.UnixNano() + int64(time.Since(processStart))
	return http.Header{"Location": {fmt.Sprint(path.Base(request.URL.Path)+"?"+redirectQueryPrefix, nanoseconds)}, "Connection": {"close"}}
}

// parseRedirectTime returns zero unless request follows a redirect of this process. It refuses any other query.
func parseRedirectTime(request *http.Request) (time.Time, error) {
	digits, hasPrefix := strings.CutPrefix(request.URL.RawQuery, redirectQueryPrefix)
	nanoseconds, err := strconv.ParseUint(digits, 10, 63)
	if !hasPrefix || err != nil {
		return time.Time{}, checkNoQuery(request)
	}
	uptime := time.Duration(int64(nanoseconds) - processStart.UnixNano())
	if uptime < 0 || uptime > time.Since(processStart) {
		return time.Time{}, nil
	}
	return processStart.Add(uptime), nil
}

// checkWriteAge lets a write that states its slot expire like a command.
func (s *service) checkWriteAge(request *http.Request) error {
	if len(request.Header.Values(client.CommandSlotHeader)) == 0 {
		return nil
	}
	receivedAt := time.Now()
	status, err := s.backend.GetStatus(request.Context())
	if err != nil {
		return err
	}
	slot, err := getCommandSlot(request, receivedAt, status.Slot)
	if oldest := status.Slot - model.CommandLifetimeSlots + 1; err == nil && slot < oldest {
		return jsonreply.NewError(http.StatusConflict, "the request has expired: %s=%d, expected at least %d",
			client.CommandSlotHeader, slot, oldest)
	}
	return err
}
