package model_test

import (
	"math/rand/v2"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestSumOfInoperableSitesNamesTheLowestInAnyOrder(t *testing.T) {
	const siteCount = 3 * model.MaxNamedInoperableSites
	expected := model.InoperableSites{Count: siteCount}
	for index := range expected.First {
		expected.First[index] = model.InoperableSite{ID: model.NodeID(index), Reason: model.InoperableWaiting}
	}
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		var parts [2]model.InoperableSites
		for _, id := range random.Perm(siteCount) {
			parts[random.IntN(2)].AddSites(model.NewInoperableSites(model.NodeID(id), model.InoperableWaiting))
		}
		parts[0].AddSites(parts[1])
		testutil.RequireEqual(t, "sum", parts[0], expected)
	}
}
