package roster

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func selectIDs(isMember func(model.NodeID) bool) (ids Set) {
	for id := range model.NodeID(70) {
		if isMember(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func TestSetOperationsMatchTheirDefinitions(t *testing.T) {
	random, densities := rand.New(rand.NewPCG(1, 2)), []float64{0, 0.03, 0.5, 0.97, 1}
	drawSet := func() Set {
		density := densities[random.IntN(len(densities))]
		return selectIDs(func(model.NodeID) bool { return random.Float64() < density })
	}
	for range 3000 {
		a, b := drawSet(), drawSet()
		checkResult := func(name string, actual Set, isMember func(inA, inB bool) bool) {
			expected := selectIDs(func(id model.NodeID) bool { return isMember(a.Contains(id), b.Contains(id)) })
			if !slices.Equal(actual, expected) {
				t.Fatalf("%v.%s(%v)=%v, expected %v", a, name, b, actual, expected)
			}
		}
		checkResult("Union", a.Union(b), func(inA, inB bool) bool { return inA || inB })
		checkResult("Toggle", a.Toggle(b), func(inA, inB bool) bool { return inA != inB })
		checkResult("Subtract", a.Subtract(b), func(inA, inB bool) bool { return inA && !inB })
		checkResult("Intersect", a.Intersect(b), func(inA, inB bool) bool { return inA && inB })
		if expected := len(b.Subtract(a)) == 0; a.Includes(b) != expected {
			t.Fatalf("%v.Includes(%v)=%t, expected %t", a, b, !expected, expected)
		}
	}
}
