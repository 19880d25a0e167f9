package shedding

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestCensusCarriesEachInterface(t *testing.T) {
	for protocol := range model.InterfaceUnknown + 1 {
		for _, site := range []model.NodeID{0, 7, 999, model.MaxControllers - 1} {
			requests := ranking{{Site: site, Kilowatts: 500, Last: Forever, Interface: protocol}}
			reader := fieldReader{buffer: appendCensusRequests(nil, requests, 9), slot: 9, clusterSize: model.MaxControllers}
			decoded := reader.readCensusRequests(1)
			testutil.RequireEqual(t, "is decoded", reader.isComplete(), protocol != model.InterfaceUnknown)
			if reader.isComplete() {
				testutil.RequireEqual(t, "requests", decoded, requests)
			}
		}
	}
}
