package dashboard

import (
	"encoding/json"
	"fmt"
	"io"
	"mime"
	"net"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	maxRequestBytes  = 64 << 10
	maxFaultDuration = time.Hour
)

type handler struct {
	source   Source
	controls Controls
}

// NewHandler returns the live dashboard, to be mounted at "/". It serves the
// page at GET /, its data at GET /dashboard/snapshot and, unless controls is
// nil, POST /dashboard/faults. Faults are accepted only from the page's own
// origin, under a loopback host name. Other paths get status 404.
func NewHandler(source Source, controls Controls) http.Handler {
	h := &handler{source: source, controls: controls}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", h.servePage)
	mux.HandleFunc("GET /dashboard/snapshot", jsonreply.NewHandler(h.getSnapshot))
	if controls != nil {
		mux.Handle("POST /dashboard/faults", http.NewCrossOriginProtection().Handler(http.MaxBytesHandler(jsonreply.NewHandler(h.injectFault), maxRequestBytes)))
	}
	return mux
}

func (h *handler) servePage(response http.ResponseWriter, _ *http.Request) {
	response.Header().Set("Content-Type", "text/html; charset=utf-8")
	response.Header().Set("Content-Security-Policy", getPage().policy+"; frame-ancestors 'none'")
	response.Header().Set("X-Content-Type-Options", "nosniff")
	// A write fails only if the client has disconnected.
	_ = writePage(response, pageData{HasControls: h.controls != nil})
}

func (h *handler) getSnapshot(request *http.Request) (Snapshot, error) {
	return h.source.GetSnapshot(request.Context())
}

func (h *handler) injectFault(request *http.Request) (fault FaultRequest, err error) {
	// A foreign name that resolves to this host would otherwise count as the same origin.
	if !isLoopbackHost(request.Host) {
		return fault, jsonreply.NewError(http.StatusForbidden, "host=%q, expected a loopback address or localhost", request.Host)
	}
	contentType := request.Header.Get("Content-Type")
	if mediaType, _, _ := mime.ParseMediaType(contentType); mediaType != "application/json" {
		return fault, jsonreply.NewError(http.StatusUnsupportedMediaType, "content type=%q, expected application/json", contentType)
	}
	snapshot, err := h.getSnapshot(request)
	if err != nil {
		return fault, err
	}
	if fault, err = decodeFault(request.Body, len(snapshot.Controllers)); err != nil {
		return fault, jsonreply.NewError(http.StatusBadRequest, "%v", err)
	}
	if err := h.controls.InjectFault(request.Context(), fault); err != nil {
		return fault, jsonreply.NewError(http.StatusConflict, "%v", err)
	}
	return fault, nil
}

func isLoopbackHost(host string) bool {
	name := (&url.URL{Host: host}).Hostname()
	return name == "localhost" || net.ParseIP(name).IsLoopback()
}

func decodeFault(body io.Reader, controllerCount int) (FaultRequest, error) {
	var fault FaultRequest
	decoder := json.NewDecoder(body)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&fault); err != nil {
		return fault, fmt.Errorf("decode fault request: %w", err)
	}
	slices.Sort(fault.Controllers)
	fault.Controllers = slices.Compact(fault.Controllers)
	switch {
	case !slices.Contains([]Action{ActionKill, ActionPause, ActionCutOff}, fault.Action):
		return fault, fmt.Errorf("action=%q, expected kill, pause or cut_off", fault.Action)
	case fault.DurationMs < 1 || fault.DurationMs > maxFaultDuration.Milliseconds():
		return fault, fmt.Errorf("duration_ms=%d, expected 1 to %d", fault.DurationMs, maxFaultDuration.Milliseconds())
	case len(fault.Controllers) == 0 || slices.Max(fault.Controllers) >= model.NodeID(controllerCount):
		return fault, fmt.Errorf("controllers: expected one or more IDs from 0 to %d", controllerCount-1)
	}
	return fault, nil
}
