package scenario

import (
	"math/rand/v2"
	"sync"
)

// stageWalk is the random walk of PatternStages. It keeps its position, so ascending slots cost one step each.
type stageWalk struct {
	mutex       sync.Mutex
	random      *rand.Rand
	slot, stage int
}

func (w *stageWalk) getKilowatts(source *Scenario, slot int) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	settings := &source.Proposals
	lastStage := settings.StageCount - 1
	if w.random == nil || slot < w.slot {
		w.random, w.slot = source.NewRandom(streamStages), 0
		w.stage = w.random.IntN(settings.StageCount)
	}
	for ; w.slot < slot; w.slot++ {
		switch {
		case w.random.Float64()*settings.MeanHoldSlots >= 1:
		case w.stage == 0 || w.stage < lastStage && w.random.IntN(2) == 0:
			w.stage++
		default:
			w.stage--
		}
	}
	return settings.MinKilowatts + int(int64(settings.MaxKilowatts-settings.MinKilowatts)*int64(w.stage)/int64(lastStage))
}
