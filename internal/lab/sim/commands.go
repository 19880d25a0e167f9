package sim

import (
	"github.com/mistral-grid/gridpact/internal/lab/groupaudit"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// operatorClients holds the commands of one process whose clients wait for a reply.
type operatorClients struct {
	// queued holds the commands that wait in the socket of a paused process.
	queued []model.Command
	// submitted holds the KindCommandRequested records by the engine's command ID.
	submitted map[uint64]history.Record
	// groupCommands holds the commands for groups in the same way. The history does not record them.
	groupCommands map[uint64]*groupaudit.Command
}

// sendCommand stamps the command with the controller's slot, as a client does. It does not repeat one that the controller refuses.
func (s *shard) sendCommand(host *controller, command model.Command) {
	if running := host.process; running != nil {
		command.Source, command.Slot = labSource, running.engine.GetStatus(host.clock.getInstant(s.now)).Slot
		running.operators.queued = append(running.operators.queued, command)
		s.submitQueuedCommands(host)
	}
}

func (s *shard) submitQueuedCommands(host *controller) {
	for host.canAnswer() && len(host.process.operators.queued) > 0 {
		operators := &host.process.operators
		command := operators.queued[0]
		operators.queued = operators.queued[1:]
		if commandID, err := host.process.engine.SubmitCommand(host.clock.getInstant(s.now), command, &s.output); err == nil {
			if operators.submitted == nil {
				operators.submitted = map[uint64]history.Record{}
			}
			if command.Kind == model.CommandResume {
				s.resumedSlot = model.GetSlot(s.now)
			}
			s.recordRequest(host, history.NewCommandRecord(&command))
			operators.submitted[commandID] = s.records[len(s.records)-1]
		}
		s.applyOutput(host)
	}
}

// replyToOperator takes every engine event.
func (s *shard) replyToOperator(host *controller, published *model.Event) {
	isResult := published.Kind == model.EventCommandDone || published.Kind == model.EventCommandFailed
	if isResult && !replyToGroupOperator(host, published) && !s.replyToChangeOperator(host, published) && published.CommandError == nil {
		request := host.process.operators.submitted[published.CommandID]
		delete(host.process.operators.submitted, published.CommandID)
		s.addRecord(history.NewCommandSuccessRecord(&request, published.Slot))
	}
}
