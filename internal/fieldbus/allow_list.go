package fieldbus

import (
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/mistral-grid/gridpact/internal/backend/sourcemap"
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
		prefix, err := sourcemap.ParsePrefix(text)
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

// listMasters returns the names of the masters that valid options admit, or nil if they admit a whole network.
// Without an allow list, that is the address from which the kernel connects to a loopback listener.
func listMasters(options Options) (names []string) {
	switch {
	case options.TLS.isEnabled():
		names = options.TLS.Masters
	case len(options.AllowedMasters) > 0:
		for _, text := range options.AllowedMasters {
			prefix, _ := sourcemap.ParsePrefix(text)
			if !prefix.IsSingleIP() {
				return nil
			}
			names = append(names, prefix.Addr().String())
		}
	default:
		if address, err := net.ResolveTCPAddr("tcp", options.Address); err == nil && address.IP.To4() == nil {
			return []string{"::1"}
		}
		return []string{"127.0.0.1"}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// CheckMasters returns an error that names flag if one of masters can never select a master.
func (o Options) CheckMasters(flag string, masters sourcemap.Clients) error {
	for _, master := range masters {
		if o.TLS.isEnabled() && !slices.ContainsFunc(o.TLS.Masters, sourcemap.Clients{master}.ContainsClient) {
			return fmt.Errorf("%s has master=%q, expected one of the certificate names %q", flag, master, o.TLS.Masters)
		}
		if _, err := sourcemap.ParsePrefix(master); !o.TLS.isEnabled() && err != nil {
			return fmt.Errorf("%s has master=%q, expected an IP address or a prefix", flag, master)
		}
	}
	return nil
}
