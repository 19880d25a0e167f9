package auditlog

import (
	"log/slog"
	"strings"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/securitylog"
)

// logCommand repeats the entry of a command in the process log, from which syslog can forward it.
func logCommand(logger *slog.Logger, entry client.AuditEntry) {
	kind := securitylog.Command
	attributes := []any{"action", entry.Action, "outcome", entry.Outcome, "user", entry.Source, "interface", entry.Interface}
	if entry.Action == client.AuditConfigure {
		kind, attributes = securitylog.Configuration, append(attributes, "epoch", entry.Epoch)
	}
	if entry.SetpointKilowatts != nil {
		attributes = append(attributes, "setpoint_kw", *entry.SetpointKilowatts)
	}
	if entry.Amount != nil {
		attributes = append(attributes, "groups", strings.Join(entry.Groups, ","), "amount", entry.Amount.String())
	}
	if entry.From != nil {
		attributes = append(attributes, "from", *entry.From)
	}
	if entry.Controller != nil {
		attributes = append(attributes, "target_id", entry.Controller.ID, "target", entry.Controller.Name)
	}
	if entry.Feeder != "" {
		attributes = append(attributes, "feeder", entry.Feeder)
	}
	if entry.Slot != 0 {
		attributes = append(attributes, "slot", entry.Slot)
	}
	if entry.Error != "" {
		attributes = append(attributes, "error", entry.Error)
	}
	securitylog.NewLogger(logger, kind).Info("operator command", attributes...)
}
