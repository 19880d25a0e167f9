package launcher

import (
	"context"
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// findFileIndex returns the index in c.files of the configuration of an epoch. It asks member only once for each epoch.
func (c *localCluster) findFileIndex(ctx context.Context, member *controller, epoch int64) (int, error) {
	if index, isKnown := c.fileIndexesByEpoch.Load(epoch); isKnown {
		return index.(int), nil
	}
	reply, err := member.api.GetConfiguration(ctx, epoch)
	if err != nil {
		return 0, err
	}
	stated, err := config.ParseEdited([]byte(reply.ClusterFile))
	if err != nil {
		return 0, err
	}
	index := slices.IndexFunc(c.files, func(file *config.Config) bool { return file.Cluster.RetentionSlots == stated.Cluster.RetentionSlots })
	if index < 0 {
		return 0, fmt.Errorf("epoch=%d has none of the scenario's cluster files", epoch)
	}
	c.fileIndexesByEpoch.Store(epoch, index)
	return index, nil
}

// listChangeTasks returns a task for each change whose origin is local. It applies the change until that is in force, or has lost against a rival.
func (r *scenarioRun) listChangeTasks() (tasks []func(context.Context)) {
	for index, change := range r.cluster.changes {
		origin, lastProblem := r.cluster.findController(change.Origin), ""
		if origin == nil {
			continue
		}
		tasks = append(tasks, func(ctx context.Context) {
			repeatEachSlot(ctx, rosterOffset, func(slot model.Slot) {
				if !change.IsDue(int(slot-r.firstSlot)) || !origin.canAnswer() {
					return
				}
				if err := r.cluster.applyChange(ctx, origin, index); err != nil && ctx.Err() == nil && err.Error() != lastProblem {
					lastProblem = err.Error()
					r.printMessage("Change %d, requested in slot %d: %v", index, slot-r.firstSlot, err)
				}
			})
		})
	}
	return tasks
}

// applyChange does nothing unless one of the change's base files is in force at origin. Otherwise it waits for the result.
func (c *localCluster) applyChange(ctx context.Context, origin *controller, index int) error {
	status, err := origin.api.GetStatus(ctx)
	if err != nil {
		return err
	}
	baseIndex, err := c.findFileIndex(ctx, origin, status.Epoch)
	if err != nil || !slices.Contains(c.changes[index].BaseIndexes, baseIndex) {
		return err
	}
	edited := *c.files[index+1]
	edited.Epoch = uint32(status.Epoch)
	content, err := config.FormatClusterFile(&edited)
	if err != nil {
		return err
	}
	origin.addRecord(history.Record{Kind: history.KindConfigurationRequested, ClusterDigest: history.ComputeClusterDigest(&edited.Cluster)})
	_, err = origin.api.ApplyConfiguration(ctx, client.ConfigurationRequest{ClusterFile: string(content), Source: fmt.Sprintf("changes[%d]", index)})
	return err
}
