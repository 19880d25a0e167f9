package labcontrol

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxProfileCount bounds the distinct link profiles of one run.
const maxProfileCount = 1 << 16

// networkMemory is mapped by the launcher and all of its controllers. Pages that are not used cost nothing.
type networkMemory struct {
	// The first inboxCount controllers have an inbox.
	inboxes            [model.MaxControllers]Inbox
	inboxCount         int64
	trunkKbitPerSecond float64
	// outbound and inbound are indexed by zone.
	outbound, inbound [model.MaxControllers]linkmodel.TrunkQueue
	// profileIndices is indexed by controller. An entry of profiles never changes once it is in use, so readers need no lock.
	profileIndices [model.MaxControllers]atomic.Uint32
	profiles       [maxProfileCount]linkmodel.Profile
}

// Network is the emulated state that the controllers of one host share: every
// controller's real link, and the zones' trunks. It is safe for concurrent use.
type Network struct {
	memory *networkMemory
	// The other fields are set only in the launcher. mutex guards profileCount.
	file         *os.File
	mutex        sync.Mutex
	profileCount int
}

// NewNetwork takes the link of each controller, and a trunk rate that is 0 without trunks. The caller must call Close.
func NewNetwork(profiles []linkmodel.Profile, trunkKbitPerSecond float64) (*Network, error) {
	file, memory, err := createMemory[networkMemory]("gridpact-network")
	if err != nil {
		return nil, err
	}
	memory.trunkKbitPerSecond = trunkKbitPerSecond
	network := &Network{memory: memory, file: file}
	for id, profile := range profiles {
		if err := network.SetProfile(model.NodeID(id), profile); err != nil {
			return nil, errors.Join(err, network.Close())
		}
	}
	return network, nil
}

// SetProfile changes a controller's link for all processes, also paused ones and later ones. Only the launcher may call it.
func (n *Network) SetProfile(id model.NodeID, profile linkmodel.Profile) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	index := slices.Index(n.memory.profiles[:n.profileCount], profile)
	if index < 0 {
		if n.profileCount == maxProfileCount {
			return fmt.Errorf("the run has more than %d distinct links", maxProfileCount)
		}
		index = n.profileCount
		n.memory.profiles[index] = profile
		n.profileCount++
	}
	n.memory.profileIndices[id].Store(uint32(index))
	return nil
}

// GetProfile returns a controller's present link.
func (n *Network) GetProfile(id model.NodeID) linkmodel.Profile {
	return *n.GetSharedProfile(id)
}

// GetSharedProfile is GetProfile without the copy. The result never changes, and is valid until Close.
func (n *Network) GetSharedProfile(id model.NodeID) *linkmodel.Profile {
	return &n.memory.profiles[n.memory.profileIndices[id].Load()]
}

// GetTrunkRate returns the trunks' rate in kbit/s, or 0 without trunks.
func (n *Network) GetTrunkRate() float64 { return n.memory.trunkKbitPerSecond }

// GetTrunks returns the queues out of and into a zone. Their times are the host's monotonic ones.
func (n *Network) GetTrunks(zone int) (outbound, inbound *linkmodel.TrunkQueue) {
	return &n.memory.outbound[zone], &n.memory.inbound[zone]
}

// Close releases the launcher's end. Running controllers keep theirs.
func (n *Network) Close() error {
	return errors.Join(n.closeInboxes(), unmapMemory(n.memory), n.file.Close())
}
