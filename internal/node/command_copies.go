package node

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// copyAppliedCommand is an observer of the events. It logs the decided commands of other controllers.
func (n *Node) copyAppliedCommand(event *model.Event) {
	if event.Kind == model.EventCommandApplied && event.Command.Origin != n.options.ID {
		n.auditLog.RecordCopy(event.At+n.eventTimeCorrection, *event.Command, n.GetConfiguration().GetName)
	}
}
