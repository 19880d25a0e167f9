package config

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strings"
)

var (
	paddedOctetPattern  = regexp.MustCompile(`^(\d+\.)*0\d+(\.\d+)*$`)
	prefixLengthPattern = regexp.MustCompile(`/\s*\d`)
	hostNamePattern     = regexp.MustCompile(`^[a-zA-Z][\w.-]*$`)
)

// parseAddress parses IP:PORT. Host names are refused, so that a controller never depends on DNS.
func parseAddress(text string) (netip.AddrPort, error) {
	address, err := netip.ParseAddrPort(text)
	if err != nil {
		return address, fmt.Errorf("address=%.64q, %s", text, explainInvalidAddress(text))
	}
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port()), nil
}

func explainInvalidAddress(text string) string {
	host, _, splitError := net.SplitHostPort(text)
	if splitError != nil {
		host = strings.Trim(text, "[]")
	}
	switch _, hostError := netip.ParseAddr(host); {
	case strings.Contains(text, "://"):
		return "expected an IP address, not a URL"
	case prefixLengthPattern.MatchString(text):
		return "expected an IP address without a prefix length or subnet mask: remove the / and what follows it"
	case paddedOctetPattern.MatchString(host):
		return "expected an IP address without leading zeros, which some programs read as octal: write 10 for 010"
	case hostNamePattern.MatchString(host):
		return "expected an IP address, not a host name, so that no controller depends on DNS"
	case hostError != nil:
		return "expected an IP address: four numbers from 0 to 255, such as 10.1.2.3, or an IPv6 address, such as fd00::3"
	default:
		return "expected an IP address and a port from 1 to 65535, such as 10.1.2.3:12000 or [fd00::3]:12000"
	}
}
