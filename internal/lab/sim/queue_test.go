package sim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestQueueMatchesStableSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var queue eventQueue
	var reference []event
	for index := range uint32(5000) {
		if len(reference) == 0 || random.IntN(5) < 3 {
			added := event{at: time.Duration(random.IntN(50)), reference: index}
			queue.push(added)
			reference = append(reference, added)
			continue
		}
		slices.SortStableFunc(reference, func(a, b event) int { return cmp.Compare(a.at, b.at) })
		if popped := queue.pop(); popped.reference != reference[0].reference {
			t.Fatalf("popped=%+v, expected %+v", popped, reference[0])
		}
		reference = reference[1:]
	}
}
