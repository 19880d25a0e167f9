package config

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestSubstitutesAreNoEditOfTheClusterFile(t *testing.T) {
	file := newLoopbackConfig(t, 12).Normalize()
	current := new(*file)
	membership.SetSubstitutions(&current.Cluster, []model.Substitution{{Acceptor: 0, Substitute: 11}})
	testutil.RequireEqual(
		t,
		"changes",
		fmt.Sprint(Diff(file, current)),
		"[substitutes (controller-0): added 11 (controller-11)]",
	)
	testutil.RequireEqual(t, "the first file matches", file.MatchesEpoch(current), true)

	text, err := FormatClusterFile(current)
	testutil.RequireNoError(t, err)
	shown, err := ParseEdited(text)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(
		t,
		"the shown file has the same cluster",
		reflect.DeepEqual(shown.Cluster, current.Cluster),
		true,
	)

	// Each file is applied while the other is in force.
	for edited, inForce := range map[*Config]*Config{file: current, shown: file} {
		next, err := BuildSuccessor(inForce, edited)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "changes", fmt.Sprint(Diff(inForce, next)), "[]")
	}
}
