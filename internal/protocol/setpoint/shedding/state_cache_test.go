package shedding

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestCachedStateEqualsTheDecodedOne(t *testing.T) {
	var cache StateCache
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		slot := model.Slot(random.IntN(2 * cachedStateCount))
		value := model.Value{Output: model.OutputState{Present: random.IntN(4) > 0, Kilowatts: random.Uint32N(2)}}
		if actual, expected := cache.DecodeState(slot, value), DecodeState(slot, value); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("slot=%d value=%+v: state=%+v, expected %+v", slot, value, actual, expected)
		}
	}
}
