package api

import (
	"log/slog"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/securitylog"
)

// NewBrowserGuard answers 403 to the requests that a web page of another origin can make, and
// forbids framing. Without TLS it also requires Host to be an IP address or localhost: after DNS
// rebinding a foreign page has the server's origin, and only its Host header differs.
func NewBrowserGuard(next http.Handler) http.Handler {
	return newLoggingBrowserGuard(next, slog.New(slog.DiscardHandler))
}

func newLoggingBrowserGuard(next http.Handler, logger *slog.Logger) http.Handler {
	warning := inbound.NewWarning(securitylog.NewLogger(logger, securitylog.RefusedCredential), "denied an API request for its Host or origin")
	protection := http.NewCrossOriginProtection()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("X-Frame-Options", "DENY")
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		if request.TLS == nil && !isUnrebindableHost(request.Host) {
			logDenial(warning, request)
			jsonreply.WriteError(writer, jsonreply.NewError(http.StatusForbidden, "Host=%q, expected an IP address or localhost on a connection without TLS", request.Host))
			return
		}
		// Check permits every GET, but a foreign page could evict subscribers and load
		// the controller with those. Only following a link to the dashboard is exempt here.
		checked := *request
		if request.Header.Get("Sec-Fetch-Dest") != "document" {
			checked.Method = http.MethodPost
		}
		if err := protection.Check(&checked); err != nil {
			logDenial(warning, request)
			jsonreply.WriteError(writer, jsonreply.NewError(http.StatusForbidden, "%v", err))
			return
		}
		next.ServeHTTP(writer, request)
	})
}

func isUnrebindableHost(hostPort string) bool {
	host := (&url.URL{Host: hostPort}).Hostname()
	_, err := netip.ParseAddr(host)
	return err == nil || host == "" || strings.EqualFold(host, "localhost")
}
