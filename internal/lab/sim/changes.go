package sim

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/replacement"
)

// changeOperator applies one change until it is in force, or has lost against a rival.
type changeOperator struct {
	scenario.PlannedChange
	// waitingAt is the process that owes the result of the request commandID, or nil.
	waitingAt *process
	commandID uint64
	lastError error
}

// getFileTopology returns that of a controller's cluster file: the first that has it. Nobody updates the file after a change.
func (s *shard) getFileTopology(id model.NodeID) *overlay.Topology {
	if s.cluster.IsMember(id) {
		return s.topology
	}
	return s.newTopology(s.files[slices.IndexFunc(s.files, func(file model.Cluster) bool { return file.IsMember(id) })])
}

// findFileIndex returns the index of the cluster file that is in force at a running controller, or -1.
func (s *simulation) findFileIndex(host *controller) int {
	current := host.process.engine.GetConfiguration()
	return slices.IndexFunc(s.files, func(file model.Cluster) bool {
		return current.IsCommitted && file.RetentionSlots == current.Cluster.RetentionSlots
	})
}

// applyChanges runs once in each slot, between windows.
func (s *simulation) applyChanges(slotIndex int) {
	for id := range s.controllers {
		if host := &s.controllers[id]; host.canAnswer() && host.process.replacementRequest != nil {
			host.shard.submitReplacement(host)
		}
	}
	for index := range s.operators {
		operator := &s.operators[index]
		origin := &s.controllers[operator.Origin]
		if origin.canAnswer() && operator.waitingAt != origin.process && operator.IsDue(slotIndex) && slices.Contains(operator.BaseIndexes, s.findFileIndex(origin)) {
			origin.shard.submitChange(origin, operator, &s.files[index+1])
		}
	}
}

// submitReplacement does what a node does in the background. The engine asks again after a refusal.
func (s *shard) submitReplacement(origin *controller) {
	change := replacement.BuildChange(origin.process.replacementRequest)
	origin.process.replacementRequest = nil
	if change != nil {
		_, _ = origin.process.engine.SubmitConfiguration(origin.clock.getInstant(s.now), change, &s.output)
		s.applyOutput(origin)
	}
}

func (s *shard) submitChange(origin *controller, operator *changeOperator, file *model.Cluster) {
	engine := origin.process.engine
	change := &model.ConfigurationChange{BaseEpoch: engine.GetConfiguration().Epoch, ConfigurationContent: engine.GetConfiguration().ConfigurationContent}
	change.Cluster, change.Attachment, change.Author, change.EditedEpoch = *file, s.options.ChangeAttachment, "", 0
	change.DropsInhibits = s.needsDropOfInhibits(file.Policy.Feeders)
	if change.DropsInhibits {
		s.inhibitOperator.droppingTables = append(s.inhibitOperator.droppingTables, file.Policy.Feeders)
	}
	if operator.commandID, operator.lastError = engine.SubmitConfiguration(origin.clock.getInstant(s.now), change, &s.output); operator.lastError == nil {
		operator.waitingAt = origin.process
	}
	s.recordRequest(origin, history.Record{Kind: history.KindConfigurationRequested, ClusterDigest: history.ComputeClusterDigest(file)})
	s.applyOutput(origin)
}

// replyToChangeOperator takes the result of any command, and reports whether that was a change.
func (s *shard) replyToChangeOperator(host *controller, result *model.Event) bool {
	for index := range s.operators {
		if operator := &s.operators[index]; operator.Origin == host.id && operator.waitingAt == host.process && operator.commandID == result.CommandID {
			operator.waitingAt, operator.lastError = nil, result.CommandError
			return true
		}
	}
	return false
}

func (s *simulation) getFinalCluster() *model.Cluster {
	return &s.files[s.scenario.GetFinalFileIndex()]
}

// isReplacementInProgress reports whether the change in progress can be an automatic one, which begins at any time.
func isReplacementInProgress(status *model.ConfigurationStatus) bool {
	if status.Stage == model.StageStarting {
		return status.Current.IsReplacement()
	}
	return status.IsReplacing || status.Stage == model.StagePreparing && status.Pending == nil
}

// auditChanges requires that the last change is in force at every member, and that every removed controller that runs says so.
func (s *simulation) auditChanges() {
	for id := 0; id < len(s.controllers) && len(s.operators) > 0; id++ {
		host := &s.controllers[id]
		if host.process == nil {
			continue
		}
		status, fileIndex := s.getStatus(id), s.findFileIndex(host)
		nextIndex := slices.IndexFunc(s.operators, func(operator changeOperator) bool { return slices.Contains(operator.BaseIndexes, fileIndex) })
		switch isRemoved := !s.getFinalCluster().IsMember(host.id); {
		case isRemoved && status.Configuration.IsRemoved:
		case nextIndex >= 0:
			s.mainShard.failRun("no recovery: change %d is not in force; controller=%d has epoch=%d stage=%s reason=%q, and the last result at origin=%d is: %v",
				nextIndex, id, status.Epoch, status.Configuration.Stage.GetName(), status.Reason, s.operators[nextIndex].Origin, s.operators[nextIndex].lastError)
		case isRemoved || fileIndex < 0 ||
			status.Configuration.Stage != model.StageStable && !isReplacementInProgress(&status.Configuration):
			s.mainShard.failRun("no recovery: controller=%d has not completed the last change; it has epoch=%d stage=%s reason=%q", id, status.Epoch, status.Configuration.Stage.GetName(), status.Reason)
		}
	}
}
