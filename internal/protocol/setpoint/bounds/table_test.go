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
		sources := model.SourceSet(rapid.IntRange(1, 7).Draw(t, "sources"))
		return NewBound(Step{kilowatts, sources, rapid.SampledFrom([]model.Slot{1, 2, 4, Forever}).Draw(t, "last")})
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

// listValues returns the highest hold that bound covers for each source and slot.
func listValues(bound Bound) (values [3 * (lastTestSlot + 1)]uint32) {
	for index := range values {
		values[index] = bound.SelectSources(1 << (index % 3)).RemoveExpired(model.Slot(index / 3)).Kilowatts
	}
	return values
}

func TestJoinAndIntersectAreExactForEachSourceAndSlot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b, c := drawHold(t).Join(drawHold(t)), drawHold(t).Join(drawHold(t)), drawHold(t)
		highest, lowest := listValues(a), listValues(a)
		for index, value := range listValues(b) {
			highest[index], lowest[index] = max(highest[index], value), min(lowest[index], value)
		}
		joined := a.Join(b).Join(c)
		if listValues(a.Join(b)) != highest || listValues(a.Intersect(b)) != lowest || joined != c.Join(b).Join(a) || !joined.Covers(a) {
			t.Fatalf("a=%v b=%v c=%v: join=%v intersection=%v", a, b, c, a.Join(b), a.Intersect(b))
		}
		for limit := 1; limit <= MaxSteps; limit++ {
			if limited := joined.LimitSteps(limit); len(limited.ListSteps()) > limit || !limited.Covers(joined) {
				t.Fatalf("limit=%d: %v, expected to cover %v", limit, limited, joined)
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
		groupLimit := rapid.IntRange(1, siteCount).Draw(t, "groupLimit")
		rounded := rounding.RoundTable(table, func(table Table) bool { return len(table.ListGroups()) <= groupLimit })
		groupLimit = max(groupLimit, len(rounding.MergeAllValues(table).ListGroups()))
		if !rounded.Join(table).Equal(rounded) || len(rounded.ListGroups()) > groupLimit {
			t.Fatalf("rounded=%+v, expected at most %d groups that cover %+v", rounded, groupLimit, table)
		}
		for site := range model.NodeID(siteCount + 1) {
			if actual, expected := rounded.GetBound(site).GetSources(), table.GetBound(site).GetSources(); actual != expected {
				t.Fatalf("site=%d: sources=%b, expected %b", site, actual, expected)
			}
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
