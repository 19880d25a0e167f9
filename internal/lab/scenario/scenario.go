// Package scenario reads and validates scenario files: a cluster, its links, a
// proposal workload, faults and changes of the configuration. All random choices derive from the seed.
package scenario

import (
	"cmp"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/hubs"
)

// MaxSlots is the largest number of measured slots.
const MaxSlots = 100_000_000

// Scenario is one scenario file. Call Validate after changing a field.
type Scenario struct {
	Name string `yaml:"name"`
	// Controllers includes those that Changes add, which have the highest IDs.
	Controllers int `yaml:"controllers" required:"true"`
	MaxFaults   int `yaml:"max_faults" required:"true"`
	// MaxExcluded is nil for the default of the cluster file.
	MaxExcluded *int `yaml:"max_excluded,omitempty"`
	Zones       int  `yaml:"zones"`
	Depth       int  `yaml:"depth"`
	// PauseAllowanceMs is nil for the default of the cluster file.
	PauseAllowanceMs *float64 `yaml:"pause_allowance_ms,omitempty"`
	ActionWaitMs     float64  `yaml:"action_wait_ms,omitempty"`
	// AcceptorTimeoutMs is nil for the default of the cluster file.
	AcceptorTimeoutMs *float64 `yaml:"acceptor_timeout_ms,omitempty"`
	// Slots is the number of measured slots. They are numbered from 0.
	Slots              int            `yaml:"slots" required:"true"`
	Seed               int64          `yaml:"seed"`
	Link               Link           `yaml:"link,flow"`
	LinkOverrides      []LinkOverride `yaml:"link_overrides,omitempty"`
	TrunkKbitPerSecond float64        `yaml:"trunk_kbit_s,omitempty"`
	Policy             Policy         `yaml:"policy,flow,omitempty"`
	Feeders            *Feeders       `yaml:"feeders,flow,omitempty"`
	Groups             *Groups        `yaml:"groups,omitempty"`
	Proposals          Proposals      `yaml:"proposals,flow"`
	Faults             []Fault        `yaml:"faults,omitempty"`
	Changes            []Change       `yaml:"changes,omitempty"`
	Simulator          Simulator      `yaml:"simulator,flow"`

	// cluster, if not nil, replaces the keys that describe the cluster, its links and its policy.
	cluster *model.Cluster
}

// Simulator holds the parameters that only the simulator uses.
type Simulator struct {
	// ClockOffsetMs bounds the difference between any two controllers' clocks.
	ClockOffsetMs float64 `yaml:"clock_offset_ms"`
	// FsyncMs is the mean duration of a sync.
	FsyncMs float64 `yaml:"fsync_ms"`
	// HostDelayMs bounds the scheduling delay that a shared host adds at the start of each slot.
	HostDelayMs float64 `yaml:"host_delay_ms,omitempty"`
	// HostTrace, if not nil, replays measured scheduling delays instead.
	HostTrace *HostTrace `yaml:"host_trace,omitempty"`
	// HostStalls, if not nil, draws random stalls instead.
	HostStalls *HostStalls `yaml:"host_stalls,omitempty"`
	// LateTimestampPercent is the share of the datagrams that a host delay holds whose time of arrival is as late,
	// as on a virtual machine whose processor is stolen.
	LateTimestampPercent float64 `yaml:"late_timestamp_percent,omitempty"`
	// CPUFactor multiplies the CPU times of a server core. It is the default of Link.CPUFactor.
	CPUFactor float64 `yaml:"cpu_factor,omitempty"`
	// ControllersPerCore is how many controllers share a core. 0 means 1.
	ControllersPerCore int `yaml:"controllers_per_core,omitempty"`
	// RecoverySlots, if not 0, is the number of final measured slots in which the
	// cluster must be fully recovered from all faults.
	RecoverySlots int `yaml:"recovery_slots,omitempty"`
	// SecondSourceLagSlots, if not 0, gives each site a second source, which repeats the workload that many slots later.
	SecondSourceLagSlots int `yaml:"second_source_lag_slots,omitempty"`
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
		Zones: 1, Depth: 2, Seed: 1,
		Proposals: Proposals{Pattern: PatternAll, MaxKilowatts: defaultMaxKilowatts},
		Simulator: Simulator{ClockOffsetMs: 0.1, FsyncMs: 1},
	}
}

// NewForCluster is New for a valid cluster that no scenario file can describe, such as that of a cluster file. Its real links are the declared ones.
func NewForCluster(cluster model.Cluster, slotCount int) *Scenario {
	source := New(cluster.GetSize(), cluster.MaxFaults, slotCount)
	source.Zones, source.Depth, source.TrunkKbitPerSecond, source.cluster = slices.Max(cluster.Zones)+1, cluster.Depth, cluster.TrunkKbitPerSecond, &cluster
	return source
}

// GetCluster returns the parameters with which the cluster starts. Undeclared overrides are not part of them.
func (s *Scenario) GetCluster() model.Cluster {
	cluster, _ := s.configureCluster()
	return s.omitAddedControllers(cluster)
}

// ListZones returns the real zone of each controller.
func (s *Scenario) ListZones() []int {
	cluster, _ := s.configureCluster()
	return cluster.Zones
}

func (s *Scenario) omitAddedControllers(cluster model.Cluster) model.Cluster {
	size := s.countInitialMembers()
	cluster.Zones, cluster.Links = cluster.Zones[:size], cluster.Links[:min(size, len(cluster.Links))]
	cluster.Cells = hubs.AssignCells(&cluster)
	s.configureGroups(&cluster, s.Groups.getDeclared())
	return cluster
}

// configureCluster includes the controllers that changes add. It also returns the targets of the declared overrides, by override index.
func (s *Scenario) configureCluster() (model.Cluster, [][]model.NodeID) {
	if s.cluster != nil {
		return *s.cluster, make([][]model.NodeID, len(s.LinkOverrides))
	}
	cluster := model.NewCluster(s.Controllers, s.MaxFaults, s.Zones)
	cluster.Depth, cluster.Policy = s.Depth, s.Policy.convertToModel()
	cluster.Link, cluster.TrunkKbitPerSecond = s.getBaseProfile().Link, s.TrunkKbitPerSecond
	cluster.MaxExcluded = *cmp.Or(s.MaxExcluded, new(model.NewCluster(s.countInitialMembers(), s.MaxFaults, 1).MaxExcluded))
	setPauseAllowance(&cluster, s.PauseAllowanceMs)
	cluster.ActionWait = ConvertMilliseconds(s.ActionWaitMs)
	if s.AcceptorTimeoutMs != nil {
		cluster.AcceptorTimeout = ConvertMilliseconds(*s.AcceptorTimeoutMs)
	}
	targets := s.declareLinks(&cluster)
	s.configureFeeders(&cluster)
	return cluster, targets
}

// setPauseAllowance applies the key pause_allowance_ms, unless milliseconds is nil.
func setPauseAllowance(cluster *model.Cluster, milliseconds *float64) {
	if milliseconds != nil {
		cluster.SetPauseAllowance(ConvertMilliseconds(*milliseconds))
	}
}

// ConvertMilliseconds converts the value of a key that ends in _ms.
func ConvertMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}
