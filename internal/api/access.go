package api

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/admission"
	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/api/tokens"
	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// localTokenName is the source name of every client of a server without a token file, which is on loopback.
const localTokenName = "local"

type tokenContextKey struct{}

// findToken accepts a bearer token or the password of Basic authentication. A browser prompts
// for the latter and then adds it to the dashboard's requests, so no session state is needed.
func (s *service) findToken(request *http.Request) (tokens.Token, bool) {
	set := s.credentials.current.Load().tokens
	if set == nil {
		return tokens.Token{Name: localTokenName, Role: tokens.RoleAdmin}, true
	}
	_, secret, _ := request.BasicAuth()
	if scheme, value, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		secret = value
	}
	return set.FindBySecret(secret)
}

// requireToken makes the request's token available to getToken.
func (s *service) requireToken(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if token, found := s.findToken(request); found {
			writer.Header().Set(client.InstanceHeader, instanceID)
			if address, ok := request.Context().Value(http.LocalAddrContextKey).(net.Addr); ok && request.Header.Get(client.RequestIDHeader) != "" {
				writer.Header().Set(client.ConnectionHeader, client.FormatConnection(request.RemoteAddr, address.String()))
			}
			next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), tokenContextKey{}, token)))
			return
		}
		s.unauthenticatedCount.Add(1)
		logDenial(s.tokenWarning, request)
		writer.Header().Set("Connection", "close")
		writer.Header()["Www-Authenticate"] = []string{`Bearer realm="gridpact"`, `Basic realm="gridpact"`}
		if strings.HasPrefix(request.Header.Get("Accept"), "text/html") {
			http.Error(writer, "The token is missing or wrong. Reload this page, and enter a token as the password.", http.StatusUnauthorized)
			return
		}
		jsonreply.WriteError(writer, jsonreply.NewError(http.StatusUnauthorized, "the token is missing or wrong: send it as Authorization: Bearer TOKEN, or as the password in a browser"))
	}
}

// requireRole guards every write. It must run inside requireToken.
func (s *service) requireRole(role tokens.Role, next http.HandlerFunc) http.HandlerFunc {
	next = reportResentWrites(s.logRefusals(next))
	return func(writer http.ResponseWriter, request *http.Request) {
		token := getToken(request)
		if token.Role >= role {
			next(writer, request)
			return
		}
		s.forbiddenCount.Add(1)
		logDenial(s.roleWarning, request, "token_name", token.Name, "role", token.Role)
		jsonreply.WriteError(writer, jsonreply.NewError(http.StatusForbidden, "token %q has the role %v, and this request needs the role %v in the controller's token file", token.Name, token.Role, role))
	}
}

// checkTokenInForce refuses a write whose token a reload has removed or demoted while the request was waiting.
func (s *service) checkTokenInForce(request *http.Request) error {
	if token, found := s.findToken(request); !found || token.Role < getToken(request).Role {
		return jsonreply.NewError(http.StatusUnauthorized, "a reload has removed token %q, or lowered its role", getToken(request).Name)
	}
	return nil
}

// checkWriter returns an error if the client of a write is gone, or has lost its permission. It must follow the write's other waits.
func (s *service) checkWriter(request *http.Request) error {
	return cmp.Or(admission.NewWrite(request).CheckClient(), s.checkTokenInForce(request))
}

// requireOwnIdentity refuses a request whose client.ControllerHeader names another controller.
func (s *service) requireOwnIdentity(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		identity, own := request.Header.Get(client.ControllerHeader), s.backend.GetConfiguration()
		if identity == "" || identity == client.FormatControllerIdentity(own.Content.ClusterID, int(own.ID)) {
			next.ServeHTTP(writer, request)
			return
		}
		jsonreply.WriteError(writer, jsonreply.NewError(http.StatusMisdirectedRequest,
			"the request is for cluster_id/id=%.200s, but this is controller %d of cluster %s; an API on loopback is reachable only from its controller's own host",
			identity, own.ID, own.Content.ClusterID))
	}
}

// logDenial omits the headers and the query, which can hold a token.
func logDenial(warning *inbound.Warning, request *http.Request, attributes ...any) {
	if isLogged, found := request.Context().Value(isLoggedContextKey{}).(*bool); found {
		*isLogged = true
	}
	warning.Log(append([]any{"client", request.RemoteAddr, "request", fmt.Sprintf("%.10s %.80s", request.Method, request.URL.Path)}, attributes...)...)
}

func getToken(request *http.Request) tokens.Token {
	return request.Context().Value(tokenContextKey{}).(tokens.Token)
}

func getSource(request *http.Request) model.Source {
	return model.Source{Interface: model.InterfaceHTTP, Name: getToken(request).Name}
}
