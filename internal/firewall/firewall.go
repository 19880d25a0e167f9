// Package firewall derives the firewall rules that the datagrams of a cluster need. See docs/firewalls.md.
package firewall

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
)

// Rules admits UDP from the core sites and the edge networks to the core sites, and the replies to that.
type Rules struct {
	coreSites []config.Controller
	edgeCount int
	// edgeNetworks holds disjoint prefixes. It is empty without edge sites.
	edgeNetworks []netip.Prefix
}

// NewRules takes a valid configuration, and the networks from which the core sees its edge sites.
// Without any, an edge site can have every address.
func NewRules(cluster *config.Config, edgeNetworks []netip.Prefix) (*Rules, error) {
	rules := &Rules{}
	for _, id := range cluster.Cluster.ListMembers() {
		if cluster.Cluster.IsEdge(id) {
			rules.edgeCount++
		} else {
			rules.coreSites = append(rules.coreSites, cluster.Controllers[id])
		}
	}
	coreHost := rules.coreSites[0].Address.Addr()
	if len(edgeNetworks) > 0 && rules.edgeCount == 0 {
		return nil, fmt.Errorf("edge network=%s has no effect, because no link has edge: true", edgeNetworks[0])
	}
	if len(edgeNetworks) == 0 && rules.edgeCount > 0 {
		edgeNetworks = []netip.Prefix{netip.PrefixFrom(coreHost, 0)}
	}
	// nftables refuses a set with overlapping intervals, so a network within a larger one is omitted.
	for _, network := range slices.SortedFunc(slices.Values(edgeNetworks), func(a, b netip.Prefix) int { return a.Bits() - b.Bits() }) {
		if network.Addr().Is4() != coreHost.Is4() {
			return nil, fmt.Errorf("edge network=%s, expected the IP version of the core address %s", network, coreHost)
		}
		if !slices.ContainsFunc(rules.edgeNetworks, network.Overlaps) {
			rules.edgeNetworks = append(rules.edgeNetworks, network.Masked())
		}
	}
	return rules, nil
}

// FormatTable returns the rules for an operator, who enters them into any firewall.
func (r *Rules) FormatTable() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "Allow\tFrom\tTo")
	fmt.Fprintln(table, "UDP\tthe core addresses, any port\tthe core addresses and ports")
	for _, network := range r.edgeNetworks {
		fmt.Fprintf(table, "UDP\tedge sites in %s, any port\tthe core addresses and ports\n", network)
	}
	if r.edgeCount > 0 {
		fmt.Fprintln(table, "UDP replies\tthe core addresses and ports\tedge sites, on their own flows")
		fmt.Fprintf(
			table,
			"\nKeep an idle UDP flow for at least %.0f s. The %d edge sites need no inbound rule, and none to each other.\n",
			timeconst.MinMappingTimeout.Seconds(),
			r.edgeCount,
		)
	}
	fmt.Fprintln(table, "\nCore address\tUDP port\tSite")
	for _, site := range r.coreSites {
		fmt.Fprintf(table, "%s\t%d\t%s\n", site.Address.Addr(), site.Address.Port(), site.Name)
	}
	_ = table.Flush() // A strings.Builder does not fail.
	return text.String()
}

func formatSet(name, declaration string, elements []string) string {
	return fmt.Sprintf(
		"set %s {\n\t%s\n\telements = {\n\t\t%s\n\t}\n}\n",
		name,
		declaration,
		strings.Join(elements, ",\n\t\t"),
	)
}

// FormatNftables returns sets and a chain for inclusion in a table. It is no table of its own, because a packet that
// one table accepts still meets the drop policy of another. It contains no text of the cluster file but addresses.
func (r *Rules) FormatNftables() string {
	protocol, addressType := "ip", "ipv4_addr"
	if r.coreSites[0].Address.Addr().Is6() {
		protocol, addressType = "ip6", "ipv6_addr"
	}
	var sockets, sources []string
	for _, network := range r.edgeNetworks {
		sources = append(sources, network.String())
	}
	for _, site := range r.coreSites {
		host := site.Address.Addr()
		sockets = append(sockets, fmt.Sprintf("%s . %d", host, site.Address.Port()))
		isCovered := slices.ContainsFunc(
			r.edgeNetworks,
			func(network netip.Prefix) bool { return network.Contains(host) },
		)
		if !isCovered && !slices.Contains(sources, host.String()) {
			sources = append(sources, host.String())
		}
	}
	return "# Include this file in a table, and add `jump gridpact` to its input, output or forward chain.\n" +
		formatSet("gridpact_core", "type "+addressType+" . inet_service", sockets) +
		formatSet("gridpact_sources", "type "+addressType+"\n\tflags interval", sources) +
		fmt.Sprintf("chain gridpact {\n"+
			"\t%[1]s saddr @gridpact_sources %[1]s daddr . udp dport @gridpact_core accept\n"+
			"\t%[1]s saddr . udp sport @gridpact_core ct state established accept\n}\n", protocol)
}
