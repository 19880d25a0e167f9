package node

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxReporterCount bounds the memory of feederGateways.
const maxReporterCount = 1024

// feederGateways tells a site's gateways from its displays. A gateway reads commands and reports readings.
// Until a client has done both, any reader can be the equipment: that need not report, or another client reports for it.
type feederGateways struct {
	reporters  map[model.Source]bool
	hasGateway bool
}

func (g *feederGateways) recordReporter(client model.Source) {
	if g.reporters == nil || len(g.reporters) >= maxReporterCount {
		*g = feederGateways{reporters: map[model.Source]bool{}}
	}
	g.reporters[client] = true
}

// filterReads replaces each command to close that a display has read by none, so that it counts as no delivery.
// A command to open always counts: its reader can be a second device that only operates breakers, and a withdrawal
// would then shed nothing. The zero client is a publisher, whose subscribers are equipment.
func (g *feederGateways) filterReads(client model.Source, reads []model.FeederCommandRead) []model.FeederCommandRead {
	g.hasGateway = g.hasGateway || g.reporters[client]
	if !g.hasGateway || g.reporters[client] || client == (model.Source{}) {
		return reads
	}
	reads = slices.Clone(reads)
	for index := range reads {
		if reads[index].Command == model.FeederCommandClose {
			reads[index].Command = model.FeederCommandNone
		}
	}
	return reads
}
