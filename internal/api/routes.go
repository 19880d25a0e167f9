package api

import (
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/mistral-grid/gridpact/internal/api/dashboard"
	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/api/tokens"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
)

// service holds the state of the request handlers.
type service struct {
	credentials *credentialStore
	backend     backend.Backend
	events      *eventRing
	limits      rateLimits
	// subscribers is a semaphore.
	subscribers chan struct{}

	// These count the replies with status 401, and those with status 403 for a role.
	unauthenticatedCount, forbiddenCount atomic.Uint64

	// topology is built at the first request for the cluster view of a configuration. It is not
	// the engine's, so that such requests never delay the engine.
	topologyMutex         sync.Mutex
	topology              *overlay.Topology
	topologyConfiguration *backend.Configuration
}

type handlersByMethod map[string]http.HandlerFunc

func newHandler(credentials *credentialStore, controller backend.Backend, events *eventRing) http.Handler {
	s := &service{credentials: credentials, backend: controller, events: events, limits: newRateLimits(), subscribers: make(chan struct{}, maxSubscribers)}
	mux := http.NewServeMux()
	addGetRoute := func(pattern string, limiter *rate.Limiter, handler http.HandlerFunc) {
		mux.Handle(pattern, newRoute(limiter, handlersByMethod{http.MethodGet: handler, http.MethodHead: handler}))
	}
	mux.Handle("/v1/proposal", newRoute(s.limits.proposals, handlersByMethod{
		http.MethodPut:    s.requireRole(tokens.RolePropose, jsonreply.NewHandler(s.setProposal)),
		http.MethodDelete: s.requireRole(tokens.RolePropose, jsonreply.NewHandler(s.withdrawProposal)),
	}))
	mux.Handle("/v1/release", newRoute(s.limits.status, handlersByMethod{http.MethodPost: s.requireRole(tokens.RoleAdmin, jsonreply.NewHandler(s.releaseHolds))}))
	mux.Handle("/v1/order", newRoute(s.limits.status, handlersByMethod{http.MethodPut: s.requireRole(tokens.RoleAdmin, jsonreply.NewHandler(s.orderSetpoint))}))
	mux.Handle("/v1/blocked/{controller}", newRoute(s.limits.status, handlersByMethod{
		http.MethodPut:    s.requireRole(tokens.RoleAdmin, s.newBlockHandler(model.CommandBlock)),
		http.MethodDelete: s.requireRole(tokens.RoleAdmin, s.newBlockHandler(model.CommandUnblock)),
	}))
	addGetRoute("/readyz", s.limits.status, jsonreply.NewHandler(s.getReadiness))
	mux.Handle("/v1/events", newRoute(s.limits.status, handlersByMethod{http.MethodGet: s.serveEvents}))
	addGetRoute("/v1/status", s.limits.status, jsonreply.NewHandler(s.getStatus))
	addGetRoute("/healthz", s.limits.status, jsonreply.NewHandler(s.getHealth))
	// One scrape at a time leaves the other processor to the engine.
	addGetRoute("/metrics", s.limits.metrics, limitConcurrency(make(chan struct{}, 1), s.newMetricsHandler()))
	addGetRoute("/v1/slots/{slot}", s.limits.reads, jsonreply.NewHandler(s.getSlot))
	lists, page := make(chan struct{}, maxConcurrentLists), dashboard.NewHandler(s, nil).ServeHTTP
	addGetRoute("/v1/slots", s.limits.reads, limitConcurrency(lists, jsonreply.NewHandler(s.listSlots)))
	addGetRoute("/v1/history", s.limits.reads, limitConcurrency(lists, jsonreply.NewHandler(s.getHistory)))
	addGetRoute("/v1/cluster", s.limits.reads, limitConcurrency(lists, jsonreply.NewHandler(s.getCluster)))
	addGetRoute("/dashboard/snapshot", s.limits.reads, limitConcurrency(lists, page))
	addGetRoute("/{$}", s.limits.reads, page)
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		jsonreply.WriteError(writer, jsonreply.NewError(http.StatusNotFound, "path=%q does not exist", request.URL.Path))
	})
	return NewBrowserGuard(s.requireToken(mux))
}

// newRoute dispatches by method itself, because the 405 reply of http.ServeMux is not JSON.
func newRoute(limiter *rate.Limiter, handlers handlersByMethod) http.HandlerFunc {
	allowed := strings.Join(slices.Sorted(maps.Keys(handlers)), ", ")
	return func(writer http.ResponseWriter, request *http.Request) {
		handler, found := handlers[request.Method]
		if !found {
			writer.Header().Set("Allow", allowed)
			jsonreply.WriteError(writer, jsonreply.NewError(http.StatusMethodNotAllowed, "method=%s, expected one of %s", request.Method, allowed))
		} else if err := takeTokens(limiter, 1); err != nil {
			jsonreply.WriteError(writer, err)
		} else {
			handler(writer, request)
		}
	}
}
