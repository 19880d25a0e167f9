package certification_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/certification"
)

func TestLateDecisionCountsTowardHalfOfTheWaitAfterAMassFailure(t *testing.T) {
	const ms = time.Millisecond
	cluster := model.NewCluster(200, 6, 5)
	cluster.MaxExcluded = 99
	topology := overlay.NewTopology(cluster)
	layout := componenttest.GetLayout(topology)
	for lateness, expectedWait := range map[time.Duration]time.Duration{0: 250 * ms, 100 * ms: 250 * ms, 200 * ms: 325 * ms} {
		f := componenttest.New(topology, componenttest.GetRoles(topology, slot+1).GetCertifiers()[0])
		issuer := certification.NewIssuer(f.Context, f.Schedule)
		f.Decide(slot-1, 100)
		f.SetTime(slot.GetStart() + layout.Timing.Announce + layout.GetPosition(f.ID).Arrival + lateness)
		issuer.StartRound(f.Decide(slot, 200), false)
		// Three in ten members are silent.
		for group, head := range layout.Heads {
			ack := &wire.Ack{Anchor: slot, ForGroup: true, Group: group}
			for offset := range (layout.Positions[head].End - head) * 3 / 10 {
				ack.Missing = append(ack.Missing, uint16(1+offset))
			}
			issuer.HandleAck(f.Schedule.GetHead(slot, group), ack)
		}
		issueAt := slot.GetStart() + layout.Timing.ActionDeadline + expectedWait
		for _, end := range []time.Duration{issueAt - 1, issueAt} {
			f.RunUntil(end, issuer)
			if isIssued := len(componenttest.TakeSent[*wire.ActionCertificate](f).To) > 0; isIssued != (end == issueAt) {
				t.Errorf("lateness=%v: isIssued=%t at %v, expected the certificate %v after the deadline", lateness, isIssued, end-issueAt, expectedWait)
			}
		}
	}
}
