// Package scenario reads and validates scenario files: a cluster, its links, a
// proposal workload and a list of faults. All random choices derive from the seed.
package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// MaxSlots is the largest number of measured slots.
const MaxSlots = 100_000_000

// Scenario is one scenario file. Call Validate after changing a field.
type Scenario struct {
	Name        string `yaml:"name"`
	Controllers int    `yaml:"controllers" required:"true"`
	MaxFaults   int    `yaml:"max_faults" required:"true"`
	Zones       int    `yaml:"zones"`
	Depth       int    `yaml:"depth"`
	// Slots is the number of measured slots. They are numbered from 0.
	Slots                  int            `yaml:"slots" required:"true"`
	Seed                   int64          `yaml:"seed"`
	FirstRoundCoordinators int            `yaml:"first_round_coordinators"`
	Link                   Link           `yaml:"link,flow"`
	LinkOverrides          []LinkOverride `yaml:"link_overrides,omitempty"`
	Proposals              Proposals      `yaml:"proposals,flow"`
	Faults                 []Fault        `yaml:"faults,omitempty"`
	Simulator              Simulator      `yaml:"simulator,flow"`
}

// Simulator holds the parameters that only the simulator uses.
type Simulator struct {
	// ClockOffsetMs bounds the difference between any two controllers' clocks.
	ClockOffsetMs float64 `yaml:"clock_offset_ms"`
	// FsyncMs is the mean duration of a sync.
	FsyncMs float64 `yaml:"fsync_ms"`
	// RecoverySlots, if not 0, is the number of final measured slots in which the
	// cluster must be fully recovered from all faults.
	RecoverySlots int `yaml:"recovery_slots,omitempty"`
}

// The size of the reference cluster, from which the commands derive their defaults.
const (
	ReferenceControllers = 1000
	ReferenceMaxFaults   = 30
	ReferenceZones       = 20
)

// GetScaledMaxFaults returns one fault per ten controllers, from 1 to ReferenceMaxFaults.
func GetScaledMaxFaults(controllerCount int) int {
	return min(ReferenceMaxFaults, max(1, controllerCount/10))
}

// New returns a scenario without faults, on the reference link, in which every controller proposes.
func New(controllerCount, maxFaults, slotCount int) *Scenario {
	return &Scenario{
		Name: "unnamed", Controllers: controllerCount, MaxFaults: maxFaults, Slots: slotCount,
		Zones: 1, Depth: 2, Seed: 1, FirstRoundCoordinators: 3,
		Proposals: Proposals{Pattern: PatternAll, MaxKilowatts: defaultMaxKilowatts},
		Simulator: Simulator{ClockOffsetMs: 0.1, FsyncMs: 1},
	}
}

// GetCluster returns the parameters with which the controllers are configured. Link overrides are not part of them.
func (s *Scenario) GetCluster() model.Cluster {
	cluster := model.NewCluster(s.Controllers, s.MaxFaults, s.Zones)
	cluster.Depth = s.Depth
	cluster.FirstRoundCoordinators = s.FirstRoundCoordinators
	cluster.Link = s.getBaseProfile().Link
	return cluster
}

// Validate returns an error that names the first impossible field.
func (s *Scenario) Validate() error {
	if err := cmp.Or(
		checkRange("controllers", s.Controllers, model.MinControllers, model.MaxControllers),
		checkRange("zones", s.Zones, 1, s.Controllers),
		checkRange("slots", s.Slots, 1, MaxSlots),
		checkRange("simulator.clock_offset_ms", s.Simulator.ClockOffsetMs, 0, 1000),
		checkRange("simulator.fsync_ms", s.Simulator.FsyncMs, 0, 1000),
		checkRange("simulator.recovery_slots", s.Simulator.RecoverySlots, 0, s.Slots),
		addPrefix("link.", s.Link.validate()),
	); err != nil {
		return err
	}
	cluster := s.GetCluster()
	err := cmp.Or(cluster.Validate(), addPrefix("proposals.", s.Proposals.validate(s.Controllers)))
	for index := range s.LinkOverrides {
		err = cmp.Or(err, addPrefix(fmt.Sprintf("link_overrides[%d].", index), s.LinkOverrides[index].validate(s)))
	}
	for index := range s.Faults {
		err = cmp.Or(err, addPrefix(fmt.Sprintf("faults[%d].", index), s.Faults[index].validate(s)))
	}
	return err
}

// ValidateForRealRun rejects the fault actions that only the simulator has.
func (s *Scenario) ValidateForRealRun() error {
	for index, fault := range s.Faults {
		if actionRules[fault.Action].simulatorOnly {
			return fmt.Errorf("faults[%d].action=%s exists only in the simulator: use `gridpact sim`", index, fault.Action)
		}
	}
	return nil
}

// Stream separates the uses of a scenario's seed.
type Stream uint64

// Streams.
const (
	streamLinkOverride Stream = iota + 1
	streamProposalRanks
	streamProposals
	StreamFaultOffsets
	StreamFaultTargets
	StreamSimulator
	StreamCampaign
)

// NewRandom returns a generator that depends only on the seed, the stream and the indexes.
func (s *Scenario) NewRandom(stream Stream, indexes ...int) *rand.Rand {
	source := rand.NewPCG(uint64(s.Seed), uint64(stream))
	for _, index := range indexes {
		source.Seed(source.Uint64(), source.Uint64()^uint64(index))
	}
	source.Seed(source.Uint64(), source.Uint64())
	return rand.New(source)
}

// ConvertMilliseconds converts the value of a key that ends in _ms.
func ConvertMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}

func checkRange[T int | float64](key string, value, low, high T) error {
	if value >= low && value <= high {
		return nil
	}
	return fmt.Errorf("%s=%.12g, expected %.12g to %.12g", key, float64(value), float64(low), float64(high))
}

func checkOptionalRange[T int | float64](key string, value *T, low, high T) error {
	if value == nil {
		return nil
	}
	return checkRange(key, *value, low, high)
}

func addPrefix(prefix string, err error) error {
	if err == nil {
		return nil
	}
	return errors.New(prefix + err.Error())
}
