// Package fieldbus is the station behind the Modbus, IEC 104 and DNP3 servers: the listener with its allow list and
// limits, the tables of points and controls, the event buffer, and the rules for selections and writes.
// The servers only translate between it and their protocols.
package fieldbus

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/sourcemap"
	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/securitylog"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// Roles selects the masters that may write more than a proposal.
type Roles struct {
	// Operators may order, release and inhibit.
	Operators sourcemap.Clients
	// Gateways may report the loads and positions of feeders. If it is nil, the operators may, and the masters to which the settings give a source.
	Gateways sourcemap.Clients
}

// Options configures a station.
type Options struct {
	// Address is the TCP host:port. Unless it is loopback, AllowedMasters is required.
	Address string
	// AllowedMasters holds IP addresses and CIDR prefixes. If it is empty, loopback is allowed.
	AllowedMasters []string
	Roles
	// ProposalLifetime is how long a proposal stands after each write, rounded up to whole slots.
	ProposalLifetime time.Duration
	// ResponseTimeout is the longest delay of a Modbus or DNP3 response.
	ResponseTimeout time.Duration
	// RequiresSelect, EventGroups and TLS do not apply to Modbus.
	// RequiresSelect refuses a proposal that no selection precedes.
	RequiresSelect bool
	// EventGroups holds the redundancy groups of the masters that get every event.
	EventGroups []sourcemap.Clients
	TLS         TLSOptions
	Logger      *slog.Logger
}

// Station is a controller as the masters of one protocol see it. It is safe for concurrent use.
type Station struct {
	Roles
	*warnings
	RequiresSelect bool
	Listener       *Listener
	// Logger adds the protocol's name to each entry.
	Logger *slog.Logger

	controller        backend.Backend
	protocol          model.Interface
	proposalSlotCount int64
	commandCount      atomic.Int64
	writeGuard        inbound.WriteGuard
	lastProposal      atomic.Pointer[uint32]
	goroutines        sync.WaitGroup
	// authenticator is nil without TLS.
	authenticator *authenticator
	// countedOut holds the immutable []model.NodeID of the newest depth 1 mark.
	countedOut    atomic.Value
	stopObserving func()
}

// OpenStation validates options and starts to listen. Each error names an invalid flag. The caller must call Close.
func OpenStation(protocol model.Interface, options Options, controller backend.Backend) (*Station, error) {
	const maxLifetime = client.MaxSlotCount * model.SlotDuration
	flagPrefix := "--" + protocol.String()
	if options.ProposalLifetime <= 0 || options.ProposalLifetime > maxLifetime {
		return nil, fmt.Errorf("%s-proposal-lifetime=%v, expected %v to %v", flagPrefix, options.ProposalLifetime, model.SlotDuration, maxLifetime)
	}
	options.Logger = options.Logger.With("interface", protocol.String())
	securityLogger := securitylog.NewLogger(options.Logger, securitylog.RefusedCredential)
	s := &Station{
		Roles: options.Roles, warnings: newWarnings(options.Logger), RequiresSelect: options.RequiresSelect,
		Logger: options.Logger, controller: controller, protocol: protocol,
		proposalSlotCount: int64((options.ProposalLifetime + model.SlotDuration - 1) / model.SlotDuration),
	}
	var err error
	if options.TLS.isEnabled() {
		s.authenticator = &authenticator{
			flagPrefix: flagPrefix, options: options.TLS, logger: options.Logger, chains: map[*Connection][]*x509.Certificate{},
			refusalWarning: inbound.NewWarning(securityLogger, "refused a master's TLS connection"),
		}
		err = s.authenticator.loadFiles()
	}
	if err := cmp.Or(
		err, options.CheckMasters(flagPrefix+"-source", controller.GetSourceMap().ListClients(protocol)),
		options.CheckMasters(flagPrefix+"-operators", options.Operators), options.CheckMasters(flagPrefix+"-gateways", options.Gateways),
		options.CheckMasters(flagPrefix+"-event-group", slices.Concat(options.EventGroups...)),
	); err != nil {
		return nil, err
	}
	if s.Listener, err = listen(flagPrefix, options); err != nil {
		return nil, err
	}
	if s.authenticator != nil {
		s.StartTask(func(ctx context.Context) { inbound.RunExpiryChecks(ctx, s.Logger, s.authenticator.getCertificate) })
		s.StartTask(s.authenticator.runVerifications)
	}
	controller.GetSourceMap().SetWriters(protocol, listMasters(options))
	s.countedOut.Store([]model.NodeID(nil))
	s.stopObserving = controller.ObserveEvents(s.observeMark)
	return s, nil
}

// ServeConnections calls serve for each master's connection on a goroutine of its own, and then closes
// the connection. The context of the call ends with the connection. ServeConnections returns at once.
func (s *Station) ServeConnections(serve func(context.Context, *Connection)) {
	s.goroutines.Go(func() {
		for {
			connection, err := s.Listener.AcceptConnection()
			if err != nil {
				return
			}
			s.goroutines.Go(func() {
				closeConnection := func() { _ = connection.Close() }
				defer closeConnection()
				defer context.AfterFunc(s.Listener.ctx, closeConnection)()
				if s.authenticator == nil || s.authenticator.secureConnection(connection, s.warnings) {
					serve(connection.GetContext(), connection)
				}
			})
		}
	})
}

// StartTask calls run on a goroutine, with a context that ends at Close.
func (s *Station) StartTask(run func(context.Context)) {
	s.goroutines.Go(func() { run(s.Listener.ctx) })
}

// ReloadCredentials reads the TLS files again, if any, and logs the result. If one is unusable, all stay as they were.
func (s *Station) ReloadCredentials() {
	if s.authenticator == nil {
		return
	}
	logger := securitylog.NewLogger(s.Logger, securitylog.Configuration)
	if err := s.authenticator.loadFiles(); err != nil {
		logger.Error("cannot reload the station's credentials; keeping the loaded ones", "error", err)
	} else {
		logger.Info("reloaded the station's credentials")
	}
}

// GetHealth returns the state of the listener and of the TLS files.
func (s *Station) GetHealth() backend.StationHealth {
	health := backend.StationHealth{Interface: s.protocol, IsListening: s.Listener.isBound()}
	health.RejectedFrameCount = s.rejectedFrameCount.Load()
	if s.authenticator != nil {
		current := s.authenticator.current.Load()
		health.CertificateExpiry, health.AuthorityExpiry = current.certificate.NotAfter, current.authorityExpiry
		health.HasReloadFailed = s.authenticator.hasReloadFailed.Load()
	}
	return health
}

// GetAddress returns the bound address.
func (s *Station) GetAddress() net.Addr { return s.Listener.Addr() }

// Close closes the listener and the connections of ServeConnections, and waits for their goroutines.
func (s *Station) Close() {
	s.stopObserving()
	_ = s.Listener.Close()
	s.goroutines.Wait()
}

// getClient identifies a master by its IP address or its certificate, so its proposal outlasts the connection.
func (s *Station) getClient(master *inbound.Conn) model.Source {
	return model.Source{Interface: s.protocol, Name: master.ClientName}
}

func (s *Station) getOrderKey(master *inbound.Conn) string {
	return s.controller.GetSourceMap().GetOrderKey(s.getClient(master))
}

func (s *Station) newRequest(master *inbound.Conn, kilowatts uint32) model.ProposalRequest {
	return model.ProposalRequest{
		Source: s.getClient(master), Kilowatts: kilowatts, SlotCount: s.proposalSlotCount, HoldsUntilLowered: true,
	}
}

// checkProposal returns an error that wraps model.ErrRefused if kilowatts exceeds this controller's cap, and records it in the audit log.
func (s *Station) checkProposal(master *inbound.Conn, kilowatts uint32) error {
	configuration := s.controller.GetConfiguration()
	capKilowatts := configuration.Cluster.GetProposalCap(configuration.ID)
	if kilowatts <= capKilowatts {
		return nil
	}
	err := fmt.Errorf("%w: proposal=%d kW, expected at most this controller's cap of %d kW", ErrOutOfRange, kilowatts, capKilowatts)
	s.controller.GetAuditLog().RecordProposal(timeutil.GetUnixTime(), s.newRequest(master, kilowatts), 0, err)
	return err
}

// SetProposal replaces the proposal of the master that sent write, unless write is superseded.
// The errors are those of backend.Backend and inbound.WriteGuard.
func (s *Station) SetProposal(ctx context.Context, write inbound.Write, kilowatts uint32) (confirmation backend.Confirmation, err error) {
	if err := s.checkProposal(write.Connection, kilowatts); err != nil {
		return nil, err
	}
	write.Proposal = s.newRequest(write.Connection, kilowatts)
	err = s.writeGuard.RunWrite(s.getOrderKey(write.Connection), write, func() (err error) {
		if _, _, confirmation, err = s.controller.SetProposal(ctx, write.GetDelayedProposal()); err == nil {
			s.lastProposal.Store(&kilowatts)
		}
		return err
	})
	return confirmation, err
}

// NeedsProofOfOrder reports whether the master or its source has written on another connection while this one was open.
func (s *Station) NeedsProofOfOrder(connection *inbound.Conn) bool {
	keys := []string{s.getOrderKey(connection), getReadingOrderKey(connection), getRaiseOrderKey(connection)}
	return slices.ContainsFunc(keys, func(key string) bool { return s.writeGuard.NeedsProof(key, connection) })
}

// GetLastProposal returns the last value that was accepted from any master, or nil.
func (s *Station) GetLastProposal() (kilowatts *uint32) { return s.lastProposal.Load() }
