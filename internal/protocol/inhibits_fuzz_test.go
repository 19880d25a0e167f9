package protocol_test

import (
	"reflect"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/register"
)

var registerMessagePrototypes = []any{
	wire.InhibitRequest{}, wire.InhibitAnswer{}, wire.RegisterWrites{}, wire.RegisterUpdate{}, wire.RegisterAck{},
	wire.RegisterDraft{}, wire.RegisterFetch{}, wire.RegisterChunk{},
}

// injectRegisterMessage mostly gives an update the base and the table that its receiver requires.
func (s *script) injectRegisterMessage(receiver model.NodeID, base register.Reference) {
	message := reflect.New(reflect.TypeOf(readChoice(s, registerMessagePrototypes...)))
	s.fillValue(message.Elem())
	if update, isUpdate := message.Interface().(*wire.RegisterUpdate); isUpdate && s.readInt(4) > 0 {
		update.Update.Base, update.Update.TableDigest = base, register.NewTable(buildFeederTable()).Digest
	}
	sender := s.newEndpoint(s.readNodeID())
	s.deliverDatagram(receiver, sender.Seal(receiver, launchTime+s.elapsed, message.Interface().(wire.Message)))
}

// This is FuzzEngineSurvivesAuthenticMessages for a cluster with feeders, whose sites write to the register.
func FuzzRegisterSurvivesAuthenticMessages(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(drawInput(seed, 4000))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		s := script{startClusterWithPolicy(t, feederSiteCount, model.Policy{Feeders: buildFeederTable()}), input}
		base := register.Reference{Kind: register.KindInitial}
		s.loseMessages(func(_, _ model.NodeID, message wire.Message) bool {
			if draft, isDraft := message.(*wire.RegisterDraft); isDraft {
				base = draft.Draft.Next
			}
			return false
		})
		for len(s.input) > 0 {
			id := model.NodeID(s.readInt(feederSiteCount))
			switch s.readInt(8) {
			case 0:
				change := model.InhibitChange{Point: uint8(s.readInt(feedersPerSite)), IsOn: s.readInt(2) == 0}
				// A site that has not read the register refuses the end of an inhibit.
				_, _ = s.members[id].engine.SetInhibit(s.getInstant(id), change, &s.output)
				s.applyOutput(id)
			case 1:
				s.runFor(model.SlotDuration / 2)
			default:
				s.injectRegisterMessage(id, base)
			}
		}
		s.runFor(time.Second)
	})
}
