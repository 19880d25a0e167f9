// Package api serves a controller's HTTP API, event stream, metrics and dashboard.
package api

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/mistral-grid/gridpact/internal/api/admission"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/inbound"
)

// Options configures the HTTP server.
type Options struct {
	// Address is the TCP host:port. Unless it is loopback, all three files are required.
	Address string
	// TLSCertificateFile and TLSKeyFile are PEM files, given together. The key file must be private.
	TLSCertificateFile, TLSKeyFile string
	// TokenFile has the format of package tokens and must be private.
	TokenFile string
	// HostSettings, unless zero, replaces the defaults in the cluster files that the API returns.
	HostSettings config.HostSettings
	// BuildVersion is what the status and the metrics state as the build.
	BuildVersion string
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Server is a running HTTP server.
type Server struct {
	httpServer *http.Server
	service    *service
	endStreams context.CancelFunc
}

// Start validates options, binds the address and serves in the background.
// Each error is one of configuration, and names the address or file.
func Start(options Options, controller backend.Backend) (*Server, error) {
	if options.Logger == nil {
		options.Logger = slog.Default()
	}
	address, err := net.ResolveTCPAddr("tcp", options.Address)
	if err != nil {
		return nil, fmt.Errorf("API address=%q: %w", options.Address, err)
	}
	if !address.IP.IsLoopback() && (options.TLSCertificateFile == "" || options.TLSKeyFile == "" || options.TokenFile == "") {
		return nil, fmt.Errorf("API address=%q is not loopback, which requires TLS and a token: set api.tls_certificate_file, api.tls_key_file and api.token_file", options.Address)
	}
	credentials := &credentialStore{options: options, sources: controller.GetSourceMap()}
	if err := credentials.loadFiles(); err != nil {
		return nil, err
	}
	tcpListener, err := admission.Listen(address)
	if err != nil {
		return nil, fmt.Errorf("API address=%q: %w", options.Address, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var listener net.Listener = tcpListener
	if options.TLSCertificateFile != "" {
		listener = tls.NewListener(listener, credentials.newTLSConfig())
		go inbound.RunExpiryChecks(ctx, options.Logger, credentials.getCertificate)
	}
	handlers := newService(credentials, controller, tcpListener)
	context.AfterFunc(ctx, controller.ObserveEvents(handlers.events.addEvent))
	server := &Server{service: handlers, endStreams: cancel, httpServer: &http.Server{
		Handler:           handlers.newHandler(),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: readTimeout,
		ReadTimeout:       readTimeout,
		WriteTimeout:      writeTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		// Any remote host can cause a handshake error, so these must not fill the log.
		ErrorLog: slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug),
	}}
	admission.ConfigureServer(server.httpServer, handlers.prepareBody)
	// This covers the writes that are refused before they reach their route.
	server.httpServer.Handler = handlers.logRefusals(server.httpServer.Handler.ServeHTTP)
	go func() {
		if err := server.httpServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			options.Logger.Error("API server stopped", "address", options.Address, "error", err)
		}
	}()
	return server, nil
}

// Reload reads the certificate, key and token files again. If one is unusable, it returns an error that
// names it and keeps all earlier credentials. A removed token stops working at once, also on open connections.
func (s *Server) Reload() error { return s.service.credentials.loadFiles() }

// GetAddress returns the bound address.
func (s *Server) GetAddress() net.Addr { return s.service.listener.Addr() }

// ChangePort makes the server listen on port instead of its present one. Open connections are served as before.
func (s *Server) ChangePort(ctx context.Context, port uint16) error {
	address := *s.GetAddress().(*net.TCPAddr)
	address.Port = int(port)
	return s.service.listener.BindAddress(ctx, address.String())
}

// Close ends the event streams, gives other requests 200 ms to finish, and closes all connections.
func (s *Server) Close() error {
	s.endStreams()
	ctx, cancel := context.WithTimeout(context.Background(), 200*time.Millisecond)
	defer cancel()
	if s.httpServer.Shutdown(ctx) == nil {
		return nil
	}
	return s.httpServer.Close()
}
