package shedding

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// The base has no timer and no flag, as in bdbd3e2.
func TestUpgradedStateKeepsItsWaitUnderAnotherPolicy(t *testing.T) {
	cluster := model.NewCluster(8, 1, 1)
	for _, test := range []struct{ restoresOnlyOnRelease, isAuthorized, expected bool }{{true, false, true}, {true, true, false}, {false, false, false}} {
		state := State{slot: testSlot, censusFrom: testSlot, output: 500, restoration: restoration{policyChecksum: 1, isAuthorized: test.isAuthorized}}
		base := Base{Slot: testSlot, Value: model.Value{Output: state.encode()}, MayHaveOtherPolicy: true, RestoresOnlyOnRelease: test.restoresOnlyOnRelease}
		_, output := Decide(&cluster, testSlot+1, base, Offer{}, &Evidence{})
		if next := DecodeState(testSlot+1, model.Value{Output: output}); next.isAwaitingRelease != test.expected {
			t.Errorf("test=%+v: isAwaitingRelease=%t", test, next.isAwaitingRelease)
		}
	}
}
