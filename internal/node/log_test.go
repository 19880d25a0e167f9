package node

import (
	"bytes"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestConflictsAreLoggedAsErrorsAtBoundedRate(t *testing.T) {
	var log bytes.Buffer
	n := &Node{logger: slog.New(slog.NewTextHandler(&log, nil)), log: newLogLimits()}
	n.configuration.Store(&backend.Configuration{Names: []string{"north", "south"}})
	conflict := model.Event{Kind: model.EventConflict, Slot: 12, Peer: 1, Decision: model.Decision{Proposal: model.Proposal{Kilowatts: 4242, Present: true}}}
	n.logEvents(slices.Repeat([]model.Event{conflict}, 10*conflictBurst))
	for _, expected := range []string{`level=ERROR msg="conflicting decision`, "slot=12 peer_id=1 peer=south", "peer_setpoint_kw=4242"} {
		testutil.RequireEqual(t, "entries with "+expected, strings.Count(log.String(), expected), conflictBurst)
	}
}
