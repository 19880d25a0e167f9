package config

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestFoldLabelJoinsOnlySpellingsOfOneName(t *testing.T) {
	for pair, expected := range map[[2]string]bool{
		{"Rhône-Alpes", "rhone  alpes"}: true, {"North East", "Northeast"}: true, {"Zone 1", "ZONE_1"}: true, {"Straße", "STRASSE"}: true,
		{"Zone 1.1", "Zone 11"}: false, {"Zone 1", "Zone 2"}: false, {"A+", "A"}: false, {"北", "南"}: false,
	} {
		testutil.RequireEqual(t, fmt.Sprint(pair), foldLabel(pair[0]) == foldLabel(pair[1]), expected)
	}
}

func TestZoneWithMostAcceptorsCausesAWarning(t *testing.T) {
	config := newLoopbackConfig(t, 9)
	config.Cluster.MaxFaults, config.Cluster.Committee = 1, []model.NodeID{0, 3, 6, 7, 8}
	testutil.RequireEqual(t, "last warning", config.ListZoneWarnings()[1],
		`zone "`+config.Controllers[8].Zone+`" has a majority of the acceptors, so its loss stops all decisions: `+
			"place the committee in at least three zones")
}

func TestWarningsNameTheZoneOrAddress(t *testing.T) {
	config := newLoopbackConfig(t, 6)
	testutil.RequireEqual(t, "warning count", len(config.ListZoneWarnings())+len(config.ListAddressWarnings()), 0)
	config.Controllers[0].Zone, config.Controllers[1].Zone = "Zone 2", "zone-1"
	config.Controllers[1].Address, config.Controllers[2].Address = netip.MustParseAddrPort("127.0.0.2:12000"), netip.MustParseAddrPort("127.0.0.1:502")
	testutil.RequireEqual(t, "zone warnings", fmt.Sprint(config.ListZoneWarnings()), `[zones "Zone 2" and "zone-2" count as two, although their names are nearly equal `+
		`1 of 3 zones have more than max_faults=2 controllers, and "zone-1" has 3: the loss of such a zone is beyond the guarantees]`)
	testutil.RequireEqual(t, "address warnings", fmt.Sprint(config.ListAddressWarnings()), "[controller 2 has address=127.0.0.1:502: a port below 1024 needs CAP_NET_BIND_SERVICE "+
		"controllers 0 and 1 share a host and port 12000: each needs its own --api-listen]")
}
