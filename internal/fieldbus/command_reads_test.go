package fieldbus

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

type fakeSendProgress struct{ writtenCount, acknowledgedCount uint64 }

func (p *fakeSendProgress) GetWrittenByteCount() uint64 { return p.writtenCount }

func (p *fakeSendProgress) GetSendProgress() (uint64, bool) {
	return p.acknowledgedCount, p.acknowledgedCount == p.writtenCount
}

func TestOpenCountsAsReadOnceTheMastersHostHasIt(t *testing.T) {
	var socket fakeSendProgress
	var recorded []model.FeederCommandRead
	reads := &commandReads{socket: &socket, recordReads: func(added []model.FeederCommandRead) { recorded = append(recorded, added...) }}
	sent := []model.FeederCommandRead{{Command: model.FeederCommandOpen}, {Command: model.FeederCommandNone}}
	for index := range sent {
		_ = reads.sendReads(sent[index:index+1], func() error {
			socket.writtenCount += 20
			return nil
		})
	}
	testutil.RequireEqual(t, "reads before an acknowledgement", recorded, []model.FeederCommandRead{{Command: model.FeederCommandOpen, IsUnacknowledged: true}})
	recorded = nil
	for _, acknowledgedCount := range []uint64{19, 20, 40} {
		socket.acknowledgedCount = acknowledgedCount
		reads.recordDeliveredReads()
		testutil.RequireEqual(t, "reads are the acknowledged ones", slices.Equal(recorded, sent[:acknowledgedCount/20]), true)
	}
}

func TestCloseCountsAsReadOnceTheMastersHostHasIt(t *testing.T) {
	socket, readCount := fakeSendProgress{writtenCount: 20}, 0
	reads := &commandReads{socket: &socket, recordReads: func(added []model.FeederCommandRead) { readCount += len(added) }}
	_ = reads.sendReads([]model.FeederCommandRead{{Command: model.FeederCommandClose}}, func() error { return nil })
	for expectedCount, acknowledgedCount := range []uint64{19, 20} {
		socket.acknowledgedCount = acknowledgedCount
		reads.recordDeliveredReads()
		testutil.RequireEqual(t, "read count", readCount, expectedCount)
	}
}

func TestIdleMasterCountsAsAGatewayOfAnOpenFeederButDeliversNothing(t *testing.T) {
	controller := backendtest.NewBackend()
	site := controller.SetFeeders(model.FeederTable{{Priority: 1, NominalKilowatts: 8000}}, []string{"Quarry"})
	site.ApplyWindow(0, 1)
	list, _ := site.ListFeeders(t.Context())
	testutil.RequireEqual(t, "command", list.Feeders[0].Command, model.FeederCommandOpen)
	recordReads := func(reads []model.FeederCommandRead) { site.RecordCommandReads(model.Source{}, reads) }
	reads := &commandReads{socket: &fakeSendProgress{}, recordReads: recordReads}
	reads.recordIdleReads(t.Context(), &Station{controller: controller})
	testutil.RequireEqual(t, "reads", site.ListCommandReads(), []model.FeederCommandRead{{Command: model.FeederCommandNone}})
}
