package plan

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/plan/bounds"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// Roofline is bounds.Roofline in milliseconds.
type Roofline struct {
	FloorMs      float64 `json:"floor_ms"`
	CollectMs    float64 `json:"collect_ms"`
	CommitMs     float64 `json:"commit_ms"`
	BroadcastMs  float64 `json:"broadcast_ms"`
	SequentialMs float64 `json:"sequential_ms"`
}

func convertToRoundedMilliseconds(duration time.Duration) float64 {
	return timeutil.ConvertToMilliseconds(duration.Round(time.Microsecond))
}

// GetRoofline returns the roofline of a cluster for the protocol's typical datagram.
func GetRoofline(cluster *model.Cluster) Roofline {
	roofline := bounds.GetClusterRoofline(cluster, model.TypicalPayloadBytes)
	return Roofline{
		FloorMs: convertToRoundedMilliseconds(roofline.Floor), CollectMs: convertToRoundedMilliseconds(roofline.Collect),
		CommitMs: convertToRoundedMilliseconds(roofline.Commit), BroadcastMs: convertToRoundedMilliseconds(roofline.Broadcast),
		SequentialMs: convertToRoundedMilliseconds(roofline.Sequential),
	}
}
