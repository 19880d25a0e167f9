// Package labcontrol connects a launcher to one controller process in lab mode.
//
// The process inherits three descriptors, so lab control has no address that
// another process or a web page could reach:
//
//   - a Unix socket, on which the launcher sends commands as JSON lines. The
//     controller stops when the launcher's end closes.
//   - a shared memory file with the settings, the datagram count and a ring of
//     history records. Writing costs no system call, and all of it survives SIGKILL.
//   - the shared memory of the Network, which all controllers of the launcher map.
//
// It also inherits the timer of each Inbox.
package labcontrol

import (
	"net/netip"
	"time"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Descriptor numbers in the controller process.
const (
	commandDescriptor = 3
	memoryDescriptor  = 4
	networkDescriptor = 5
)

// CommandKind selects the fields of a Command.
type CommandKind uint8

// Command kinds, with the fields that each uses besides ID.
const (
	// CommandImpairLink adds Impairment to the link: an isolation, a partition or extra loss.
	CommandImpairLink CommandKind = iota + 1
	// CommandStepClock adds Duration to the wall clock. Steps add up.
	CommandStepClock
	// CommandSlowDisk adds Duration to each sync. The longest one applies.
	CommandSlowDisk
	// CommandArmChain kills the controller if it takes a turn in the absolute Slot with an
	// ordinal below Count. It sends a quarter of that turn's datagrams, emits a
	// history.KindFaultStarted record that lasts Duration (0: permanent), and sends itself SIGKILL.
	CommandArmChain
	// CommandEndFault undoes the command with the same ID, if there is one.
	CommandEndFault
	// CommandPropose proposes Kilowatts for the next slot, as the source model.InterfaceLab. It has no ID.
	CommandPropose
)

// Command starts or ends a fault inside a controller, or proposes.
type Command struct {
	Kind CommandKind
	// ID is positive and identifies the fault. A command replaces an earlier one with its ID.
	ID         int
	Impairment linkmodel.Impairment `json:",omitzero"`
	Duration   time.Duration        `json:",omitzero"`
	Slot       model.Slot           `json:",omitzero"`
	Kilowatts  uint32               `json:",omitzero"`
	Count      int                  `json:",omitzero"`
}

// Settings configure one start of a controller.
type Settings struct {
	// Config, unless nil, is the loaded cluster file. Parsing its YAML is half of the CPU time
	// of a start, which delays a restart of 1,000 controllers that share one host.
	Config *config.Config
	// Sites is nil if the cluster file has the address and the real zone of every controller of the run.
	Sites *Sites
	// Seed seeds the link's loss and jitter, together with the controller's ID.
	Seed    uint64
	Network *Network `json:"-"`
	// HoldsUntilLowered gives every proposal the hold of a Modbus master, which HTTP cannot request.
	HoldsUntilLowered bool
	// Commands are applied before the engine starts: the faults that outlast a restart.
	Commands []Command
}

// Sites holds the address and the real zone of each controller, which the emulated link needs.
type Sites struct {
	Addresses []netip.AddrPort
	Zones     []int
}

// NewSites takes the addresses from controllers.
func NewSites(controllers []config.Controller, zones []int) *Sites {
	sites := &Sites{Addresses: make([]netip.AddrPort, 0, len(controllers)), Zones: zones}
	for _, controller := range controllers {
		sites.Addresses = append(sites.Addresses, controller.Address)
	}
	return sites
}
