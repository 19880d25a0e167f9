// Package fieldbus holds what the Modbus and IEC 104 servers share: the listener with its
// allow list and limits, the state that masters read, and the rules for their proposals.
package fieldbus

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Options configures a station.
type Options struct {
	// Address is the TCP host:port. Unless it is loopback, AllowedMasters is required.
	Address string
	// AllowedMasters holds IP addresses and CIDR prefixes. If it is empty, loopback is allowed.
	AllowedMasters []string
	// ProposalLifetime is how long a proposal stands after each write, rounded up to whole slots.
	ProposalLifetime time.Duration
	Logger           *slog.Logger
}

// Station is a controller as the masters of one protocol see it. It is safe for concurrent use.
type Station struct {
	Listener *Listener
	// Logger adds the protocol's name to each entry.
	Logger *slog.Logger

	controller        backend.Backend
	protocol          model.Interface
	proposalSlotCount int64
	refusalWarning    *Warning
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
	listener, err := listen(flagPrefix, options)
	if err != nil {
		return nil, err
	}
	s := &Station{
		Listener: listener, Logger: options.Logger, controller: controller, protocol: protocol,
		proposalSlotCount: int64((options.ProposalLifetime + model.SlotDuration - 1) / model.SlotDuration),
		refusalWarning:    NewWarning(options.Logger, "refused a master's proposal"),
	}
	s.countedOut.Store([]model.NodeID(nil))
	s.stopObserving = controller.ObserveEvents(s.observeMark)
	return s, nil
}

// Close closes the listener, if it is still open. It leaves the accepted connections open.
func (s *Station) Close() {
	s.stopObserving()
	_ = s.Listener.Close()
}

// CheckProposal returns an error that wraps model.ErrRefused if kilowatts exceeds this controller's cap.
func (s *Station) CheckProposal(kilowatts uint32) error {
	configuration := s.controller.GetConfiguration()
	if capKilowatts := configuration.Cluster.GetProposalCap(configuration.ID); kilowatts > capKilowatts {
		return fmt.Errorf("%w: proposal=%d kW, expected at most this controller's cap of %d kW", model.ErrRefused, kilowatts, capKilowatts)
	}
	return nil
}

// SetProposal replaces the proposal of the master at masterAddress. A master is identified by its IP
// address, so its proposal and its hold outlast the connection. The errors are those of backend.Backend.
func (s *Station) SetProposal(ctx context.Context, masterAddress net.Addr, kilowatts uint32) error {
	if err := s.CheckProposal(kilowatts); err != nil {
		return err
	}
	_, _, err := s.controller.SetProposal(ctx, model.ProposalRequest{
		Source:    model.Source{Interface: s.protocol, Name: getHost(masterAddress).String()},
		Kilowatts: kilowatts, SlotCount: s.proposalSlotCount, HoldsUntilLowered: true,
	})
	return err
}

// LogRefusal logs why a proposal was refused, because neither protocol can send the cause to the master.
func (s *Station) LogRefusal(masterAddress net.Addr, cause error) {
	s.refusalWarning.Log("master", getHost(masterAddress), "error", cause)
}
