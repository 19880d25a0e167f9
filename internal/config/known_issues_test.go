package config

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestKnownIssueUnquotedThousandsSeparatorFillsTwoFields(t *testing.T) {
	// Site a has 12,500 kW, and only its row omits the empty cap.
	const content = "name,address,zone,sheddable_kw,proposal_cap_kw\na,::1,z,12,500\nb,[::1]:1,z,1,\nc,[::1]:2,z,1,\n"
	config, _, err := LoadInventory(writeTemporaryFile(t, content), newInventoryOptions())
	testutil.ExpectFailure(t, "N5", "load is read as 12 kW", err == nil && config.Cluster.Policy.SheddableKilowatts[0] == 12, true, false)
}

func TestKnownIssueUnquotedThousandsSeparatorSplitsARate(t *testing.T) {
	// Site a has 155,520 kbit/s and 9000 kW. Every row without a cap omits that field.
	const content = "name,address,zone,rate_kbit_s,sheddable_kw,proposal_cap_kw\na,::1,z,155,520,9000\nb,[::1]:1,z,2000,1,1\nc,[::1]:2,z,2000,1\n"
	config, _, err := LoadInventory(writeTemporaryFile(t, content), newInventoryOptions())
	testutil.ExpectFailure(t, "N5", "load is read as 520 kW", err == nil && config.Cluster.Policy.SheddableKilowatts[0] == 520, true, false)
}
