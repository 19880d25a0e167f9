package api

import (
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/mistral-grid/gridpact/internal/api/admission"
	"github.com/mistral-grid/gridpact/internal/api/dashboard"
	"github.com/mistral-grid/gridpact/internal/api/fleetview"
	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/api/tokens"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/securitylog"
)

// service holds the state of the request handlers.
type service struct {
	credentials               *credentialStore
	backend                   backend.Backend
	events                    *eventRing
	listener                  *admission.Listener
	subscribers, largeReplies *admission.Group
	writeGuard                inbound.WriteGuard
	dashboardView             dashboard.ControllerView

	// listStationHealth is nil until the stations have started.
	listStationHealth atomic.Pointer[func() []backend.StationHealth]
	// isPublisherSending is nil without a GOOSE publisher.
	isPublisherSending atomic.Pointer[func() bool]

	// These count the replies with status 401, and those with status 403 for a role.
	unauthenticatedCount, forbiddenCount atomic.Uint64
	tokenWarning, roleWarning            *inbound.Warning

	// topology is built at the first request for the cluster view of a configuration. It is not
	// the engine's, so that such requests never delay the engine.
	topologyMutex         sync.Mutex
	topology              *overlay.Topology
	topologyConfiguration *backend.Configuration
}

// handlersByMethod dispatches by method itself, because the 405 reply of http.ServeMux is not JSON.
type handlersByMethod map[string]http.HandlerFunc

func newService(credentials *credentialStore, controller backend.Backend, listener *admission.Listener) *service {
	return &service{
		credentials: credentials, backend: controller, events: newEventRing(), listener: listener,
		subscribers: admission.NewGroup(maxSubscribers), largeReplies: admission.NewGroup(maxLargeReplies),
		tokenWarning: inbound.NewWarning(securitylog.NewLogger(credentials.options.Logger, securitylog.RefusedCredential),
			"denied an API request with a missing or wrong token"),
		roleWarning: inbound.NewWarning(securitylog.NewLogger(credentials.options.Logger, securitylog.RefusedCredential),
			"denied an API request that needs a higher role"),
	}
}

func (s *service) newHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/v1/proposal", handlersByMethod{
		http.MethodPut:    s.requireRole(tokens.RolePropose, jsonreply.NewHandler(s.setProposal)),
		http.MethodDelete: s.requireRole(tokens.RolePropose, jsonreply.NewHandler(s.withdrawProposal)),
	})
	mux.Handle("/v1/release", handlersByMethod{http.MethodPost: s.requireRole(tokens.RoleAdmin, s.newCommandHandler(model.CommandRelease))})
	mux.Handle("/v1/release/absent", handlersByMethod{
		http.MethodPost: s.requireRole(tokens.RoleAdmin, s.newCommandHandler(model.CommandReleaseAbsent)),
	})
	mux.Handle("/v1/resume", handlersByMethod{http.MethodPost: s.requireRole(tokens.RoleAdmin, s.newCommandHandler(model.CommandResume))})
	mux.Handle("/v1/order", handlersByMethod{http.MethodPut: s.requireRole(tokens.RoleAdmin, jsonreply.NewHandler(s.orderSetpoint))})
	mux.Handle("/v1/order/test", handlersByMethod{
		http.MethodPost: s.requireRole(tokens.RoleAdmin, jsonreply.NewHandler(s.runTestOrder)),
	})
	mux.Handle(groupCommandPattern, s.newGroupCommandHandler())
	mux.Handle("/v1/blocked/{controller}", handlersByMethod{
		http.MethodPut:    s.requireRole(tokens.RoleAdmin, s.newBlockHandler(model.CommandBlock)),
		http.MethodDelete: s.requireRole(tokens.RoleAdmin, s.newBlockHandler(model.CommandUnblock)),
	})
	mux.Handle("/v1/maintenance", handlersByMethod{
		http.MethodPut:    s.requireRole(tokens.RoleAdmin, s.newMaintenanceHandler(true)),
		http.MethodDelete: s.requireRole(tokens.RoleAdmin, s.newMaintenanceHandler(false)),
	})
	mux.Handle("/v1/events", handlersByMethod{http.MethodGet: s.serveEvents})
	mux.Handle("/v1/status", newGetRoute(jsonreply.NewHandler(s.getStatusOrSlot)))
	mux.Handle("/v1/output", newGetRoute(jsonreply.NewHandler(s.getOutput)))
	mux.Handle("/healthz", newGetRoute(jsonreply.NewHandler(s.getHealth)))
	mux.Handle("/readyz", newGetRoute(jsonreply.NewHandler(s.getReadiness)))
	mux.Handle("/metrics", s.newLaneRoute(admission.NewLane(metricsLanePercent), s.newMetricsHandler()))
	// A handler that can read the disk, or whose reply grows with the cluster, belongs in readLane.
	readLane, page := admission.NewLane(readLanePercent), dashboard.NewHandler(s, nil).ServeHTTP
	s.addFeederRoutes(mux, readLane)
	mux.Handle("/v1/slots/{slot}", s.newLaneRoute(readLane, jsonreply.NewHandler(s.getSlot)))
	mux.Handle("/v1/slots", s.newLaneRoute(readLane, jsonreply.NewHandler(s.listSlots)))
	mux.Handle("/v1/history", s.newLaneRoute(readLane, jsonreply.NewHandler(s.getHistory)))
	mux.Handle("/v1/audit", s.newLaneRoute(readLane, jsonreply.NewHandler(s.listAuditEntries)))
	mux.Handle("/v1/cluster", s.newLaneRoute(readLane, jsonreply.NewHandler(s.getCluster)))
	mux.Handle("/v1/fleet", s.newLaneRoute(readLane, jsonreply.NewHandler(s.getFleet)))
	mux.Handle("/v1/groups", s.newLaneRoute(readLane, jsonreply.NewHandler(s.listGroups)))
	mux.Handle("/fleet/snapshot", s.newLaneRoute(readLane, jsonreply.NewHandler(s.getFleetSnapshot)))
	mux.Handle("/fleet", s.newLaneRoute(readLane, fleetview.ServePage))
	mux.Handle("/v1/epochs", s.newLaneRoute(readLane, jsonreply.NewHandler(s.listEpochs)))
	configuration := s.newLaneRoute(readLane, jsonreply.NewHandler(s.getConfiguration))
	configuration[http.MethodPut] = s.requireRole(tokens.RoleAdmin, func(writer http.ResponseWriter, request *http.Request) {
		admission.EnterLane(request, readLane)
		jsonreply.NewHandler(s.applyConfiguration)(writer, request)
	})
	mux.Handle(configurationPath, configuration)
	mux.Handle("/dashboard/snapshot", s.newLaneRoute(readLane, page))
	mux.Handle("/{$}", s.newLaneRoute(readLane, page))
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		jsonreply.WriteError(writer, jsonreply.NewError(http.StatusNotFound, "path=%q does not exist", request.URL.Path))
	})
	return newLoggingBrowserGuard(s.requireToken(s.requireOwnIdentity(mux)), s.credentials.options.Logger)
}

func newGetRoute(handler http.HandlerFunc) handlersByMethod {
	return handlersByMethod{http.MethodGet: handler, http.MethodHead: handler}
}

// newLaneRoute runs handler in lane, and counts its reply as a large one.
func (s *service) newLaneRoute(lane *admission.Lane, handler http.HandlerFunc) handlersByMethod {
	return newGetRoute(func(writer http.ResponseWriter, request *http.Request) {
		admission.EnterLane(request, lane)
		defer s.largeReplies.AddRequest(request, getToken(request).Name)()
		handler(writer, request)
	})
}

func (h handlersByMethod) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if handler, found := h[request.Method]; found {
		handler(writer, request)
		return
	}
	allowed := strings.Join(slices.Sorted(maps.Keys(h)), ", ")
	writer.Header().Set("Allow", allowed)
	jsonreply.WriteError(writer, jsonreply.NewError(http.StatusMethodNotAllowed, "method=%s, expected one of %s", request.Method, allowed))
}
