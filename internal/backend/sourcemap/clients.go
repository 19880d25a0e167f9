package sourcemap

import (
	"net/netip"
	"slices"
	"strings"
)

// Clients selects clients of one interface by name, by IP address or by prefix.
type Clients []string

// ParsePrefix also accepts an IP address, as a prefix of full length.
func ParsePrefix(text string) (netip.Prefix, error) {
	text = strings.TrimSpace(text)
	if host, err := netip.ParseAddr(text); err == nil {
		return host.Unmap().Prefix(host.Unmap().BitLen())
	}
	return netip.ParsePrefix(text)
}

// ContainsClient takes a model.Source.Name.
func (c Clients) ContainsClient(client string) bool {
	host, _ := netip.ParseAddr(client) // No prefix contains the invalid address.
	return slices.ContainsFunc(c, func(selector string) bool {
		prefix, _ := ParsePrefix(selector)
		return strings.TrimSpace(selector) == client || prefix.Contains(host)
	})
}
