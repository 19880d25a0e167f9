package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/csvtable"
	"github.com/mistral-grid/gridpact/internal/lab/equipment"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Feeders describes the feeder table and the equipment behind it.
type Feeders struct {
	// Path names a table in the format of "init --feeders". Without it, the table is generated.
	Path string `yaml:"path,omitempty"`
	// Sites have generated feeders. If it is nil, all initial members do.
	Sites *Target `yaml:"sites,omitempty"`
	// A 0 in these means the value of equipment.DefaultTableShape.
	MaxPerSite   int `yaml:"max_per_site,omitempty"`
	MinKilowatts int `yaml:"min_kw,omitempty"`
	MaxKilowatts int `yaml:"max_kw,omitempty"`
	// These are the settings of model.Policy.
	RotationPeriodMs float64 `yaml:"rotation_period_ms,omitempty"`
	BreakerTimeoutMs float64 `yaml:"breaker_timeout_ms,omitempty"`
	// CountsAbsentSites is feederaudit.Auditor.CountsAbsentSites.
	CountsAbsentSites bool `yaml:"require_absent_load,omitempty"`

	equipment.Parameters `yaml:",inline"`

	// table is the content of Path.
	table model.FeederTable
}

func (f *Feeders) getTableShape() equipment.TableShape {
	defaults := equipment.DefaultTableShape
	return equipment.TableShape{
		MaxFeedersPerSite: cmp.Or(f.MaxPerSite, defaults.MaxFeedersPerSite),
		MinKilowatts:      cmp.Or(f.MinKilowatts, defaults.MinKilowatts),
		MaxKilowatts:      cmp.Or(f.MaxKilowatts, defaults.MaxKilowatts),
	}
}

// validate accepts a nil receiver.
func (f *Feeders) validate(scenario *Scenario) error {
	if f == nil {
		return nil
	}
	if f.Path != "" && (f.Sites != nil || cmp.Or(f.MaxPerSite, f.MinKilowatts, f.MaxKilowatts) != 0) {
		return errors.New("path excludes sites, max_per_site, min_kw and max_kw, which describe a generated table")
	}
	if f.Gateway != "" && !slices.Contains(equipment.ListGatewayKinds(), f.Gateway) {
		return fmt.Errorf("gateway=%q, expected one of %v", f.Gateway, equipment.ListGatewayKinds())
	}
	shape := f.getTableShape()
	return cmp.Or(
		addPrefix("sites: ", f.Sites.validateFixed(scenario)),
		checkRange("max_per_site", shape.MaxFeedersPerSite, 1, model.MaxFeedersPerSite),
		checkRange("max_kw", shape.MaxKilowatts, 1, model.MaxFeederKilowatts),
		checkRange("min_kw", shape.MinKilowatts, 1, shape.MaxKilowatts),
		checkRange("load_percent", f.LoadPercent, 0, 500),
		checkRange("failed_percent", f.FailedPercent, 0, 100),
		checkRange("exporting_percent", f.ExportingPercent, 0, 100),
		checkRange("unmetered_percent", f.UnmeteredPercent, 0, 100),
		checkRange("drift_percent", f.DriftPercent, 0, 50),
		checkRange("light_priority", f.LightPriority, 0, model.MaxFeederPriority),
		checkRange("rotation_period_ms", f.RotationPeriodMs, 0, maxFaultMilliseconds),
		checkRange("breaker_timeout_ms", f.BreakerTimeoutMs, 0, maxFaultMilliseconds),
		checkRange("breaker_ms", f.BreakerMs, 0, 60_000),
		checkRange("slow_percent", f.SlowPercent, 0, 100),
		checkRange("meter_lag_ms", f.MeterLagMs, 0, 60_000),
		checkRange("meter_offset_percent", f.MeterOffsetPercent, 0, 100),
		checkRange("false_open_percent", f.FalseOpenPercent, 0, 100),
		checkRange("false_closed_percent", f.FalseClosedPercent, 0, 100),
		checkRange("missing_position_percent", f.MissingPositionPercent, 0, 100),
		checkRange("intermediate_position_percent", f.IntermediatePositionPercent, 0, 100),
		checkRange("poll_ms", f.PollMs, 0, 60_000),
		checkRange("report_delay_ms", f.ReportDelayMs, 0, 60_000),
	)
}

// readFile takes the site names of a loopback cluster: controller-0, controller-1 and so on.
func (f *Feeders) readFile(path string, cluster model.Cluster) error {
	file, err := config.NewLoopback(cluster, config.DefaultBasePort)
	if err != nil {
		return err
	}
	if file, _, err = config.LoadFeeders(path, file, csvtable.Format{}); err != nil {
		return err
	}
	f.table = file.Cluster.Policy.Feeders
	return nil
}

// configureFeeders adds the table and its settings to the policy of cluster.
func (s *Scenario) configureFeeders(cluster *model.Cluster) {
	if policy := &cluster.Policy; s.Feeders != nil {
		policy.Feeders = s.getFeederTable(s.omitAddedControllers(*cluster))
		policy.RotationPeriod = ConvertMilliseconds(s.Feeders.RotationPeriodMs)
		policy.BreakerTimeout = ConvertMilliseconds(s.Feeders.BreakerTimeoutMs)
	}
}

// getFeederTable takes the initial cluster.
func (s *Scenario) getFeederTable(cluster model.Cluster) model.FeederTable {
	if s.Feeders.Path != "" {
		return s.Feeders.table
	}
	random, sites := s.NewRandom(streamFeederTable), cluster.ListMembers()
	if s.Feeders.Sites != nil {
		editor := fileEditor{random: random, zones: cluster.Zones}
		sites = slices.Sorted(slices.Values(editor.selectMembers(s.Feeders.Sites, &cluster, &cluster)))
	}
	return equipment.GenerateTable(random, sites, s.Feeders.getTableShape())
}

// NewSubstation returns the equipment of a site. table is that of the initial cluster.
func (s *Scenario) NewSubstation(table model.FeederTable, id model.NodeID) *equipment.Substation {
	parameters := cmp.Or(s.Feeders, &Feeders{}).Parameters
	return equipment.NewSubstation(table, id, parameters, s.NewRandom(streamEquipment, int(id)))
}
