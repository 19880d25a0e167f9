package config

import (
	"fmt"
	"math"
	"net/netip"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

const clusterFileVersion = 1

// document is the YAML form of Config. A pointer marks a key without a fixed default.
type document struct {
	Version                integer              `yaml:"version"`
	ClusterID              string               `yaml:"cluster_id"`
	MaxFaults              *integer             `yaml:"max_faults"`
	Depth                  integer              `yaml:"depth"`
	MaxExcluded            *integer             `yaml:"max_excluded"`
	MaxSetpointKilowatts   integer              `yaml:"max_setpoint_kw"`
	RetentionSlots         integer              `yaml:"retention_slots"`
	FirstRoundCoordinators integer              `yaml:"first_round_coordinators"`
	CopyDecisions          bool                 `yaml:"copy_decisions"`
	KeyFile                string               `yaml:"key_file"`
	Link                   linkDocument         `yaml:"link"`
	API                    apiDocument          `yaml:"api"`
	Controllers            []controllerDocument `yaml:"controllers"`
}

type linkDocument struct {
	RateKbitPerSecond  float64 `yaml:"rate_kbit_s"`
	DelayMilliseconds  float64 `yaml:"delay_ms"`
	JitterMilliseconds float64 `yaml:"jitter_ms"`
	LossPercent        float64 `yaml:"loss_percent"`
	BudgetPerSlot      integer `yaml:"budget_per_slot"`
}

type apiDocument struct {
	ListenHost         string `yaml:"listen_host"`
	TLSCertificateFile string `yaml:"tls_certificate_file"`
	TLSKeyFile         string `yaml:"tls_key_file"`
	TokenFile          string `yaml:"token_file"`
}

type controllerDocument struct {
	ID      integer `yaml:"id"`
	Name    string  `yaml:"name"`
	Address string  `yaml:"address"`
	Zone    string  `yaml:"zone"`
}

// integer refuses fractions, which the YAML library truncates for built-in integer types.
type integer int64

func (i *integer) UnmarshalYAML(node *yaml.Node) error {
	if node.ShortTag() != "!!int" {
		return fmt.Errorf("line %d: value=%.32q, expected an integer", node.Line, node.Value)
	}
	return node.Decode((*int64)(i))
}

// convertToDuration maps NaN and values that would overflow to a duration that validation refuses.
func convertToDuration(milliseconds float64) time.Duration {
	if !(math.Abs(milliseconds) < 1e12) {
		return model.Never
	}
	return time.Duration(math.Round(milliseconds * float64(time.Millisecond)))
}

func newDocument(config *Config) document {
	cluster, link := config.Cluster, config.Cluster.Link
	result := document{
		Version:                clusterFileVersion,
		ClusterID:              config.ClusterID,
		MaxFaults:              new(integer(cluster.MaxFaults)),
		Depth:                  integer(cluster.Depth),
		MaxExcluded:            new(integer(cluster.MaxExcluded)),
		MaxSetpointKilowatts:   integer(cluster.MaxSetpointKilowatts),
		RetentionSlots:         integer(cluster.RetentionSlots),
		FirstRoundCoordinators: integer(cluster.FirstRoundCoordinators),
		CopyDecisions:          cluster.CopyDecisions,
		KeyFile:                config.KeyFile,
		Link: linkDocument{link.RateKbitPerSecond, timeutil.ConvertToMilliseconds(link.Delay), timeutil.ConvertToMilliseconds(link.Jitter),
			link.LossPercent, integer(link.BudgetPerSlot)},
		API: apiDocument{config.API.ListenHost.String(), config.API.TLSCertificateFile, config.API.TLSKeyFile, config.API.TokenFile},
	}
	for id, controller := range config.Controllers {
		result.Controllers = append(result.Controllers, controllerDocument{integer(id), controller.Name, controller.Address.String(), controller.Zone})
	}
	return result
}

func (d *document) buildControllers() ([]Controller, error) {
	controllers := make([]Controller, len(d.Controllers))
	for index, entry := range d.Controllers {
		if int64(entry.ID) != int64(index) {
			return nil, fmt.Errorf("controllers[%d]: id=%d, expected %d: ids ascend from 0", index, entry.ID, index)
		}
		address, err := parseAddress(entry.Address)
		if err != nil {
			return nil, fmt.Errorf("controllers[%d]: %w", index, err)
		}
		controllers[index] = Controller{Name: entry.Name, Address: address, Zone: entry.Zone}
	}
	return controllers, nil
}

func (d *document) buildConfig() (*Config, error) {
	if d.Version != clusterFileVersion {
		return nil, fmt.Errorf("version=%d, expected %d", d.Version, clusterFileVersion)
	}
	if d.MaxFaults == nil {
		return nil, fmt.Errorf("max_faults is missing, expected 0 to %d", (len(d.Controllers)-1)/2)
	}
	if d.MaxSetpointKilowatts < 1 || d.MaxSetpointKilowatts >= math.MaxUint32 {
		return nil, fmt.Errorf("max_setpoint_kw=%d, expected 1 to %d", d.MaxSetpointKilowatts, int64(math.MaxUint32-1))
	}
	controllers, err := d.buildControllers()
	if err != nil {
		return nil, err
	}
	config := New(controllers, int(*d.MaxFaults))
	cluster := &config.Cluster
	if d.MaxExcluded != nil {
		cluster.MaxExcluded = int(*d.MaxExcluded)
	}
	cluster.Depth = int(d.Depth)
	cluster.MaxSetpointKilowatts = uint32(d.MaxSetpointKilowatts)
	cluster.RetentionSlots = int64(d.RetentionSlots)
	cluster.FirstRoundCoordinators = int(d.FirstRoundCoordinators)
	cluster.CopyDecisions = d.CopyDecisions
	cluster.Link = model.Link{
		RateKbitPerSecond: d.Link.RateKbitPerSecond,
		Delay:             convertToDuration(d.Link.DelayMilliseconds),
		Jitter:            convertToDuration(d.Link.JitterMilliseconds),
		LossPercent:       d.Link.LossPercent,
		BudgetPerSlot:     int(d.Link.BudgetPerSlot),
	}
	config.ClusterID, config.KeyFile = d.ClusterID, d.KeyFile
	config.API = API{TLSCertificateFile: d.API.TLSCertificateFile, TLSKeyFile: d.API.TLSKeyFile, TokenFile: d.API.TokenFile}
	if config.API.ListenHost, err = netip.ParseAddr(d.API.ListenHost); err != nil {
		return nil, fmt.Errorf("api.listen_host=%.64q, expected an IP address without a port", d.API.ListenHost)
	}
	return config, config.Validate()
}
