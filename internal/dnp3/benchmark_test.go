package dnp3

import (
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/fieldbus/fieldbustest"
	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func BenchmarkIntegrityPoll(b *testing.B) {
	for _, feederCount := range []int{1, model.MaxFeedersPerSite} {
		b.Run(fmt.Sprint("feederCount=", feederCount), func(b *testing.B) {
			controller, table := fieldbustest.NewBackend(), make(model.FeederTable, feederCount)
			for index := range table {
				table[index] = model.Feeder{Point: uint8(index), Priority: 1, NominalKilowatts: 1000}
			}
			controller.SetFeeders(table, make([]string, feederCount))
			s, err := openServer(newTestOptions(), controller)
			testutil.RequireNoError(b, err)
			defer s.station.Close()
			current := s.newSession(&inbound.Conn{}, func([]byte) error { return nil })
			request := linkInput{fragment: fieldbustest.DecodeHex("c0" + readEvents + "3c0106")}
			for b.Loop() {
				current.handleInput(b.Context(), request)
				for current.solicited != nil {
					current.handleConfirmation(b.Context(), current.solicited.sequence)
				}
			}
		})
	}
}
