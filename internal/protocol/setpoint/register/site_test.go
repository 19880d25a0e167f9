package register_test

import (
	"errors"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/register"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

var twoRows = model.FeederTable{{Point: 0}, {Point: 1}}

func startSite(stored []byte, epoch uint32, reference register.Reference) *register.Site {
	site := register.NewSite(0, stored, false)
	site.ObserveDecision(register.Observation{Slot: 100, Epoch: epoch, Reference: reference, Rows: twoRows})
	return site
}

// Random histories rarely move a feeder away, inhibit it, and move it back during one absence of its site.
func TestFileOutlastsAResetOnlyIfTheSiteHasSkippedNoEpoch(t *testing.T) {
	stored := startSite(nil, 1, register.Reference{Kind: register.KindInitial}).EncodeFile()
	for epoch, expected := range map[uint32]register.State{1: register.Clear, 2: register.Clear, 3: register.Unknown} {
		states := startSite(stored, epoch, register.NewReset(99)).GetStates(twoRows)
		testutil.RequireEqual(t, "state of the first feeder", states.GetFeeder(0), expected)
	}
}

func TestConfirmationOfALossKeepsTheInhibitsThatWereSetAgain(t *testing.T) {
	site := startSite(nil, 1, register.NewReset(99))
	if _, err := site.ApplyChange(1, register.Change{IsForSite: true}); !errors.Is(err, model.ErrRefused) {
		t.Fatalf("error=%v, expected a refusal to end the inhibit of a site with unknown feeders", err)
	}
	for _, change := range []register.Change{
		{IsForSite: true, IsOn: true}, {ID: twoRows[0].GetID(), IsOn: true}, {IsForSite: true, ConfirmsLoss: true},
	} {
		_, err := site.ApplyChange(1, change)
		testutil.RequireNoError(t, err)
	}
	testutil.RequireEqual(t, "states", site.GetStates(twoRows),
		register.States{Site: register.Inhibited, Feeders: []register.State{register.Inhibited}})
}

func TestSiteEndsNoInhibitBeforeItsRead(t *testing.T) {
	site := startSite(nil, 1, register.Reference{Kind: register.KindMixed, Hash: 7})
	if _, err := site.ApplyChange(1, register.Change{ID: twoRows[0].GetID()}); !errors.Is(err, model.ErrUndeliverable) {
		t.Errorf("error=%v, expected %v", err, model.ErrUndeliverable)
	}
}
