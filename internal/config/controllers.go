package config

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const maxLabelBytes = 128

var broadcastHost = netip.AddrFrom4([4]byte{255, 255, 255, 255})

func validateLabel(key, label string) error {
	if label == "" || len(label) > maxLabelBytes || !utf8.ValidString(label) || strings.ContainsFunc(label, unicode.IsControl) {
		return fmt.Errorf("%s=%.64q, expected 1 to %d bytes of UTF-8 text without control characters", key, label, maxLabelBytes)
	}
	return nil
}

func (c Controller) validate(isEdge bool) error {
	host := c.Address.Addr()
	if host.IsUnspecified() && !isEdge {
		return fmt.Errorf("address=%s, expected a unicast IP address: only a site with an edge link needs none", c.Address)
	}
	if !host.IsValid() || host.IsMulticast() || host == broadcastHost || host.Zone() != "" || c.Address.Port() == 0 {
		return fmt.Errorf("address=%s, expected a unicast IP address without a scope, and a port from 1 to 65535", c.Address)
	}
	if err := validateLabel("name", c.Name); err != nil {
		return err
	}
	return validateLabel("zone", c.Zone)
}

// validateControllers checks each of members, and the uniqueness of names and of the addresses of core sites.
// Edge sites can have the same private address. formatLocation names the source of a controller in errors.
func validateControllers(controllers []Controller, members []model.NodeID, isEdge func(model.NodeID) bool,
	formatLocation func(id model.NodeID) string,
) error {
	first := members[max(0, slices.IndexFunc(members, func(id model.NodeID) bool { return !isEdge(id) }))]
	idsByName := make(map[string]model.NodeID, len(controllers))
	idsByAddress := make(map[netip.AddrPort]model.NodeID, len(controllers))
	for _, id := range members {
		controller := controllers[id]
		if err := controller.validate(isEdge(id)); err != nil {
			return fmt.Errorf("%s: %w", formatLocation(id), err)
		}
		name := strings.ToLower(controller.Name)
		if earlier, found := idsByName[name]; found {
			return fmt.Errorf("%s: name=%q duplicates %s", formatLocation(id), controller.Name, formatLocation(earlier))
		}
		if earlier, found := idsByAddress[controller.Address]; found && !isEdge(id) {
			return fmt.Errorf("%s: address=%s duplicates %s", formatLocation(id), controller.Address, formatLocation(earlier))
		}
		host, firstHost := controller.Address.Addr(), controllers[first].Address.Addr()
		if host.Is4() != firstHost.Is4() || host.IsLoopback() != firstHost.IsLoopback() && !host.IsUnspecified() {
			return fmt.Errorf("%s: address=%s cannot exchange datagrams with %s of %s: expected one IP version, and loopback for all or none",
				formatLocation(id), controller.Address, firstHost, formatLocation(first))
		}
		idsByName[name] = id
		if !isEdge(id) {
			idsByAddress[controller.Address] = id
		}
	}
	return validatePublicKeys(controllers, formatLocation)
}
