package main

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/client"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Print a controller's state and output, and why it is fenced", Args: cobra.NoArgs}
	return configureClientCommand(command, func(controller *client.Client, printsJSON bool) error {
		status, err := controller.GetStatus(command.Context())
		if err != nil {
			return err
		}
		return printReply(command, printsJSON, status, formatStatus(status))
	})
}

func formatStatus(status client.Status) string {
	var lines []string
	addLine := func(label, format string, arguments ...any) {
		lines = append(lines, fmt.Sprintf("%-11s %s", label, escapeForTerminal(fmt.Sprintf(format, arguments...))))
	}
	addLine("Controller", "%s", formatControllerLabel(status.ID, status.Name))
	if status.Live {
		addLine("State", "live")
	} else {
		addLine("State", "fenced: %s", status.Reason)
	}
	if status.VotingProblem != "" {
		addLine("Not voting", "%s", status.VotingProblem)
	}
	addLine("Output", "%s", formatOutput(status))
	addLine("Slot", "%d; roles: %s", status.Slot, cmp.Or(strings.Join(status.Roles, ", "), "none"))
	if status.NewestDecidedSlot == 0 {
		addLine("Decided", "no slot yet")
	} else {
		addLine("Decided", "slot %d", status.NewestDecidedSlot)
	}
	if status.ClockVerified {
		addLine("Clock", "verified; offset %+.1f ms", status.ClockOffsetMilliseconds)
	} else {
		addLine("Clock", "not verified")
	}
	counters := status.Counters
	addLine("Datagrams", "%d sent, %d received, %d throttled; dropped: %d malformed, %d forged, %d replayed", counters.SentDatagrams,
		counters.ReceivedDatagrams, counters.ThrottledDatagrams, counters.MalformedDatagrams, counters.ForgedDatagrams, counters.ReplayedDatagrams)
	if len(status.Unlisted) > 0 {
		addLine("Unlisted", "%s (absent or fenced)", formatIDList(status.Unlisted))
	}
	if len(status.Weak) > 0 {
		addLine("Weak", "%s (slow or recently absent, so given no heavy role)", formatIDList(status.Weak))
	}
	for _, problem := range status.PeerProblems {
		addLine("Peer", "%s: %s", formatControllerLabel(problem.ID, problem.Name), problem.Reason)
	}
	return strings.Join(lines, "\n")
}

func formatOutput(status client.Status) string {
	output := status.Output
	if output.SetpointKilowatts == nil {
		return "none: no setpoint has been applied"
	}
	text := fmt.Sprintf("%d kW from slot %d at depth %d", *output.SetpointKilowatts, output.Slot, output.KnownDepth)
	switch {
	case output.Valid:
		return text + ", valid until " + formatOptionalTime(output.ValidUntil)
	case status.Live:
		return text + ", held and invalid: the last slot was refused, or is not yet known to depth 1"
	default:
		return text + ", held and invalid: the controller is fenced"
	}
}
