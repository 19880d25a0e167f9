package overlay

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Timing assumes datagrams of model.TypicalPayloadBytes. While many sites write, the output
// state makes each proposal, vote and decision several times as long.

// hopSerializations counts the egress and the ingress of a proposal, of a vote to a partner, and of a report.
const hopSerializations = 6

// GetAnnounceDelay returns how much later than Announce a head decides if each proposal and vote has extraBytes more.
func (t *Timing) GetAnnounceDelay(extraBytes int) time.Duration {
	return t.Core.getExtraTime(t.ProposeFanOut+hopSerializations, extraBytes)
}

// GetRoundDelay returns how much longer a later round takes if the reports of acceptorCount acceptors have extraBytes more.
func (t *Timing) GetRoundDelay(acceptorCount, extraBytes int) time.Duration {
	return t.Core.getExtraTime(acceptorCount+hopSerializations, extraBytes)
}

// getExtraTime returns how much longer datagramCount datagrams occupy the link if each has extraBytes more.
func (p Path) getExtraTime(datagramCount, extraBytes int) time.Duration {
	return p.GetSerializationTime(datagramCount*extraBytes) - p.GetSerializationTime(0)
}

// getLongSpreadDelay returns how much later a broadcast ends while the standing requests keep changing.
func (b *builder) getLongSpreadDelay() time.Duration {
	return b.Timing.GetSpreadDelay(b.getLongPayloadBytes() - model.TypicalPayloadBytes)
}
