package api

import (
	"context"
	"fmt"
	"net/http"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/securitylog"
)

// isLoggedContextKey holds a *bool that logDenial sets.
type isLoggedContextKey struct{}

// logRefusals makes each write that next answers with a 4xx status a security event, unless next has logged it.
// Each result has its own rate limit, so that a client's cyclic writes to one path hide no refused command.
func (s *service) logRefusals(next http.HandlerFunc) http.HandlerFunc {
	warning := inbound.NewWarning(securitylog.NewLogger(s.credentials.options.Logger, securitylog.RefusedWrite), "refused an API request")
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet || request.Method == http.MethodHead {
			next(writer, request)
			return
		}
		isLogged, found := request.Context().Value(isLoggedContextKey{}).(*bool)
		if !found {
			isLogged = new(false)
			request = request.WithContext(context.WithValue(request.Context(), isLoggedContextKey{}, isLogged))
		}
		next(jsonreply.InterceptErrors(writer, func(reply *client.Error) *client.Error {
			if !*isLogged && reply.StatusCode >= http.StatusBadRequest && reply.StatusCode < http.StatusInternalServerError {
				token, _ := s.findToken(request)
				logDenial(warning, request, "token_name", token.Name, "error", fmt.Sprintf("%.1000s", reply.Message))
			}
			return reply
		}), request)
	}
}
