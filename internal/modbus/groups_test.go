package modbus

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestGroupRegisters(t *testing.T) {
	const raisePocket = "10 0fa4 0002 04 00001f40"
	server, controller := startServer(t)
	connection := dialServer(t, server)
	assertResponse(t, connection, "04 0fa3 0003", "84 02")
	assertResponse(t, connection, raisePocket, "90 02")

	controller.SetGroups(map[model.GroupID]uint32{backendtest.NorthID: 20_000})
	assertResponse(t, connection, "04 0fa3 000c", "04 18 00004e20 0001 00000000 0001 00000000 0001 00000000 0000")
	assertResponse(t, connection, "03 0fa2 0004", "03 08 00004e20 00000000")
	assertResponse(t, connection, "04 000c 0002", "04 04 00003a98")
	for request, response := range map[string]string{
		"10 0fa4 0002 04 00001f41": "90 03", "10 0fa2 0002 04 00000001": "90 01", "10 0fa8 0002 04 00000001": "90 02",
		"10 0fa5 0002 04 00000001": "90 02", "10 0fa4 0004 08 00000001 00000001": "90 02", "06 0fa5 0001": "86 02",
		// The ID of this address is 2 modulo 256.
		"10 11a4 0002 04 00000001": "90 02",
	} {
		assertResponse(t, connection, request, response)
	}
	assertResponse(t, connection, raisePocket, "10 0fa4 0002")
	testutil.RequireEqual(t, "commands", controller.ListCommands(), []model.Command{{
		Kind: model.CommandGroupRaise, Source: model.Source{Interface: model.InterfaceModbus, Name: "127.0.0.1"},
		Group: model.GroupRequest{Groups: model.NewGroupSet(backendtest.PocketID), Amount: model.Amount{Value: 8000}},
	}})
	for cause, response := range map[error]string{
		model.ErrRefused: "90 03", model.ErrCommandSuperseded: "90 06", model.ErrUndeliverable: "90 06", backend.ErrOutcomeUnknown: "90 0b",
	} {
		controller.UpdateState(func(state *backendtest.State) { state.RequestError = cause })
		assertResponse(t, connection, raisePocket, response)
	}

	controller.UpdateConfiguration(func(configuration *backend.Configuration) { configuration.Cluster.Policy.IsShadow = true })
	controller.UpdateState(func(state *backendtest.State) { state.Status.Output.Armed = false })
	assertResponse(t, connection, "04 0fa3 0003", "04 06 00000000 0000")
}
