package launcher

import (
	"context"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// epochFollower is the recordSink of the demo. A user can apply any cluster file
// there, so it reads each new epoch from a controller before it passes on that epoch's records.
type epochFollower struct {
	*demoBackend
	// epoch is the newest one that the recorder has.
	epoch uint32
	// pending holds the records that wait for the next epoch.
	pending []history.Record
}

// Add implements recordSink.
func (f *epochFollower) Add(records ...history.Record) {
	f.pending = append(f.pending, records...)
	for index := range f.pending {
		for record := &f.pending[index]; namesClusterFile(record) && record.Epoch > f.epoch; {
			if !f.addNextEpoch(f.cluster.controllers[record.Controller]) {
				return
			}
		}
	}
	for index := range f.pending {
		record := &f.pending[index]
		if namesClusterFile(record) {
			// The epoch's file has its substitutes.
			record.ClusterDigest, record.Excluded = getEpochDigest(record.ClusterDigest, record.Epoch), nil
		}
		// The recorder knows no added controller.
		localCount, _ := slices.BinarySearch(record.Excluded, model.NodeID(len(f.cluster.controllers)))
		record.Excluded = record.Excluded[:localCount]
	}
	if len(f.pending) > len(records) {
		sortRecordsByTime(f.pending)
	}
	f.recorder.Add(f.pending...)
	f.pending = f.pending[:0]
}

// Advance implements recordSink.
func (f *epochFollower) Advance(now time.Duration) {
	if len(f.pending) == 0 {
		f.recorder.Advance(now)
	}
}

func namesClusterFile(record *history.Record) bool {
	return record.Kind == history.KindConfigurationCommitted || record.Kind == history.KindConfigurationChanged
}

// getEpochDigest distinguishes epochs with equal parameters, as after a rename.
func getEpochDigest(clusterDigest, epoch uint32) uint32 { return clusterDigest + epoch - 1 }

// addNextEpoch asks reporter, and then other controllers. It returns false if none has the epoch in force yet.
func (f *epochFollower) addNextEpoch(reporter *controller) bool {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	for _, source := range append([]*controller{reporter}, f.observer.drawReferenceCandidates()...) {
		if !source.canAnswer() {
			continue
		}
		reply, err := source.api.GetConfiguration(ctx, int64(f.epoch+1))
		if err != nil {
			continue
		}
		if file, err := config.ParseEdited([]byte(reply.ClusterFile)); err == nil {
			f.clusterFile.Store(file)
			f.adoptClusterFile(&file.Cluster, reporter.id)
			return true
		}
	}
	return false
}

func (f *epochFollower) adoptClusterFile(file *model.Cluster, reporterID model.NodeID) {
	f.epoch++
	request := history.Record{Kind: history.KindConfigurationRequested, Controller: reporterID, At: model.Never, ClusterDigest: getEpochDigest(history.ComputeClusterDigest(file), f.epoch)}
	for index := range f.pending {
		request.At = min(request.At, f.pending[index].At-history.Resolution)
	}
	f.recorder.AddClusterFile(*file, request.ClusterDigest)
	f.recorder.Add(request)
	for _, member := range f.cluster.controllers {
		member.records.mutex.Lock()
		member.records.observed.cluster = file
		member.records.mutex.Unlock()
	}
}
