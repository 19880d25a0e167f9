package config

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// attachment is the JSON form of model.ConfigurationContent.Attachment. It is part of the disk format, and
// of the hash by which controllers compare their cluster files. A new field must be omitted while it is zero.
type attachment struct {
	ClusterID   string
	LinkClasses []LinkClass `json:",omitempty"`
	// ZoneNames is indexed by zone index, and the other two by controller ID.
	ZoneNames    []string
	Names        []string
	Addresses    []netip.AddrPort
	PublicKeys   []byte         `json:",omitempty"`
	CommandSites []model.NodeID `json:",omitempty"`
	FeederLabels []string       `json:",omitempty"`
	FeederNames  []string       `json:",omitempty"`
}

// Encode returns the part of a valid configuration on which all controllers agree. Equivalent cluster files give equal results.
func Encode(config *Config) model.ConfigurationContent {
	encoded := attachment{ClusterID: config.ClusterID, CommandSites: config.Cluster.CommandSites, FeederNames: config.FeederNames}
	encoded.FeederLabels = config.feederLabels
	encoded.PublicKeys = encodePublicKeys(config.Controllers)
	encoded.LinkClasses, _ = config.indexLinks()
	encoded.Names, encoded.ZoneNames = config.ListNames()
	encoded.Addresses = make([]netip.AddrPort, 0, len(config.Controllers))
	for _, controller := range config.Controllers {
		encoded.Addresses = append(encoded.Addresses, controller.Address)
	}
	text, err := json.Marshal(encoded)
	if err != nil {
		panic(fmt.Sprintf("config: cannot encode the attachment, expected a valid configuration: %v", err))
	}
	return model.ConfigurationContent{Cluster: config.Cluster, ProtocolVersion: config.ProtocolVersion, Attachment: text}
}

// Decode is the inverse of Encode, for a configuration with a valid Cluster, whose slices the result shares. KeyFile and API have their defaults.
func Decode(configuration *model.Configuration) (*Config, error) {
	return DecodeWithBase(configuration, nil, nil)
}

// DecodeWithBase is Decode. baseContent is nil, or the result for base. If the feeders' names are equal, the result shares them.
func DecodeWithBase(configuration, base *model.Configuration, baseContent *Config) (*Config, error) {
	var decoded attachment
	text, sharesNames := configuration.Attachment, false
	if head, names := configuration.CutFeederNames(); baseContent != nil && len(names) > 0 {
		_, baseNames := base.CutFeederNames()
		if sharesNames = bytes.Equal(names, baseNames) && len(baseContent.FeederNames) == len(configuration.Cluster.Policy.Feeders); sharesNames {
			text = slices.Concat(head, []byte("}"))
		}
	}
	if err := json.Unmarshal(text, &decoded); err != nil {
		return nil, fmt.Errorf("decode the attachment of epoch %d: %w", configuration.Epoch, err)
	}
	zones := configuration.Cluster.Zones
	if len(decoded.Names) != len(zones) || len(decoded.Addresses) != len(zones) || len(decoded.ZoneNames) <= slices.Max(zones) {
		return nil, fmt.Errorf("the attachment of epoch %d has %d names, %d addresses and %d zones, expected %d, %[5]d and %d",
			configuration.Epoch, len(decoded.Names), len(decoded.Addresses), len(decoded.ZoneNames), len(zones), slices.Max(zones)+1)
	}
	config := New(nil, 0)
	config.ClusterID, config.Epoch, config.ProtocolVersion = decoded.ClusterID, configuration.Epoch, configuration.ProtocolVersion
	config.Cluster, config.LinkClasses, config.Controllers = configuration.Cluster, decoded.LinkClasses, make([]Controller, len(zones))
	for id, zone := range zones {
		config.Controllers[id] = Controller{Name: decoded.Names[id], Address: decoded.Addresses[id], Zone: decoded.ZoneNames[zone]}
	}
	config.feederLabels = decoded.FeederLabels
	err := decodePublicKeys(decoded.PublicKeys, config.Controllers)
	if sharesNames {
		config.FeederNames = baseContent.FeederNames
		return config, cmp.Or(err, config.validateFeederLabels())
	}
	config.FeederNames = decoded.FeederNames
	return config, cmp.Or(err, config.validateFeederNames(), config.validateFeederLabels())
}
