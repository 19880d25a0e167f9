package sim

import (
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// chainLifetimeSlots is longer than the rounds of one slot can last.
const chainLifetimeSlots = 64

// applyChains kills a coordinator whose turn is in an armed chain, after a prefix
// of at most a quarter of its datagrams has left. It reports whether it did.
func (s *shard) applyChains(host *controller) bool {
	for _, turn := range s.output.Turns {
		for index := range s.chains {
			chain := &s.chains[index]
			if turn.Slot == s.firstSlot+model.Slot(chain.Slot) && turn.Ordinal < chain.Fault.Count && s.schedule.AddChainTarget(chain.ID, host.id) {
				s.sendDatagrams(host, s.output.Datagrams[:s.random.IntN(len(s.output.Datagrams)/4+1)], new(model.Never))
				s.recordFaultStart(host, chain)
				s.killProcess(host, scenario.ActionKill)
				return true
			}
		}
	}
	return false
}
