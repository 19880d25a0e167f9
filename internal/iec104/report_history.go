package iec104

import (
	"sync"

	"github.com/mistral-grid/gridpact/internal/fieldbus"
)

// reportHistory holds the value of each point that a station's connections have last given to any master. The redundant
// connections of a master share one process image, so one that starts must correct what the others have written.
// The zero value is empty. It is safe for concurrent use.
type reportHistory struct {
	mutex   sync.Mutex
	version uint64
	reports map[fieldbus.PointID]versionedValue
}

type versionedValue struct {
	fieldbus.Value
	// version is that of the history when the value last differed from its predecessor.
	version uint64
}

// recordPoints takes points that a master has, or is about to get.
func (h *reportHistory) recordPoints(points []fieldbus.Point) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.reports == nil {
		h.reports = map[fieldbus.PointID]versionedValue{}
	}
	for _, current := range points {
		if last, found := h.reports[current.PointID]; !found || last.Value != current.Value {
			h.version++
			h.reports[current.PointID] = versionedValue{current.Value, h.version}
		}
	}
}

func (h *reportHistory) getVersion() uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.version
}

// markOverwritten sets IsOverwritten in each point of pages that was reported with another value after version.
func (h *reportHistory) markOverwritten(pages fieldbus.Pages, version uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, page := range pages {
		for index := range page {
			if h.reports[page[index].PointID].version > version {
				page[index].IsOverwritten = true
			}
		}
	}
}
