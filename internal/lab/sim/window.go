package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// The number of shards depends on the scenario alone, so results do not depend on the host.
const (
	minShardSize  = 48
	maxShardCount = 16
	// minParallelLookahead is the shortest window for which a goroutine per shard is faster than one for all.
	minParallelLookahead = time.Millisecond
)

// getLookahead returns a positive lower bound on the time from a send to its
// arrival. Nothing that a shard does affects another shard sooner.
func getLookahead(source *scenario.Scenario, profiles []linkmodel.Profile) time.Duration {
	fastest := linkmodel.Profile{Link: model.Link{RateKbitPerSecond: source.TrunkKbitPerSecond, Delay: model.Never}}
	addProfile := func(profile linkmodel.Profile) {
		fastest.RateKbitPerSecond, fastest.Delay = max(fastest.RateKbitPerSecond, profile.RateKbitPerSecond), min(fastest.Delay, profile.Delay)
	}
	for _, profile := range profiles {
		addProfile(profile)
	}
	for index := range source.Faults {
		changed := fastest
		source.Faults[index].Link.UpdateProfile(&changed)
		addProfile(changed)
	}
	return fastest.Delay + fastest.GetSerializationTime(0)
}

// runUntil runs the shards, one window at a time, until all of them have reached end or one has failed.
func (s *simulation) runUntil(end time.Duration) error {
	for {
		if err := s.finishWindow(); err != nil {
			return err
		}
		start := s.trunks.getNextTime()
		for _, shard := range s.shards {
			start = min(start, shard.queue.getNextTime())
		}
		if start >= end {
			break
		}
		windowEnd := min(start+s.lookahead, end)
		s.advanceTrunks(start, windowEnd)
		s.runWindow(windowEnd)
	}
	for _, shard := range s.shards {
		shard.now = end
	}
	return nil
}

func (s *simulation) runWindow(end time.Duration) {
	// A coordinator chain changes the fault schedule from inside a shard.
	isParallel := s.isParallel && len(s.chains) == 0
	for _, shard := range s.shards {
		switch {
		case shard.queue.getNextTime() >= end:
		case isParallel:
			s.busyShards.Add(1)
			shard.windowEnds <- end
		default:
			shard.runEvents(end)
		}
	}
	s.busyShards.Wait()
}

// startWorkers gives each shard one goroutine for the whole run. A goroutine
// per window would grow a new stack to the engine's depth about 50 times per slot.
func (s *simulation) startWorkers() (stopWorkers func()) {
	for _, shard := range s.shards {
		shard.windowEnds = make(chan time.Duration, 1)
		go func() {
			for end := range shard.windowEnds {
				shard.runEvents(end)
				s.busyShards.Done()
			}
		}()
	}
	return func() {
		for _, shard := range s.shards {
			close(shard.windowEnds)
		}
	}
}

// finishWindow passes on the datagrams and traces of all shards, and returns the first failure.
func (s *simulation) finishWindow() (failure error) {
	var traces []trace
	for _, shard := range s.shards {
		for index := range shard.outbox {
			s.routeArrival(&shard.outbox[index])
		}
		traces = append(traces, shard.traces...)
		shard.outbox, shard.traces = shard.outbox[:0], shard.traces[:0]
		failure = cmp.Or(failure, shard.failure)
	}
	slices.SortStableFunc(traces, func(a, b trace) int { return cmp.Compare(a.at, b.at) })
	for _, buffered := range traces {
		buffered.callHook()
	}
	return failure
}
