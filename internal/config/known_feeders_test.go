package config

import (
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/csvtable"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// No earlier epoch has changed the table, but the controller lacks those epochs.
func TestKnownIssueTableWithoutPointsIsRefusedWithoutEarlierEpochs(t *testing.T) {
	const table = "site,feeder,nominal_kw,priority\ncontroller-1,Hospital,1200,exempt\ncontroller-1,Mill Road,7400,2\ncontroller-1,Airport,900,3\n"
	current, path := newFeederConfig(t), writeTemporaryFile(t, table)
	_, _, err := LoadFeeders(path, current, csvtable.Format{})
	testutil.RequireNoError(t, err)
	_, _, err = LoadFeeders(path, current, csvtable.Format{}, UnknownChanges)
	if err != nil && !strings.Contains(err.Error(), `feeder "Airport" is new`) {
		t.Fatalf("error=%v, expected none, or one about the new feeder", err)
	}
	testutil.ExpectFailure(t, "N881", "is refused", err != nil, true, false)
}
