package config

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
	"github.com/mistral-grid/gridpact/internal/sitekey"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// Version 2 added the link classes, overhead_bytes, trunk_kbit_s, the committee, the policy and the keys of a controller after its zone.
// Version 3 added epoch, initial_controller_count, protocol_version and removed controllers, which an edited file of version 2 may use too.
// Version 4 added public_key, command_sites, sources, feeders, order_mode, absent_hold_timeout_ms, pause_allowance_ms,
// rotation_period_ms and breaker_timeout_ms.
// Version 5 added groups, edge, cells, cpu_factor, acceptor_timeout_ms, substitutes, action_wait_ms and the column id
// of feeders, and raised the default of max_excluded.
const clusterFileVersion = 5

// document is the YAML form of Config. A pointer marks a key without a fixed default.
type document struct {
	Version                int                      `yaml:"version" required:"true"`
	ClusterID              string                   `yaml:"cluster_id" required:"true"`
	Epoch                  uint32                   `yaml:"epoch,omitempty"`
	InitialControllerCount uint16                   `yaml:"initial_controller_count,omitempty"`
	ProtocolVersion        int                      `yaml:"protocol_version"`
	MaxFaults              int                      `yaml:"max_faults" required:"true"`
	Depth                  int                      `yaml:"depth"`
	MaxExcluded            *int                     `yaml:"max_excluded"`
	PauseAllowanceMs       float64                  `yaml:"pause_allowance_ms"`
	ActionWaitMs           float64                  `yaml:"action_wait_ms"`
	MaxSetpointKilowatts   *uint32                  `yaml:"max_setpoint_kw"`
	RetentionSlots         int64                    `yaml:"retention_slots"`
	KeyFile                string                   `yaml:"key_file"`
	API                    apiDocument              `yaml:"api"`
	Policy                 policyDocument           `yaml:"policy"`
	Link                   linkDocument             `yaml:"link"`
	LinkClasses            map[string]linkDocument  `yaml:"link_classes,omitempty"`
	TrunkKbitPerSecond     float64                  `yaml:"trunk_kbit_s"`
	Committee              []model.NodeID           `yaml:"committee,flow"`
	AcceptorTimeoutMs      *int64                   `yaml:"acceptor_timeout_ms"`
	Substitutes            []substitutionDocument   `yaml:"substitutes,flow,omitempty"`
	CommandSites           []model.NodeID           `yaml:"command_sites,flow,omitempty"`
	Groups                 map[string]groupDocument `yaml:"groups,omitempty"`
	Cells                  []cellDocument           `yaml:"cells,omitempty"`
	Controllers            []controllerDocument     `yaml:"controllers" required:"true"`
	Feeders                string                   `yaml:"feeders,omitempty"`

	// The keys of removed switches are accepted without effect.
	IgnoredCoordinatorCount int  `yaml:"first_round_coordinators,omitempty"`
	IgnoredCopySwitch       bool `yaml:"copy_decisions,omitempty"`
}

type apiDocument struct {
	ListenHost         string `yaml:"listen_host"`
	TLSCertificateFile string `yaml:"tls_certificate_file"`
	TLSKeyFile         string `yaml:"tls_key_file"`
	TokenFile          string `yaml:"token_file"`
}

type policyDocument struct {
	ConfirmationCount             int     `yaml:"confirmation_count"`
	MinHoldMilliseconds           float64 `yaml:"min_hold_ms"`
	RestoreStepKilowatts          uint32  `yaml:"restore_step_kw"`
	RestoreIntervalMilliseconds   float64 `yaml:"restore_interval_ms"`
	RestoresOnlyOnRelease         bool    `yaml:"restore_only_on_release"`
	IsShadow                      bool    `yaml:"shadow"`
	OrderMode                     string  `yaml:"order_mode"`
	AbsentHoldTimeoutMilliseconds float64 `yaml:"absent_hold_timeout_ms"`
	RotationPeriodMilliseconds    float64 `yaml:"rotation_period_ms,omitempty"`
	BreakerTimeoutMilliseconds    float64 `yaml:"breaker_timeout_ms,omitempty"`
}

type controllerDocument struct {
	ID                 int       `yaml:"id"`
	Name               string    `yaml:"name" required:"true"`
	Address            string    `yaml:"address"`
	PublicKey          string    `yaml:"public_key,omitempty"`
	Zone               string    `yaml:"zone" required:"true"`
	LinkClass          string    `yaml:"link,omitempty"`
	SheddableKilowatts *uint32   `yaml:"sheddable_kw,omitempty"`
	ProposalCap        *uint32   `yaml:"proposal_cap_kw,omitempty"`
	Sources            *[]string `yaml:"sources,flow,omitempty"`
	Groups             []string  `yaml:"groups,flow,omitempty"`
	IsRemoved          bool      `yaml:"removed,omitempty"`
}

func newDefaultDocument() document {
	defaults := New(nil, 0)
	return document{
		ProtocolVersion: defaults.ProtocolVersion, Depth: defaults.Cluster.Depth, RetentionSlots: defaults.Cluster.RetentionSlots,
		PauseAllowanceMs: timeutil.ConvertToMilliseconds(model.DefaultPauseAllowance),
		KeyFile:          defaults.KeyFile, API: apiDocument{ListenHost: defaults.API.ListenHost.String()},
	}
}

func newDocument(config *Config) document {
	cluster, policy := &config.Cluster, &config.Cluster.Policy
	result := document{
		Version:                clusterFileVersion,
		ClusterID:              config.ClusterID,
		Epoch:                  config.Epoch,
		InitialControllerCount: uint16(config.InitialControllerCount),
		ProtocolVersion:        config.ProtocolVersion,
		MaxFaults:              cluster.MaxFaults,
		Depth:                  cluster.Depth,
		MaxExcluded:            &cluster.MaxExcluded,
		ActionWaitMs:           timeutil.ConvertToMilliseconds(cluster.ActionWait),
		MaxSetpointKilowatts:   &cluster.MaxSetpointKilowatts,
		RetentionSlots:         cluster.RetentionSlots,
		KeyFile:                config.KeyFile,
		API:                    apiDocument{config.API.ListenHost.String(), config.API.TLSCertificateFile, config.API.TLSKeyFile, config.API.TokenFile},
		Policy: policyDocument{
			max(policy.ConfirmationCount, 1), timeutil.ConvertToMilliseconds(policy.MinHold), policy.RestoreStepKilowatts,
			timeutil.ConvertToMilliseconds(policy.RestoreInterval), policy.RestoresOnlyOnRelease, policy.IsShadow,
			formatOrderMode(policy.IsOrderAdditive), timeutil.ConvertToMilliseconds(policy.AbsentHoldTimeout),
			timeutil.ConvertToMilliseconds(policy.RotationPeriod), timeutil.ConvertToMilliseconds(policy.BreakerTimeout),
		},
		Link:               newLinkDocument(cluster.Link),
		LinkClasses:        map[string]linkDocument{},
		TrunkKbitPerSecond: cluster.TrunkKbitPerSecond,
		CommandSites:       config.Cluster.CommandSites,
		Groups:             newGroupDocuments(cluster),
		Cells:              newCellDocuments(cluster.Cells),
		Feeders:            config.formatFeederBlock(),
	}
	result.setCommittee(cluster)
	result.PauseAllowanceMs = timeutil.ConvertToMilliseconds(cluster.GetPauseAllowance())
	classes, classNumbers := config.indexLinks()
	for _, class := range classes {
		result.LinkClasses[class.Name] = newLinkDocument(class.Link)
	}
	result.Controllers = slices.Grow(result.Controllers, len(config.Controllers))
	siteGroups := ListSiteGroups(cluster)
	for id, controller := range config.Controllers {
		entry := controllerDocument{ID: id, Name: controller.Name, Address: controller.Address.String(), Zone: controller.Zone}
		entry.PublicKey = controller.PublicKey.String()
		if entry.IsRemoved = !cluster.IsMember(model.NodeID(id)); entry.IsRemoved {
			if controller.Name != "" {
				result.Controllers = append(result.Controllers, entry)
			}
			continue
		}
		if classNumbers[id] > 0 {
			entry.LinkClass = classes[classNumbers[id]-1].Name
		}
		if len(policy.SheddableKilowatts) > 0 {
			entry.SheddableKilowatts = &policy.SheddableKilowatts[id]
		}
		if len(policy.ProposalCaps) > 0 && policy.ProposalCaps[id] != model.NoProposalCap {
			entry.ProposalCap = &policy.ProposalCaps[id]
		}
		if sources := ListSiteSources(cluster, model.NodeID(id)); !slices.Equal(sources, defaultSources) {
			entry.Sources = &sources
		}
		entry.Groups = siteGroups[id]
		result.Controllers = append(result.Controllers, entry)
	}
	return result
}

// collectValues returns one value per entry, with fallback for an entry without one, or nil if no entry has one.
func collectValues[Entry any](entries []Entry, fallback uint32, getValue func(Entry) *uint32) (values []uint32) {
	for id, entry := range entries {
		if value := getValue(entry); value != nil {
			if values == nil {
				values = slices.Repeat([]uint32{fallback}, len(entries))
			}
			values[id] = *value
		}
	}
	return values
}

// expandRemoved inserts a removed entry for each skipped ID, and drops the link and the loads of every removed entry.
func (d *document) expandRemoved() error {
	entries := make([]controllerDocument, 0, len(d.Controllers))
	for index, entry := range d.Controllers {
		if entry.ID < len(entries) || entry.ID >= model.MaxControllers {
			return fmt.Errorf("controllers[%d]: id=%d, expected %d to %d: ids ascend from 0", index, entry.ID, len(entries), model.MaxControllers-1)
		}
		for len(entries) < entry.ID {
			entries = append(entries, controllerDocument{ID: len(entries), Zone: entry.Zone, IsRemoved: true})
		}
		if entry.IsRemoved {
			entry.LinkClass, entry.SheddableKilowatts, entry.ProposalCap = "", nil, nil
		}
		entries = append(entries, entry)
	}
	d.Controllers = entries
	return nil
}

func (d *document) buildControllers() (controllers []Controller, removed []model.NodeID, err error) {
	if err := d.expandRemoved(); err != nil {
		return nil, nil, err
	}
	controllers = make([]Controller, len(d.Controllers))
	for index, entry := range d.Controllers {
		address, err := parseAddress(entry.Address)
		if entry.IsRemoved {
			removed = append(removed, model.NodeID(index))
		} else if err != nil && entry.Address != "" {
			return nil, nil, fmt.Errorf("controllers[%d]: %w", index, err)
		}
		publicKey, err := sitekey.ParsePublicKey(entry.PublicKey)
		if err != nil {
			return nil, nil, fmt.Errorf("controllers[%d]: public_key: %w", index, err)
		}
		controllers[index] = Controller{Name: entry.Name, Address: address, Zone: entry.Zone, PublicKey: publicKey}
	}
	return controllers, removed, nil
}

func (d *document) buildPolicy() model.Policy {
	return model.Policy{
		ConfirmationCount:     d.Policy.ConfirmationCount,
		MinHold:               ConvertToDuration(d.Policy.MinHoldMilliseconds),
		RestoreStepKilowatts:  d.Policy.RestoreStepKilowatts,
		RestoreInterval:       ConvertToDuration(d.Policy.RestoreIntervalMilliseconds),
		RestoresOnlyOnRelease: d.Policy.RestoresOnlyOnRelease,
		IsShadow:              d.Policy.IsShadow,
		AbsentHoldTimeout:     ConvertToDuration(d.Policy.AbsentHoldTimeoutMilliseconds),
		RotationPeriod:        ConvertToDuration(d.Policy.RotationPeriodMilliseconds),
		BreakerTimeout:        ConvertToDuration(d.Policy.BreakerTimeoutMilliseconds),
		SheddableKilowatts:    collectValues(d.Controllers, 0, func(entry controllerDocument) *uint32 { return entry.SheddableKilowatts }),
		ProposalCaps:          collectValues(d.Controllers, model.NoProposalCap, func(entry controllerDocument) *uint32 { return entry.ProposalCap }),
	}
}

func (d *document) setLinks(config *Config) error {
	cluster := &config.Cluster
	cluster.Link, cluster.TrunkKbitPerSecond = d.Link.applyTo(cluster.Link), d.TrunkKbitPerSecond
	if err := cluster.Link.Validate(); err != nil {
		return fmt.Errorf("link.%w", err)
	}
	for _, name := range slices.Sorted(maps.Keys(d.LinkClasses)) {
		config.LinkClasses = append(config.LinkClasses, LinkClass{name, d.LinkClasses[name].applyTo(cluster.Link)})
	}
	for id, entry := range d.Controllers {
		if entry.LinkClass == "" {
			continue
		}
		class, found := d.LinkClasses[entry.LinkClass]
		if !found {
			return fmt.Errorf("controllers[%d]: link=%.64q, expected a name in link_classes", id, entry.LinkClass)
		}
		if cluster.Links == nil {
			cluster.Links = slices.Repeat([]model.Link{cluster.Link}, len(d.Controllers))
		}
		cluster.Links[id] = class.applyTo(cluster.Link)
	}
	return validateLinkClasses(config.LinkClasses)
}

// checkVersion keeps an edit of the links from moving the committee, which holds the votes: version 1 has
// equal links and derives the committee from them, and version 2 states it.
func (d *document) checkVersion(cluster model.Cluster) error {
	if d.Version > 1 && len(d.Committee) > 0 {
		return nil
	}
	hasNewKeys := len(d.Committee) > 0 || len(d.LinkClasses) > 0 || d.TrunkKbitPerSecond != 0 || d.Link.OverheadBytes != nil || d.Policy != policyDocument{} ||
		cluster.Policy.SheddableKilowatts != nil || cluster.Policy.ProposalCaps != nil
	if d.Version == 1 && !hasNewKeys {
		return nil
	}
	cluster.Links, cluster.Committee = nil, nil
	remedy := `; a cluster that was created with version 1 has "committee: ` + formatIDs(membership.GetCommittee(&cluster)) + `"`
	if d.Version == 1 {
		return errors.New("version=1, but the file has keys of version 2: set version to 2 and state the committee" + remedy)
	}
	return errors.New("committee is required" + remedy)
}

func (d *document) buildConfig() (*Config, error) {
	controllers, removed, err := d.buildControllers()
	if err != nil {
		return nil, err
	}
	config := New(controllers, d.MaxFaults)
	cluster := &config.Cluster
	config.Epoch, config.InitialControllerCount, config.ProtocolVersion, cluster.Removed = d.Epoch, int(d.InitialControllerCount), d.ProtocolVersion, removed
	cluster.Depth, cluster.RetentionSlots, cluster.Committee, cluster.Policy = d.Depth, d.RetentionSlots, d.Committee, d.buildPolicy()
	if cluster.Policy.IsOrderAdditive, err = ParseOrderMode(d.Policy.OrderMode); err != nil {
		return nil, err
	}
	err = SetSiteSources(cluster, func(id model.NodeID) []string { return getValueOr(d.Controllers[id].Sources, nil) })
	if err != nil {
		return nil, err
	}
	if err := d.setGroups(cluster); err != nil {
		return nil, err
	}
	pauseAllowance := ConvertToDuration(d.PauseAllowanceMs)
	if err := model.ValidatePauseAllowance(pauseAllowance); err != nil {
		return nil, err
	}
	cluster.SetPauseAllowance(pauseAllowance)
	cluster.ActionWait = ConvertToDuration(d.ActionWaitMs)
	if err := config.parseFeederBlock(d.Feeders); err != nil {
		return nil, err
	}
	defaultMaxSetpoint, err := GetDefaultMaxSetpoint(&cluster.Policy)
	if err != nil {
		return nil, err
	}
	// A file must keep describing the epoch that an earlier release has stored for it.
	if d.Version < 5 {
		cluster.MaxExcluded, cluster.AcceptorTimeout = min(cluster.MaxExcluded, 2*d.MaxFaults), 0
	}
	if d.AcceptorTimeoutMs != nil {
		cluster.AcceptorTimeout = ConvertToDuration(float64(*d.AcceptorTimeoutMs))
	}
	cluster.MaxExcluded, cluster.MaxSetpointKilowatts = getValueOr(d.MaxExcluded, cluster.MaxExcluded), getValueOr(d.MaxSetpointKilowatts, defaultMaxSetpoint)
	config.ClusterID, config.KeyFile, cluster.CommandSites = d.ClusterID, d.KeyFile, d.CommandSites
	config.API = API{TLSCertificateFile: d.API.TLSCertificateFile, TLSKeyFile: d.API.TLSKeyFile, TokenFile: d.API.TokenFile}
	if config.API.ListenHost, err = netip.ParseAddr(d.API.ListenHost); err != nil {
		return nil, fmt.Errorf("api.listen_host=%.64q, expected an IP address without a port", d.API.ListenHost)
	}
	if err := d.setLinks(config); err != nil {
		return nil, err
	}
	if err := completeAddresses(config); err != nil {
		return nil, err
	}
	d.setCells(config)
	config.OpenCommittee = extractOpenCommittee(cluster)
	if err := config.Validate(); err != nil {
		return nil, err
	}
	if err := d.checkVersion(*cluster); err != nil && len(d.Committee) > 0 {
		return nil, err
	} else if err != nil {
		config.OpenCommittee.Problem = err.Error()
	}
	if config.OpenCommittee == nil {
		membership.SetSubstitutions(cluster, d.listSubstitutions())
	}
	return config.Normalize(), nil
}
