package main

import (
	"context"
	"slices"
	"sync"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/record"
)

// epochSampleSize is the number of running controllers among which record looks for the newest epoch.
const epochSampleSize = 16

// findNewestController returns the one with the highest epoch among an even sample of sources, or nil if none answers.
func findNewestController(ctx context.Context, sources []*recordSource) (newest *client.Client, epoch int64) {
	var mutex sync.Mutex
	var requests sync.WaitGroup
	controllers := slices.DeleteFunc(slices.Clone(sources), func(source *recordSource) bool { return source.controller == nil })
	for group := range slices.Chunk(controllers, len(controllers)/epochSampleSize+1) {
		requests.Go(func() {
			status, err := group[0].controller.GetStatus(ctx)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil && (status.Epoch > epoch || status.Epoch == epoch && status.Live) {
				newest, epoch = group[0].controller, status.Epoch
			}
		})
	}
	requests.Wait()
	return newest, epoch
}

// fetchEpochs returns the controller's epochs that have slots from first to last, and its newest one.
func fetchEpochs(ctx context.Context, controller *client.Client, first, last int64) (epochs []record.EpochStart, err error) {
	listed, err := controller.ListEpochs(ctx, 0)
	for index, epoch := range listed {
		if index < len(listed)-1 && (listed[index+1].StartSlot < first || epoch.StartSlot > last) {
			continue
		}
		shown, err := controller.GetConfiguration(ctx, epoch.Number)
		if err != nil {
			return nil, err
		}
		content, err := config.ParseEdited([]byte(shown.ClusterFile))
		if err != nil {
			return nil, err
		}
		epochs = append(epochs, record.EpochStart{Slot: epoch.StartSlot, Config: content})
	}
	return epochs, err
}

// readEpochs returns the ascending configurations that the most current source holds for the slots from first to last, and its newest one.
// It returns none for sources of a release without epochs.
func (s *recordSources) readEpochs(ctx context.Context, first, last int64) (epochs []record.EpochStart, err error) {
	var storedEpoch int64
	for _, source := range s.sources {
		if source.directory == nil {
			continue
		}
		if stored := source.directory.ListEpochStarts(); len(stored) > 0 && int64(stored[len(stored)-1].Epoch) > storedEpoch {
			epochs, storedEpoch = stored, int64(stored[len(stored)-1].Epoch)
		}
	}
	if controller, epoch := findNewestController(ctx, s.sources); epoch > storedEpoch {
		// Epoch 1 is a cluster file, which the caller can use instead.
		if epochs, err = fetchEpochs(ctx, controller, first, last); err != nil && epoch > 1 {
			return nil, err
		}
	}
	return epochs, nil
}
