package dashboard

import (
	"embed"
	"net/http"
	"sync"

	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

//go:embed assets
var assets embed.FS

var getPage = sync.OnceValue(func() *webpage.Page { return webpage.New(assets, "grid.js", "controls.js", "main.js") })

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
	getPage().ServeDocument(response, map[string]bool{"has_controls": h.controls != nil})
}

func (h *handler) getSnapshot(request *http.Request) (Snapshot, error) {
	return h.source.GetSnapshot(request.Context())
}
