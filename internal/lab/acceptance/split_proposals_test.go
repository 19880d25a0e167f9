package acceptance_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// After the faults, one site has no roster, and the two others hold different certificates.
func TestCoordinatorsWithThreeDifferentValuesConverge(t *testing.T) {
	t.Parallel()
	const seedCount = 8
	source, err := scenario.Load("testdata/restart-while-the-others-pause.yaml")
	testutil.RequireNoError(t, err)
	runWithSeeds(t, source, seedCount)
}
