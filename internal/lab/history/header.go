package history

import (
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// FileName is the name of the history in a result directory.
const FileName = "history.bin"

// Header describes a run. With the records, it is all that the checker needs.
type Header struct {
	Name    string        `json:"name"`
	Seed    int64         `json:"seed"`
	Cluster model.Cluster `json:"cluster"`
	// Changes holds the cluster files that an operator can apply during the run. Cluster is the initial one.
	Changes []model.Cluster `json:"changes,omitempty"`
	// HasUnplannedChanges is set if an operator can apply other files too. Such a run has no history file.
	HasUnplannedChanges bool `json:"-"`
	// HasBuiltInProposals is set if each controller proposes for single slots beside its clients. Such a run has no history file.
	HasBuiltInProposals bool `json:"-"`
	// HasEarlierPolicyRules is set for the formats before 6, whose releases restored load by other rules.
	HasEarlierPolicyRules bool `json:",omitempty"`
	// SlotCount is the number of measured slots, or 0 for a run without a planned end.
	SlotCount int64 `json:"slot_count"`
	// Simulated is false for real processes, whose last records a SIGKILL can lose.
	Simulated bool `json:"simulated"`
	// Links is nil if the real links are the declared ones.
	Links *LinkClasses `json:"links,omitempty"`
	// ClockOffset bounds the difference between two simulated clocks without a fault.
	ClockOffset time.Duration `json:"clock_offset_ns,omitempty"`
	// ClockDriftPPM is the magnitude of the fastest drift that a fault can give a clock.
	ClockDriftPPM float64 `json:"clock_drift_ppm,omitempty"`
	// HasSlowLinks is true if some link is slower than declared. Its datagrams are late for the schedule.
	HasSlowLinks bool `json:"has_slow_links"`
	// HasHostStalls is set if the run records KindHostStall: on real hosts, or with simulated host delays.
	HasHostStalls bool `json:"has_host_stalls,omitempty"`
	// ClockTolerance bounds the error between the times of two controllers'
	// records. It is 0 on one host.
	ClockTolerance time.Duration `json:"clock_tolerance_ns"`
}

// Validate returns an error that names the first impossible field.
func (h *Header) Validate() error {
	if h.SlotCount < 0 {
		return fmt.Errorf("slot_count=%d, expected at least 0", h.SlotCount)
	}
	if h.ClockTolerance < 0 || h.ClockTolerance > time.Second {
		return fmt.Errorf("clock tolerance=%v, expected 0 to 1s", h.ClockTolerance)
	}
	if h.Links != nil {
		if err := h.Links.validate(h.CountControllers()); err != nil {
			return err
		}
	}
	for index := range h.Changes {
		if err := h.Changes[index].Validate(); err != nil {
			return fmt.Errorf("changes[%d]: %w", index, err)
		}
	}
	return h.Cluster.Validate()
}

// IsMeasured reports whether slot is a measured one. firstSlot is measured slot 0, or 0 until the measurement starts.
func (h *Header) IsMeasured(firstSlot, slot model.Slot) bool {
	return firstSlot != 0 && slot >= firstSlot && (h.SlotCount == 0 || int64(slot-firstSlot) < h.SlotCount)
}

// Resources are the totals of a run on real processes. They are 0 for a simulation.
type Resources struct {
	UDPDatagramsTotal     uint64  `json:"udp_datagrams_total,omitempty"`
	CPUCores              float64 `json:"cpu_cores,omitempty"`
	MemoryMBPerController float64 `json:"memory_mb_per_controller,omitempty"`
}
