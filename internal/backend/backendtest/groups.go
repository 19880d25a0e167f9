package backendtest

import (
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// The IDs of the groups of SetGroups.
const (
	NorthID model.GroupID = iota + 1
	PocketID
	SouthID
)

// SetGroups gives the controllers 0 to 3 loads of 10, 30, 20 and 40 MW. It declares North with 0 and 1, North/Pocket
// with 1, which may raise it to 8 MW, and South with 2 and 3. Each of levels becomes an order, and is applied.
func (b *Backend) SetGroups(levels map[model.GroupID]uint32) {
	b.UpdateConfiguration(func(configuration *backend.Configuration) {
		configuration.Cluster.Policy = model.Policy{
			SheddableKilowatts: []uint32{10_000, 30_000, 20_000, 40_000},
			Groups: []model.Group{
				{ID: NorthID, Name: "North", Sites: []model.NodeID{0, 1}},
				{ID: PocketID, Name: "North/Pocket", Sites: []model.NodeID{1}, RaiseSites: []model.NodeID{1},
					MaxRaiseKilowatts: 8000},
				{ID: SouthID, Name: "South", Sites: []model.NodeID{2, 3}},
			},
		}
	})
	output := model.Actuation{Slot: CurrentSlot - 1, KnownDepth: 1, Armed: true, Valid: true}
	for id, kilowatts := range levels {
		output.Levels = output.Levels.ReplaceLevel(id, kilowatts)
	}
	b.UpdateState(func(state *State) {
		state.Status.GroupOrders = nil
		for id, kilowatts := range output.Levels.ListLevels() {
			order := model.GroupOrder{Group: id, Amount: model.Amount{Value: kilowatts}}
			state.Status.GroupOrders = append(state.Status.GroupOrders, order)
		}
	})
	b.SetOutput(output)
}
