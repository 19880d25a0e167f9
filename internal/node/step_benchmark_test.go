package node

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// openLargeNode returns controller 0 of size sites, of which a tenth have fibre, and all others a public key.
func openLargeNode(b *testing.B, size int) (opened *Node, path string) {
	cluster := model.NewCluster(size, 30, 40)
	for id := range size {
		link := model.GetReferenceLink()
		if id%10 == 0 {
			link.RateKbitPerSecond, link.BudgetPerSlot = 10_000, 512
		}
		cluster.Links = append(cluster.Links, link)
		cluster.Policy.SheddableKilowatts = append(cluster.Policy.SheddableKilowatts, uint32(500+id*37%3000))
	}
	cluster.Committee = membership.GetCommittee(&cluster)
	file, err := config.NewLoopback(cluster, config.DefaultBasePort)
	testutil.RequireNoError(b, err)
	path, err = config.WriteDirectory(b.TempDir(), file)
	testutil.RequireNoError(b, err)
	file, err = config.Load(path)
	testutil.RequireNoError(b, err)
	host, err := OpenHost(HostOptions{Address: file.Controllers[0].Address, ListenAddress: netip.MustParseAddrPort("127.0.0.1:0")})
	testutil.RequireNoError(b, err)
	opened, err = Open(Options{
		Config: file, DataDirectory: b.TempDir(), SiteKeyFile: config.GetSiteKeyPath(path, 0), Host: host,
		HasFixedListenAddress: true, Logger: slog.New(slog.DiscardHandler),
	})
	testutil.RequireNoError(b, err)
	b.Cleanup(func() { _, _ = opened.Close(), host.Transport.Close() })
	return opened, path
}

func drawControllers(size, count int) roster.Set {
	var ids []model.NodeID
	for _, id := range rand.Perm(size)[:count] {
		ids = append(ids, model.NodeID(id))
	}
	return roster.NewSet(ids)
}

// drawSlowRosters returns more rosters than a topology caches trees.
func drawSlowRosters(size, slowCount int) []roster.Roster {
	rosters := make([]roster.Roster, 16)
	for index := range rosters {
		for _, id := range drawControllers(size, slowCount) {
			entry := roster.Entry{ID: id, Condition: roster.Condition{Slowdown: roster.Slowdown{Delay: 20}}}
			rosters[index].Conditions = append(rosters[index].Conditions, entry)
		}
	}
	return rosters
}

// BenchmarkStep measures the steps whose time grows with the cluster. Only those named loop block the event loop.
func BenchmarkStep(b *testing.B) {
	const slot = model.Slot(7_000_000_000)
	for _, size := range []int{2500, 10_000} {
		n, path := openLargeNode(b, size)
		file, topology := n.options.Config, overlay.NewTopology(n.options.Config.Cluster)
		next := catalog.NewItem(model.Configuration{Epoch: 2, ConfigurationContent: config.Encode(file)})
		decoded, rosterID := n.decodeInBackground(next.Configuration), topology.Initial.ID
		buildLayout := func(slot model.Slot, members roster.Roster) {
			rosterID++
			members.ID, members.Topology = rosterID, topology
			topology.GetLayout(slot, &members)
		}
		fewSlow, manySlow := drawSlowRosters(size, 3), drawSlowRosters(size, size*6/100)
		absent := drawControllers(size, size*3/10)
		for _, step := range []struct {
			name string
			run  func(iteration int)
		}{
			{"start/cluster_file", func(int) { _, err := config.LoadEdited(path); testutil.RequireNoError(b, err) }},
			{"start/stored_cluster_file", func(int) {
				_, err := config.LoadSimilar(path, decoded.view.Content)
				testutil.RequireNoError(b, err)
			}},
			{"task/decode", func(int) {
				record, err := catalog.ParseRecord(next.Record)
				testutil.RequireNoError(b, err)
				n.decodeInBackground(record)
			}},
			{"task/topology", func(int) { built := overlay.NewTopology(file.Cluster); built.GetTree(slot, built.Initial) }},
			{"task/tree", func(iteration int) {
				buildLayout(slot+model.Slot(iteration+100)*overlay.RotationSlots, roster.Roster{})
			}},
			{"loop/configuration", func(int) {
				n.epochs.pending, n.epochs.fetched = nil, new(*decoded)
				n.siteKeys.accepted = nil
				stored := model.Event{Kind: model.EventConfigurationStored, Configuration: next.BuildUncommitted(false).Configuration}
				n.followConfigurations(model.Instant{Monotonic: time.Hour}, []model.Event{stored})
			}},
			{"loop/30_percent_absent", func(int) { buildLayout(slot, roster.Roster{Unlisted: absent}) }},
			{"loop/3_slow_links", func(iteration int) { buildLayout(slot, fewSlow[iteration%len(fewSlow)]) }},
			{"loop/6_percent_slow_links", func(iteration int) { buildLayout(slot, manySlow[iteration%len(manySlow)]) }},
		} {
			b.Run(fmt.Sprintf("%s/%d", step.name, size), func(b *testing.B) {
				step.run(15)
				for iteration := 0; b.Loop(); iteration++ {
					step.run(iteration)
				}
			})
		}
	}
}
