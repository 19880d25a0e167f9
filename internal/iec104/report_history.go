package iec104

import (
	"sync"

	"github.com/otfabric/go-iec104/asdu"
)

// reportHistory holds the value of each point that a station's connections have last given to any master. The redundant
// connections of a master share one process image, so one that starts must correct what the others have written.
// The zero value is empty. It is safe for concurrent use.
type reportHistory struct {
	mutex   sync.Mutex
	version uint64
	reports map[asdu.IOA]versionedValue
}

type versionedValue struct {
	pointValue
	// version is that of the history when the value last differed from its predecessor.
	version uint64
}

// recordPoints takes points that a master has, or is about to get.
func (h *reportHistory) recordPoints(points []point) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.reports == nil {
		h.reports = map[asdu.IOA]versionedValue{}
	}
	for _, current := range points {
		if last, found := h.reports[current.address]; !found || last.pointValue != current.pointValue {
			h.version++
			h.reports[current.address] = versionedValue{current.pointValue, h.version}
		}
	}
}

func (h *reportHistory) getVersion() uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.version
}

// markOverwritten sets isOverwritten in each point of groups that was reported with another value after version.
func (h *reportHistory) markOverwritten(groups *pointGroups, version uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, group := range groups {
		for index := range group {
			if h.reports[group[index].address].version > version {
				group[index].isOverwritten = true
			}
		}
	}
}
