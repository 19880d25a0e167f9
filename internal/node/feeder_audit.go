package node

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// findFeederName returns "" unless the site has a feeder at point.
func (n *Node) findFeederName(point uint8) string {
	configuration := n.GetConfiguration()
	table := configuration.Cluster.Policy.Feeders
	for index, end := table.FindSite(n.options.ID); index < end; index++ {
		if table[index].Point == point {
			return configuration.Content.FeederNames[index]
		}
	}
	return ""
}

// auditFeederEvent is an observer of the events. It passes the commands and the table to the audit log.
func (n *Node) auditFeederEvent(event *model.Event) {
	at := event.At + n.eventTimeCorrection
	if event.Kind == model.EventLive {
		n.auditLog.CorrectFeederTimes(at)
	}
	switch event.Kind {
	case model.EventFeederCommand:
		if name := n.findFeederName(event.Feeder.Point); name != "" {
			n.auditLog.RecordFeederCommand(at, name, event.Feeder)
		}
	case model.EventConfigurationChanged, model.EventLive:
		configuration := n.GetConfiguration()
		start, end := configuration.Cluster.Policy.Feeders.FindSite(n.options.ID)
		n.auditLog.RetainFeeders(at, configuration.Content.FeederNames[start:end], n.findSuccessorName)
	default:
	}
}

// auditFeederStart precedes every other entry of a feeder in this process.
func (n *Node) auditFeederStart(isCopied bool) {
	if now := n.readClock().Wall; isCopied {
		n.auditLog.OutdateFeeders(min(n.store.GetJournalEnd(), now))
	} else {
		n.auditLog.EndFeederCommands(now)
	}
}

// findSuccessorName returns the name of the feeder at the last point of formerName, or "".
func (n *Node) findSuccessorName(formerName string) string {
	for _, epoch := range slices.Backward(n.GetConfiguration().Epochs) {
		for _, feeder := range epoch.ListFeeders(n.options.ID, nil) {
			if feeder.Name == formerName {
				return n.findFeederName(feeder.Point)
			}
		}
	}
	return ""
}
