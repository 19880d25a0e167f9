// Package config reads and writes the cluster file, the key file and the inventory.
package config

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/sitekey"
)

// File names in a cluster directory.
const (
	ClusterFileName = "cluster.yaml"
	KeyFileName     = "cluster.key"
)

// DefaultBasePort is the port of controller 0 in a loopback cluster.
const DefaultBasePort = 12000

// LoopbackHost is the address of every controller of a loopback cluster.
var LoopbackHost = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// Controller is one site. Its ID is its index in Config.Controllers. A removed one can lack the name and the address.
type Controller struct {
	Name string
	// Address is the UDP address. The API listens on the TCP port of the same number.
	// Nobody sends to that of an edge site, whose IP address can be unspecified.
	Address netip.AddrPort
	Zone    string
	// PublicKey is zero for a site that only the cluster key authenticates.
	PublicKey sitekey.PublicKey
}

// API holds the settings of the HTTP API.
type API struct {
	ListenHost netip.Addr
	// The files are empty if unused.
	TLSCertificateFile, TLSKeyFile, TokenFile string
}

// Config is the content of a cluster file. Load resolves its paths against the file's directory.
type Config struct {
	// ClusterID ties data directories to this cluster. It never changes.
	ClusterID string
	// Epoch is the epoch from which the file was printed, or 0 for a file that stems from init.
	Epoch uint32
	// InitialControllerCount is the size of the cluster at init, or 0 if the file does not state it.
	InitialControllerCount int
	ProtocolVersion        int
	Cluster                model.Cluster
	Controllers            []Controller
	// FeederNames has the indexes of Cluster.Policy.Feeders.
	FeederNames []string
	// feederLabels is nil, or has the same indexes. It holds the label of each ID that is not a default one, and else "".
	feederLabels []string
	// lacksFeederID is nil, or has the same indexes. It marks the rows of an edited file that state no ID, which
	// BuildSuccessor takes from the table in force.
	lacksFeederID []bool
	// statesDefaultFeederIDs makes the cluster file have the column id even if all IDs are default ones.
	statesDefaultFeederIDs bool
	// LinkClasses names links other than Cluster.Link. A link without a name gets one when it is written.
	LinkClasses []LinkClass
	// OpenCommittee is nil unless Cluster.Committee is a default that the file does not state.
	OpenCommittee *OpenCommittee
	// openCells is nil unless Cluster.Cells has entries that the file does not state.
	openCells *openCells
	// KeyFile and API are settings of one host, and no part of an epoch.
	KeyFile string
	API     API
}

// New returns a configuration with a fresh cluster ID and default parameters.
func New(controllers []Controller, maxFaults int) *Config {
	cluster := model.NewCluster(len(controllers), maxFaults, 1)
	_, cluster.Zones = indexZones(controllers)
	return &Config{
		ClusterID:       rand.Text(),
		ProtocolVersion: 1,
		Cluster:         cluster,
		Controllers:     controllers,
		KeyFile:         KeyFileName,
		API:             API{ListenHost: LoopbackHost},
	}
}

// indexZones numbers the zones in the order of their first appearance.
func indexZones(controllers []Controller) (names []string, indexes []int) {
	indexes, indexesByName := make([]int, len(controllers)), map[string]int{}
	for id, controller := range controllers {
		if _, found := indexesByName[controller.Zone]; !found {
			indexesByName[controller.Zone], names = len(names), append(names, controller.Zone)
		}
		indexes[id] = indexesByName[controller.Zone]
	}
	return names, indexes
}

// GetDefaultMaxSetpoint returns the sum of the sheddable loads or, without any, model.DefaultMaxSetpointKilowatts.
func GetDefaultMaxSetpoint(policy *model.Policy) (uint32, error) {
	// Cluster.Validate refuses a sum of the feeders that is out of range.
	if sum := policy.Feeders.SumSheddableKilowatts(); sum > 0 {
		return uint32(min(sum, model.MaxKilowatts)), nil
	}
	var sum uint64
	for _, kilowatts := range policy.SheddableKilowatts {
		sum += uint64(kilowatts)
	}
	if sum > model.MaxKilowatts {
		return 0, fmt.Errorf("sheddable_kw sums to %d, expected at most %d", sum, uint32(model.MaxKilowatts))
	}
	return cmp.Or(uint32(sum), model.DefaultMaxSetpointKilowatts), nil
}

// NewLoopback returns a configuration in which controller I uses UDP and TCP
// port basePort+I on 127.0.0.1. The caller may change Controllers[I].Address.
func NewLoopback(cluster model.Cluster, basePort int) (*Config, error) {
	if highest := math.MaxUint16 + 1 - cluster.GetSize(); basePort < 1 || basePort > highest {
		return nil, fmt.Errorf("base port=%d, expected 1 to %d for %d controllers", basePort, highest, cluster.GetSize())
	}
	controllers := make([]Controller, cluster.GetSize())
	for id, zone := range cluster.Zones {
		controllers[id] = Controller{
			Name:    fmt.Sprint("controller-", id),
			Address: netip.AddrPortFrom(LoopbackHost, uint16(basePort+id)),
			Zone:    fmt.Sprint("zone-", zone),
		}
	}
	config := New(controllers, cluster.MaxFaults)
	config.Cluster = cluster
	return config, nil
}

// GetAPIAddress returns the TCP address on which the API of a controller listens.
func (c *Config) GetAPIAddress(id model.NodeID) netip.AddrPort {
	return netip.AddrPortFrom(c.API.ListenHost, c.Controllers[id].Address.Port())
}

// Validate returns an error that names the first impossible value by its key.
func (c *Config) Validate() error {
	if err := c.Cluster.Validate(); err != nil {
		return err
	}
	if err := validateLabel("cluster_id", c.ClusterID); err != nil {
		return err
	}
	if err := cmp.Or(validateLinkClasses(c.LinkClasses), c.validateCommandSites(), c.validateFeederNames()); err != nil {
		return err
	}
	if len(c.Controllers) != c.Cluster.GetSize() {
		return fmt.Errorf("controllers has %d entries, expected %d", len(c.Controllers), c.Cluster.GetSize())
	}
	if c.ProtocolVersion < 1 {
		return fmt.Errorf("protocol_version=%d, expected at least 1", c.ProtocolVersion)
	}
	if c.KeyFile == "" {
		return fmt.Errorf("key_file is empty, expected a path such as %s", KeyFileName)
	}
	if (c.API.TLSCertificateFile == "") != (c.API.TLSKeyFile == "") {
		return fmt.Errorf("api.tls_certificate_file=%q and api.tls_key_file=%q, expected both or neither", c.API.TLSCertificateFile, c.API.TLSKeyFile)
	}
	return validateControllers(c.Controllers, c.Cluster.ListMembers(), c.Cluster.IsEdge, func(id model.NodeID) string { return fmt.Sprintf("controllers[%d]", id) })
}

// ListNames returns the controller names by ID, and the zone names by zone index.
func (c *Config) ListNames() (controllerNames, zoneNames []string) {
	controllerNames, zoneNames = make([]string, 0, len(c.Controllers)), make([]string, slices.Max(c.Cluster.Zones)+1)
	for id, controller := range c.Controllers {
		controllerNames = append(controllerNames, controller.Name)
		zoneNames[c.Cluster.Zones[id]] = controller.Zone
	}
	return controllerNames, zoneNames
}
