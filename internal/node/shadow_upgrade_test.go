package node

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestUpgradeCannotTurnATestLoadIntoARealOne(t *testing.T) {
	votes := []model.Vote{{Value: model.Value{Output: model.OutputState{Present: true, Kilowatts: 700}}}}
	testLoad := model.Actuation{Kilowatts: 700}
	for name, test := range map[string]struct {
		recovered storage.Recovered
		isRefused bool
	}{
		"format 2":              {storage.Recovered{Votes: votes, LastOutput: testLoad}, true},
		"format 2 without load": {storage.Recovered{Votes: votes}, false},
		"format 1":              {storage.Recovered{Votes: []model.Vote{{}}, LastOutput: testLoad}, false},
		"stored configuration":  {storage.Recovered{Votes: votes, LastOutput: testLoad, Configurations: []model.ConfigurationRecord{{}}}, false},
	} {
		testutil.RequireEqual(t, name+": isRefused", checkShadowExit(&test.recovered) != nil, test.isRefused)
	}
}
