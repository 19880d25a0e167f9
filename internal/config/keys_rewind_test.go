package config

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestRewindReplacesAllKeysAndSurvivesRotation(t *testing.T) {
	original := Keys{Signing: Key{1}, Previous: Key{2}}
	keys, err := original.AddRewind(900)
	testutil.RequireNoError(t, err)
	if keys.Signing == original.Signing || len(keys.ListOtherKeys()) > 0 {
		t.Fatalf("keys=%s, expected only a fresh key", keys)
	}
	addRewind := func(keys Keys) (Keys, error) { return keys.AddRewind(7_200_000_000) }
	for _, step := range []func(Keys) (Keys, error){addRewind, Keys.AddNext, Keys.ActivateNext, Keys.RetirePrevious} {
		keys, err = step(keys)
		testutil.RequireNoError(t, err)
		keys, err = parseKeys(keys.formatFile())
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "rewinds", append(keys.ListRewindSlots(), keys.GetRewindSlot()), []model.Slot{900, 7_200_000_000, 7_200_000_000})
	}
	for _, line := range []string{"rewind 900", "rewind 0", "rewind x", "rewind 99999999999999999999"} {
		if _, err := parseKeys(append(keys.formatFile(), line...)); err == nil {
			t.Errorf("line=%q was accepted", line)
		}
	}
}
