package equipment

import (
	"math/rand/v2"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// TableShape bounds a generated feeder table.
type TableShape struct {
	MaxFeedersPerSite          int
	MinKilowatts, MaxKilowatts int
}

// DefaultTableShape gives 1,000 sites about 57 GW that can be shed.
var DefaultTableShape = TableShape{MaxFeedersPerSite: 16, MinKilowatts: 2000, MaxKilowatts: 12_000}

// exemptPercent of the generated feeders are exempt.
const exemptPercent = 5

// GenerateTable gives each of the ascending sites at least one feeder. The priorities 1, 2 and 3 have
// the weights 3, 4 and 3. The first feeder is never exempt, so that the table is valid.
func GenerateTable(random *rand.Rand, sites []model.NodeID, shape TableShape) (table model.FeederTable) {
	for _, site := range sites {
		for point := range uint8(1 + random.IntN(shape.MaxFeedersPerSite)) {
			kilowatts := shape.MinKilowatts + random.IntN(shape.MaxKilowatts-shape.MinKilowatts+1)
			feeder := model.Feeder{Site: site, Point: point, NominalKilowatts: uint32(kilowatts)}
			if len(table) == 0 || !drawFlag(random, exemptPercent) {
				feeder.Priority = uint8(1 + (random.IntN(10)+1)/4)
			}
			table = append(table, feeder)
		}
	}
	return table
}

func drawFlag(random *rand.Rand, percent float64) bool { return 100*random.Float64() < percent }
