package api

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const northID, pocketID, southID = backendtest.NorthID, backendtest.PocketID, backendtest.SouthID

func TestGroupRequestsBecomeCommands(t *testing.T) {
	f := startFixture(t, newOptions())
	f.backend.SetGroups(nil)
	const order, raise, release = model.CommandGroupOrder, model.CommandGroupRaise, model.CommandGroupRelease
	north, pocket := model.NewGroupSet(northID), model.NewGroupSet(pocketID)
	for index, test := range []struct {
		path, body string
		kind       model.CommandKind
		expected   model.GroupRequest
	}{
		{"north/order", `{"kw": 40, "force": true}`, order, model.GroupRequest{Groups: north, Amount: model.Amount{Value: 40}, IsForced: true}},
		{"North/Pocket/raise", `{"percent": 0.29}`, raise, model.GroupRequest{Groups: pocket, Amount: model.Amount{Unit: model.UnitBasisPoints, Value: 29}}},
		{"North%2FPocket/release", ``, release, model.GroupRequest{Groups: pocket}},
		{"North/release", `{"kw": 5, "keep_schedule": true}`, release, model.GroupRequest{Groups: north, Amount: model.Amount{Value: 5}, KeepsSchedule: true}},
		{
			"South,North/Pocket/order", `{"all": true, "from": "2027-01-15T09:00:01+01:00", "until": "2027-01-15T08:00:02Z"}`, order,
			model.GroupRequest{
				Groups: model.NewGroupSet(pocketID, southID), Amount: model.Amount{Unit: model.UnitAll},
				StartSlot: currentSlot + 4, EndSlot: currentSlot + 8,
			},
		},
		// The start of Unix time must not mean now.
		{"North/order", `{"kw": 1, "from": "1970-01-01T00:00:00Z"}`, order, model.GroupRequest{Groups: north, Amount: model.Amount{Value: 1}, StartSlot: 1}},
	} {
		testutil.RequireEqual(t, test.path, f.sendRequest(http.MethodPost, "/v1/groups/"+test.path, test.body).statusCode, http.StatusOK)
		testutil.RequireEqual(t, test.path, f.backend.ListCommands()[index], model.Command{Kind: test.kind, Source: localSource, Group: test.expected})
	}
}

func TestInvalidGroupRequestsChangeNothing(t *testing.T) {
	f := startFixture(t, newOptions())
	f.backend.SetGroups(nil)
	for request, substring := range map[string]string{
		`West/order {"kw":1}`: "one of North, North/Pocket, South", `North,/order {"kw":1}`: "unknown group",
		`North/order `: "0 amounts", `North/order {"all":false}`: "0 amounts", `North/order {"kw":1,"all":true}`: "2 amounts",
		`North/order {"kw":-1}`: "kw=-1", `North/order {"percent":0.001}`: "2 decimals", `North/order {"percent":"5"}`: "percent=",
		`North/order {"kw":1,"from":"2027-01-15T09:00:00"}`: "with an offset", `North/order {"kw":1,"until":null}`: "until=null",
		`North/raise {"kw":1,"slot_count":4}`: "unknown", `North/release {"all":true}`: "unknown", `North/release?kw=5 `: "query",
		`North/test {"kw":40001}`: "40000 kW",
	} {
		path, body, _ := strings.Cut(request, " ")
		f.assertError(f.sendRequest(http.MethodPost, "/v1/groups/"+path, body), http.StatusBadRequest, substring)
	}
	f.assertError(f.sendRequest(http.MethodPost, "/v1/groups/North", ""), http.StatusNotFound, "order, raise")
	f.assertError(f.sendRequest(http.MethodGet, "/v1/groups/North/release", ""), http.StatusMethodNotAllowed, "POST")
	for cause, statusCode := range map[error]int{model.ErrInvalidTime: http.StatusBadRequest, model.ErrTooManyOrders: http.StatusConflict} {
		f.backend.UpdateState(func(state *backendtest.State) { state.RequestError = fmt.Errorf("%w: %w", model.ErrRefused, cause) })
		f.assertError(f.sendRequest(http.MethodPost, "/v1/groups/North/order", `{"kw":1}`), statusCode, cause.Error())
	}
	testutil.RequireEqual(t, "command count", len(f.backend.ListCommands()), 0)
}

func TestFiguresIncludeGroups(t *testing.T) {
	f := startFixture(t, newOptions())
	f.backend.SetGroups(map[model.GroupID]uint32{northID: 20_000, pocketID: 8000, southID: 6000})
	// Site 0 has left before the order of North, and site 3 before South was lowered.
	f.backend.UpdateState(func(state *backendtest.State) {
		state.Status.AbsentSites = []model.AbsentSite{{ID: 0, IsKnown: true}, {ID: 3, IsKnown: true, MinKilowatts: 9000, MaxKilowatts: 9000}}
	})
	list, err := f.client.ListGroups(t.Context())
	testutil.RequireNoError(t, err)
	var rows [][4]int64
	for _, group := range list.Groups {
		rows = append(rows, [4]int64{*group.LevelKilowatts, *group.ShedKilowatts, *group.MissingKilowatts, *group.StrandedKilowatts})
	}
	testutil.RequireEqual(t, "level, shed, missing and stranded load", rows,
		[][4]int64{{20_000, 17_000, 3000, 0}, {8000, 8000, 0, 0}, {6000, 6000, 0, 5000}})

	fleet := f.getFleet(client.FleetQuery{})
	testutil.RequireEqual(t, "fleet", [4]int64{*fleet.OutputKilowatts, *fleet.ShedKilowatts, *fleet.ShortfallKilowatts, *fleet.StrandedKilowatts},
		[4]int64{26_000, 23_000, 3000, 5000})
	status, err := f.client.GetStatus(t.Context())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "total and share", [2]int64{*status.Output.TotalKilowatts, *status.Output.ShareKilowatts}, [2]int64{26_000, 17_000})
	testutil.RequireEqual(t, "balance", status.Balance.Deviation, client.Deviation{UnconfirmedKilowatts: 3000, StrandedKilowatts: 5000})
	runPromtool(t, f.assertMetrics(nil, "output_total_watts 2.6e+07", "unconfirmed_watts 3e+06", `group_orders{state="started"} 3`,
		`group_missing_watts{group="North"} 3e+06`, `group_stranded_watts{group="South"} 5e+06`), "check", "metrics")
	result, err := f.client.ReleaseHolds(t.Context())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "groups that remain ordered", result.Groups, list.Groups)

	f.backend.UpdateState(func(state *backendtest.State) { state.Status.Output.Armed = false })
	list, err = f.client.ListGroups(t.Context())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "shed load while not armed", list.Groups[0].ShedKilowatts, nil)
}

func TestGroupTestOrderCoversOnlyItsSites(t *testing.T) {
	f := startFixture(t, newOptions())
	f.backend.SetGroups(map[model.GroupID]uint32{pocketID: 8000})
	f.backend.AddRecord(model.SlotRecord{Slot: currentSlot + 1, KnownDepth: 1, Excluded: []model.NodeID{0, 3}})
	result, err := f.client.RunGroupTestOrder(t.Context(), []string{"North"}, client.Amount{Percent: new(50.0)})
	testutil.RequireNoError(t, err)
	siteA, siteB := client.Site{ID: 0, Name: "A"}, client.Site{ID: 1, Name: "B"}
	testutil.RequireEqual(t, "result", result, client.TestOrderResult{
		Slot: int64(currentSlot) + 1, SiteCount: 2, AnsweredCount: 1, Unanswered: []client.Site{siteA}, Fenced: []client.Site{},
		EstimatedKilowatts: new(int64(9000)),
		Shares:             []client.TestShare{{Site: siteA, ShareKilowatts: 3000, RiseKilowatts: 3000}, {Site: siteB, ShareKilowatts: 17_000, RiseKilowatts: 9000}},
	})
	testutil.RequireEqual(t, "kind", f.backend.ListCommands()[0].Kind, model.CommandTest)
}

// BenchmarkGroupReads has 250 groups, of which 48 are ordered. Each site is in three of them, and a quarter are absent.
func BenchmarkGroupReads(b *testing.B) {
	for _, siteCount := range []int{250, 2500} {
		f := startFixture(b, newOptions())
		cluster, status := model.NewCluster(siteCount, 1, 1), model.Status{ID: 1, Slot: currentSlot, Live: true}
		status.Output = model.Actuation{Slot: currentSlot - 1, Kilowatts: 1000, Armed: true, Valid: true}
		for index := range model.MaxGroupID {
			cluster.Policy.Groups = append(cluster.Policy.Groups, model.Group{ID: model.GroupID(index + 1), Name: fmt.Sprint("G", index)})
		}
		for site := range siteCount {
			cluster.Policy.SheddableKilowatts = append(cluster.Policy.SheddableKilowatts, uint32(5000+site))
			for _, index := range []int{site % 4, 4 + site%18, 22 + site%228} {
				cluster.Policy.Groups[index].Sites = append(cluster.Policy.Groups[index].Sites, model.NodeID(site))
			}
			if site%4 == 3 {
				status.AbsentSites = append(status.AbsentSites, model.AbsentSite{ID: model.NodeID(site), IsKnown: true})
			}
		}
		for id := model.GroupID(1); id <= model.MaxGroupOrders; id++ {
			status.Output.Levels = status.Output.Levels.ReplaceLevel(id, 4000)
			status.GroupOrders = append(status.GroupOrders, model.GroupOrder{Group: id, Amount: model.Amount{Value: 4000}})
		}
		f.backend.UpdateConfiguration(func(configuration *backend.Configuration) { configuration.Cluster = cluster })
		f.backend.UpdateState(func(state *backendtest.State) { state.Status = status })
		for _, path := range []string{"/v1/groups", "/v1/fleet", "/v1/status", "/v1/output", "/metrics", "/fleet/snapshot"} {
			b.Run(fmt.Sprint(siteCount, path), func(b *testing.B) {
				for b.Loop() {
					if statusCode := f.sendRequest(http.MethodGet, path, "").statusCode; statusCode != http.StatusOK {
						b.Fatalf("status=%d, expected 200", statusCode)
					}
				}
			})
		}
	}
}

func TestOnlyARaiseNeedsLessThanTheRoleAdmin(t *testing.T) {
	f, _ := startTokenFixture(t, "prometheus read", "scada propose")
	f.backend.SetGroups(nil)
	for _, verb := range []string{"order", "release", "test"} {
		f.assertError(f.sendRequest(http.MethodPost, "/v1/groups/North/"+verb, `{"kw":1}`, getAuthorization("scada")), http.StatusForbidden, "role admin")
	}
	const path = "/v1/groups/North/Pocket/raise"
	f.assertError(f.sendRequest(http.MethodPost, path, `{"kw":1}`, getAuthorization("prometheus")), http.StatusForbidden, "role propose")
	testutil.RequireEqual(t, "status", f.sendRequest(http.MethodPost, path, `{"kw":1}`, getAuthorization("scada")).statusCode, http.StatusOK)
	testutil.RequireEqual(t, "command count", len(f.backend.ListCommands()), 1)
}
