package migration

import (
	"encoding/json"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/register"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestReleasedInhibitsAreClearOnlyIfTheSiteHadLostNone(t *testing.T) {
	const (
		cleared, inhibited, unknown = register.Clear, register.Inhibited, register.Unknown
		feeders                     = `"feeders":[{"name":"a","point":0},{"name":"b","point":4,"inhibited":true}]`
	)
	rows := model.FeederTable{{Point: 0}, {Point: 4}}
	for released, expected := range map[string][3]register.State{
		`{}`:                                {cleared, cleared, cleared},
		`{"site":true}`:                     {inhibited, cleared, cleared},
		`{` + feeders + `}`:                 {cleared, cleared, inhibited},
		`{"lost_digest":7,` + feeders + `}`: {unknown, unknown, inhibited},
		`{"site":true,"unverified":true}`:   {inhibited, unknown, unknown},
		`{"gap_end_epoch":3}`:               {unknown, unknown, unknown},
		`{"feeders":[{"point":2,"inhibited":true}]}`: {unknown, unknown, unknown},
		// The table has swapped the two feeders since.
		`{"feeders":[{"name":"b","point":0,"inhibited":true},{"name":"a","point":4}]}`: {unknown, inhibited, unknown},
	} {
		var parsed releasedInhibits
		testutil.RequireNoError(t, json.Unmarshal([]byte(released), &parsed))
		file := parsed.convertToFile(rows, []string{"A", "B"})
		states := register.NewSite(0, file.Encode(), false).GetStates(rows)
		testutil.RequireEqual(t, released, [3]register.State{states.Site, states.GetFeeder(0), states.GetFeeder(1)},
			expected)
	}
}
