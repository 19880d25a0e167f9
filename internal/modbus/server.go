// Package modbus serves a controller's proposal and output as Modbus TCP registers.
package modbus

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	maxConnections        = 32
	maxConnectionsPerHost = 8
	idleTimeout           = 2 * time.Minute
	// requestTimeout runs from the first byte of a request to the last byte of its response.
	requestTimeout = 5 * time.Second
	// Each connection has its own rate limit.
	requestsPerSecond = 500
	requestBurst      = 1000
	acceptRetryDelay  = 100 * time.Millisecond
)

// DefaultProposalLifetime is the default of the flag that sets Options.ProposalLifetime.
const DefaultProposalLifetime = 5 * time.Second

// Options configures the server.
type Options struct {
	// Address is the TCP host:port. Unless it is loopback, AllowedClients is required.
	Address string
	// AllowedClients holds IP addresses and CIDR prefixes. It restricts the clients if it is not empty.
	AllowedClients []string
	// ProposalLifetime is how long a proposal stands after each write, rounded up to whole slots.
	ProposalLifetime time.Duration
	// MaxSetpointKilowatts is the cluster's limit.
	MaxSetpointKilowatts uint32
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Server is a running Modbus TCP server.
type Server struct {
	listener   net.Listener
	registers  *registerMap
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// Start validates options, binds the address and serves in the background. Each error is one of configuration.
func Start(options Options, controller backend.Backend) (*Server, error) {
	if options.Logger == nil {
		options.Logger = slog.Default()
	}
	slotCount := int64((options.ProposalLifetime + model.SlotDuration - 1) / model.SlotDuration)
	if slotCount < 1 || slotCount > client.MaxSlotCount {
		return nil, fmt.Errorf("modbus proposal lifetime=%v, expected %v to %v", options.ProposalLifetime, model.SlotDuration, client.MaxSlotCount*model.SlotDuration)
	}
	address, err := net.ResolveTCPAddr("tcp", options.Address)
	if err != nil {
		return nil, fmt.Errorf("modbus address=%q: %w", options.Address, err)
	}
	if !address.IP.IsLoopback() && len(options.AllowedClients) == 0 {
		return nil, fmt.Errorf("modbus address=%q is not loopback, which requires a list of clients in --modbus-allow", options.Address)
	}
	allowHost, err := newHostFilter(options)
	if err != nil {
		return nil, err
	}
	listener, err := api.Listen(address, api.ConnectionLimits{Total: maxConnections, PerRemoteHost: maxConnectionsPerHost, AllowHost: allowHost})
	if err != nil {
		return nil, fmt.Errorf("modbus address=%q: %w", options.Address, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	server := &Server{listener: listener, registers: newRegisterMap(controller, options.MaxSetpointKilowatts, slotCount), cancel: cancel}
	server.goroutines.Go(func() { server.acceptConnections(ctx) })
	return server, nil
}

func newHostFilter(options Options) (func(netip.Addr) bool, error) {
	var prefixes []netip.Prefix
	for _, text := range options.AllowedClients {
		prefix, err := netip.ParsePrefix(strings.TrimSpace(text))
		if host, hostError := netip.ParseAddr(strings.TrimSpace(text)); hostError == nil {
			prefix, err = host.Unmap().Prefix(host.Unmap().BitLen())
		}
		if err != nil {
			return nil, fmt.Errorf("--modbus-allow=%q, expected an IP address or a prefix such as 10.0.0.0/24", text)
		}
		prefixes = append(prefixes, prefix)
	}
	warnings := &rate.Sometimes{Interval: time.Minute}
	return func(host netip.Addr) bool {
		if len(prefixes) == 0 || slices.ContainsFunc(prefixes, func(prefix netip.Prefix) bool { return prefix.Contains(host) }) {
			return true
		}
		warnings.Do(func() { options.Logger.Warn("refused a Modbus client that is not in --modbus-allow", "client", host) })
		return false
	}, nil
}

// GetAddress returns the bound address.
func (s *Server) GetAddress() net.Addr { return s.listener.Addr() }

// Close closes all connections and waits for their goroutines.
func (s *Server) Close() error {
	s.cancel()
	err := s.listener.Close()
	s.goroutines.Wait()
	return err
}

func (s *Server) acceptConnections(ctx context.Context) {
	for {
		connection, err := s.listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			time.Sleep(acceptRetryDelay)
		default:
			s.goroutines.Go(func() { s.serveConnection(ctx, connection) })
		}
	}
}

// serveConnection returns at the first framing or I/O error: TCP framing cannot resynchronize.
func (s *Server) serveConnection(ctx context.Context, connection net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	limiter := rate.NewLimiter(requestsPerSecond, requestBurst)
	reader := bufio.NewReaderSize(connection, headerBytes+maxPDUBytes)
	for {
		_ = connection.SetDeadline(time.Now().Add(idleTimeout))
		if _, err := reader.Peek(1); err != nil {
			return
		}
		_ = connection.SetDeadline(time.Now().Add(requestTimeout))
		header, request, err := readFrame(reader)
		if err != nil {
			return
		}
		response := encodeException(request[0], exceptionServerBusy)
		if limiter.Allow() {
			response = s.registers.handleRequest(ctx, request)
		}
		if _, err := connection.Write(encodeFrame(header, response)); err != nil {
			return
		}
	}
}
