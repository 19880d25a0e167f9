package main

import (
	"fmt"
	"io"
	"net/netip"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/firewall"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func newFirewallCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "firewall",
		Short: "Print the firewall rules that the datagrams between the controllers need",
		Example: "  gridpact firewall --config cluster/cluster.yaml\n" +
			"  gridpact firewall --config cluster/cluster.yaml --nftables --edge-network 100.64.0.0/10 > /etc/gridpact/rules.nft",
		Args: cobra.NoArgs,
	}
	path := addClusterFileFlag(command)
	printsNftables := command.Flags().Bool("nftables", false, "print sets and a chain for nftables instead of a table")
	networkTexts := command.Flags().StringSlice("edge-network", nil,
		"`PREFIX` from which the core sees edge sites; repeat it for each (default: any address)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		rules, err := loadFirewallRules(*path, *networkTexts)
		if err != nil {
			return newUsageError(err)
		}
		format := rules.FormatTable
		if *printsNftables {
			format = rules.FormatNftables
		}
		_, err = io.WriteString(command.OutOrStdout(), format())
		return err
	}
	return command
}

func loadFirewallRules(path string, networkTexts []string) (*firewall.Rules, error) {
	var networks []netip.Prefix
	for _, text := range networkTexts {
		network, err := netip.ParsePrefix(text)
		if err != nil {
			return nil, fmt.Errorf(
				"--edge-network=%.64q, expected an address and a prefix length, such as 100.64.0.0/10",
				text,
			)
		}
		networks = append(networks, network)
	}
	cluster, err := config.LoadEdited(path)
	if err != nil {
		return nil, err
	}
	return firewall.NewRules(cluster, networks)
}

// describeCells returns a line for the output of init, or "" without edge sites.
func describeCells(cluster *model.Cluster, path string) string {
	if len(cluster.Cells) == 0 {
		return ""
	}
	return fmt.Sprintf("Edge sites: %d. Cells: %d. For the firewall rules, run: gridpact firewall --config %s\n",
		cluster.CountMembers()-cluster.CountCoreSites(), len(cluster.Cells), path)
}
