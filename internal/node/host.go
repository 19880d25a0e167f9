package node

import (
	"fmt"
	"net/netip"
	"os"
	"time"

	"github.com/mistral-grid/gridpact/internal/node/hostio"
	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
)

// Host is everything through which a controller reaches the machine.
type Host struct {
	Clock     Clock
	Transport Transport
	FS        storage.FS
	Kernel    Kernel
	Observer  Observer
	// BootID changes whenever unsynced writes can have been lost. It is empty if it is unknown.
	BootID string
}

// Clock reads the wall and monotonic clocks. It must be safe for concurrent use.
type Clock interface {
	ReadInstant() model.Instant
}

// Transport carries datagrams and wakes the event loop. The node serializes all calls but Run.
type Transport interface {
	// Run calls handle whenever a datagram arrives or the deadline passes, until handle
	// returns true. isReadable is false if no datagram is queued. handle must call SetDeadline.
	Run(handle func(isReadable bool) (done bool)) error
	// SetDeadline replaces the deadline, which is a monotonic time or model.Never.
	SetDeadline(deadline time.Duration)
	// ReceiveBatch returns queued datagrams, which are valid until the next call. hasMore is false if it left none.
	ReceiveBatch() (packets []hostio.Packet, hasMore bool)
	// Send never blocks. A datagram that the kernel does not send is lost, and counted in GetDrops.
	Send(now model.Instant, address netip.AddrPort, datagram *protocol.Datagram) (isAccepted bool)
	// SetAddresses listens on addresses, as far as it can bind them, and on no others. Send then uses the first.
	// If that cannot be bound, it returns the error and keeps the present ones too. While the host has lost the first, the wildcard address replaces it.
	SetAddresses(addresses []netip.AddrPort) error
	GetDrops() hostio.Drops
	Close() error
}

// Kernel reads the kernel's settings. It must be safe for concurrent use.
type Kernel interface {
	IsLeapSecondPending() (bool, error)
	ReadNeighborTable(peers []netip.Addr) (hostio.NeighborTable, error)
}

// Observer sees what the event loop does. The node serializes all calls.
type Observer interface {
	// BeginEffects and EndEffects enclose the execution of the effects of one engine call.
	BeginEffects(now model.Instant, effects *protocol.Effects)
	EndEffects(now model.Instant, effects *protocol.Effects)
	// ObserveTimer reports how long after its deadline a timer of the engine ran.
	ObserveTimer(now model.Instant, lateness time.Duration)
	ObserveVoteSync(now model.Instant, duration time.Duration)
}

type nullObserver struct{}

func (nullObserver) BeginEffects(model.Instant, *protocol.Effects) {}
func (nullObserver) EndEffects(model.Instant, *protocol.Effects)   {}
func (nullObserver) ObserveTimer(model.Instant, time.Duration)     {}
func (nullObserver) ObserveVoteSync(model.Instant, time.Duration)  {}

// HostOptions configures OpenHost.
type HostOptions struct {
	// Address is the controller's address in the configuration.
	Address netip.AddrPort
	// ListenAddress is the local UDP address. The zero value selects Address.
	ListenAddress netip.AddrPort
	// DSCP is the differentiated services code point of all datagrams.
	DSCP uint8
}

// OpenHost returns the operating system's clocks and files, and a bound UDP socket. The caller must close the Transport.
func OpenHost(options HostOptions) (Host, error) {
	address := options.ListenAddress
	if !address.IsValid() {
		address = options.Address
	}
	if address.Addr().Is4() != options.Address.Addr().Is4() {
		return Host{}, fmt.Errorf("listen address=%s, expected the IP version of the cluster address %s", address, options.Address)
	}
	if options.DSCP > hostio.MaxDSCP {
		return Host{}, fmt.Errorf("dscp=%d, expected 0 to %d", options.DSCP, hostio.MaxDSCP)
	}
	clock := new(hostio.Clock)
	transport, err := hostio.OpenTransport(address, options.DSCP, clock)
	if err != nil {
		return Host{}, err
	}
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Without it, each start counts as a reboot.
	return Host{BootID: string(bootID), Clock: clock, Transport: transport, FS: storage.OSFS{}, Kernel: hostio.Kernel{}, Observer: nullObserver{}}, nil
}
