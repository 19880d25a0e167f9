package bounds

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestMain(m *testing.M) { testutil.RunWithFixedSeed(m) }

const siteCount, lastTestSlot = 24, 5

func drawHold(t *rapid.T) Bound {
	if kilowatts := rapid.Uint32Range(0, 9).Draw(t, "kilowatts"); kilowatts > 0 {
		return Bound{Kilowatts: kilowatts, Last: rapid.SampledFrom([]model.Slot{1, 2, 4, Forever}).Draw(t, "last")}
	}
	return Bound{}
}

// drawTable returns a table, and the same bounds as a list by site.
func drawTable(t *rapid.T) (table Table, reference []Bound) {
	for site := range model.NodeID(siteCount) {
		bound := drawHold(t).Join(drawHold(t))
		table, reference = table.Join(NewSiteTable(bound, site)), append(reference, bound)
	}
	return table, reference
}

func TestJoinCoversBothBoundsInEverySlotAndInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b, c := drawHold(t), drawHold(t), drawHold(t)
		for _, joined := range []Bound{a.Join(b).Join(c), c.Join(a).Join(b)} {
			for slot := range model.Slot(lastTestSlot + 1) {
				highest := max(a.RemoveExpired(slot).Kilowatts, b.RemoveExpired(slot).Kilowatts, c.RemoveExpired(slot).Kilowatts)
				if actual := joined.RemoveExpired(slot).Kilowatts; actual < highest || actual > highest && slot%lastTestSlot == 0 || !joined.Covers(a) {
					t.Fatalf("slot=%d: joined=%+v, expected %d kW", slot, joined, highest)
				}
			}
		}
	})
}

func TestTableMatchesAListOfBounds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, reference := drawTable(t)
		var values []uint32
		for site, expected := range reference {
			if values = append(values, expected.Kilowatts); table.GetBound(model.NodeID(site)) != expected {
				t.Fatalf("site=%d: table=%+v, expected %+v", site, table, expected)
			}
		}
		slices.Sort(values)
		for rank := 1; rank <= siteCount; rank++ {
			if actual := table.GetRankedKilowatts(rank, siteCount); actual != values[siteCount-rank] {
				t.Fatalf("rank=%d: %d kW, expected %d", rank, actual, values[siteCount-rank])
			}
		}
		if rebuilt, ok := NewGroupTable(Bound{}, table.ListGroups()); !ok || !rebuilt.Equal(table) {
			t.Fatalf("table from groups=%+v, expected %+v", rebuilt, table)
		}
	})
}

func TestRoundingLowersNoBoundAndKeepsTheRankedValues(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, _ := drawTable(t)
		rounding := Rounding{Rank: rapid.IntRange(1, 4).Draw(t, "rank"), SiteCount: siteCount, Absent: []model.NodeID{3, 4, 11}}
		runLimit := rapid.IntRange(2*rounding.Rank, siteCount).Draw(t, "runLimit")
		rounded := rounding.RoundTable(table, func(table Table) bool { return table.CountRuns() <= runLimit })
		if !rounded.Join(table).Equal(rounded) || rounded.CountRuns() > runLimit {
			t.Fatalf("rounded=%+v, expected at most %d runs that cover %+v", rounded, runLimit, table)
		}
		for rank := 1; rank <= rounding.Rank; rank++ {
			if actual, expected := rounded.GetRankedKilowatts(rank, siteCount), table.GetRankedKilowatts(rank, siteCount); actual != expected {
				t.Fatalf("rank=%d: %d kW, expected %d", rank, actual, expected)
			}
		}
	})
}

func TestRoundingRaisesAbsentSitesLast(t *testing.T) {
	var table Table
	for site, kilowatts := range []uint32{100, 101, 500, 900} {
		table = table.Join(NewSiteTable(Bound{Kilowatts: kilowatts, Last: Forever}, model.NodeID(site)))
	}
	rounding := Rounding{Rank: 1, SiteCount: siteCount, Absent: []model.NodeID{0}}
	rounded := rounding.RoundTable(table, func(table Table) bool { return table.CountRuns() <= 2 })
	testutil.RequireEqual(t, "kW", []uint32{rounded.GetBound(0).Kilowatts, rounded.GetBound(1).Kilowatts}, []uint32{100, 900})
}
