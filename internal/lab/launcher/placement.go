package launcher

import (
	"fmt"
	"net/netip"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Placement says where the controllers run. The zero value puts all of them on
// loopback, with free ports, a fresh key and a temporary directory.
type Placement struct {
	// Hosts is empty for a run on one host. Each host gets a contiguous range of IDs, in order.
	Hosts     []netip.Addr
	HostIndex int
	// HostSizes holds the controller counts of the first hosts. The others share the rest evenly.
	HostSizes []int
	// BasePort plus the ID is a controller's port. It is required with Hosts.
	BasePort int
	KeyFile  string
	// DataDirectory is kept after the run.
	DataDirectory string
}

type idRange struct{ first, count int }

func (p *Placement) getLocalHost() netip.Addr {
	if len(p.Hosts) == 0 {
		return config.LoopbackHost
	}
	return p.Hosts[p.HostIndex]
}

// splitControllers returns the IDs of each host.
func (p *Placement) splitControllers(controllerCount int) ([]idRange, error) {
	hostCount := max(1, len(p.Hosts))
	if p.HostIndex < 0 || p.HostIndex >= hostCount {
		return nil, fmt.Errorf("--host-index=%d, expected 0 to %d", p.HostIndex, hostCount-1)
	}
	ranges, nextID := make([]idRange, hostCount), 0
	isValid := len(p.HostSizes) <= hostCount
	for index := range ranges {
		count := (controllerCount - nextID) / (hostCount - index)
		if index < len(p.HostSizes) {
			count = p.HostSizes[index]
		}
		isValid = isValid && count >= 1 && count <= controllerCount
		ranges[index] = idRange{nextID, count}
		nextID += count
	}
	if !isValid || nextID != controllerCount {
		return nil, fmt.Errorf("--host-sizes=%v with %d hosts, expected at least 1 controller on each host and %d in all", p.HostSizes, hostCount, controllerCount)
	}
	return ranges, nil
}

func (p *Placement) buildConfig(cluster model.Cluster, ranges []idRange) (*config.Config, error) {
	built, err := config.NewLoopback(cluster, p.BasePort)
	if err != nil {
		return nil, err
	}
	for index, host := range p.Hosts {
		for id := ranges[index].first; id < min(ranges[index].first+ranges[index].count, cluster.GetSize()); id++ {
			built.Controllers[id].Address = netip.AddrPortFrom(host, built.Controllers[id].Address.Port())
		}
	}
	return built, built.Validate()
}
