package fieldbus

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
)

// allowList holds the prefixes of the masters that may connect.
type allowList []netip.Prefix

var loopbackPrefixes = allowList{netip.MustParsePrefix("127.0.0.0/8"), netip.MustParsePrefix("::1/128")}

// parseAllowList parses options.AllowedMasters. An empty list is valid only with a loopback options.Address.
func parseAllowList(flagPrefix string, options Options) (allowList, error) {
	if len(options.AllowedMasters) == 0 {
		if address, err := net.ResolveTCPAddr("tcp", options.Address); err != nil || !address.IP.IsLoopback() {
			return nil, fmt.Errorf("%s-listen=%q is not loopback, which requires a list of masters in %[1]s-allow", flagPrefix, options.Address)
		}
		return loopbackPrefixes, nil
	}
	var prefixes allowList
	for _, text := range options.AllowedMasters {
		prefix, err := netip.ParsePrefix(strings.TrimSpace(text))
		if host, hostError := netip.ParseAddr(strings.TrimSpace(text)); hostError == nil {
			prefix, err = host.Unmap().Prefix(host.Unmap().BitLen())
		}
		if err != nil {
			return nil, fmt.Errorf("%s-allow=%q, expected an IP address or a prefix such as 10.0.0.0/24", flagPrefix, text)
		}
		prefixes = append(prefixes, prefix)
	}
	return prefixes, nil
}

func (l allowList) containsHost(host netip.Addr) bool {
	return slices.ContainsFunc(l, func(prefix netip.Prefix) bool { return prefix.Contains(host) })
}
