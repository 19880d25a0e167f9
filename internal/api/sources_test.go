package api

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/api/tokens"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestAdminTokenIsAWriterOnlyWithoutAProposeToken(t *testing.T) {
	set := tokens.Set{{Name: "grafana"}, {Name: "alice", Role: tokens.RoleAdmin}, {Name: "scada", Role: tokens.RolePropose}}
	for expected, subset := range map[string]tokens.Set{localTokenName: nil, "alice": set[:2], "scada": set} {
		testutil.RequireEqual(t, "writers", (&credentials{tokens: subset}).listWriters(), []string{expected})
	}
}
