package main

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/dashboard"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Print a controller's state, its output, and the reasons for both", Args: cobra.NoArgs}
	return configureClientCommand(command, func(controller *client.Client, printsJSON bool) error {
		status, err := controller.GetStatus(command.Context())
		if err != nil {
			return err
		}
		return printReply(command, printsJSON, status, formatStatus(status))
	})
}

// statusText collects the labelled lines of the status.
type statusText struct{ lines []string }

func (t *statusText) addLine(label, format string, arguments ...any) {
	t.lines = append(t.lines, fmt.Sprintf("%-11s %s", label, escapeForTerminal(fmt.Sprintf(format, arguments...))))
}

func formatStatus(status client.Status) string {
	var text statusText
	text.addState(status)
	text.addOutput(status)
	text.addBalance(&status.Balance)
	text.addShedding(status)
	text.addProgress(status)
	text.addLink(status.Link)
	text.addUsage(status.Usage)
	text.addCommittee(status.Committee)
	text.addPeers(status)
	return strings.Join(text.lines, "\n")
}

func (t *statusText) addState(status client.Status) {
	t.addLine("Controller", "%s", formatControllerLabel(status.ID, status.Name))
	switch {
	case !status.Live:
		t.addLine("State", "fenced: %s", status.Reason)
	case !status.Armed:
		t.addLine("State", "live, but not armed, so no new setpoint can be applied: %s", status.Reason)
	default:
		t.addLine("State", "live and armed")
	}
	t.addConfiguration(status.Configuration)
	if version := status.Version; version.MaxProtocolVersion > 0 {
		t.addLine("Version", "%s, with protocol versions up to %d; %d is in force", version.Build, version.MaxProtocolVersion, version.ProtocolVersion)
	}
	if status.VotingProblem != "" {
		t.addLine("Not voting", "%s", status.VotingProblem)
	}
	if status.PendingReason != "" {
		t.addLine("History", "%s", status.PendingReason)
	}
	if count := status.Counters.ConflictingDecisions; count > 0 {
		t.addLine("CONFLICT", "%d decisions of peers contradict this controller's; see its log", count)
	}
	for _, problem := range status.Host.Problems {
		t.addLine("Host", "%s", problem.Reason)
	}
}

func (t *statusText) addConfiguration(state client.ConfigurationStatus) {
	switch {
	case state.IsFetching:
		t.addLine("Change", "fetching the configuration")
	case !state.IsRemoved && state.Stage != "" && state.Stage != model.StageStable.GetName():
		t.addLine("Change", "in progress: %s", state.Stage)
	}
	// An edited file is a host problem.
	if state.ClusterFile == client.ClusterFileOutdated {
		t.addLine("File", "the cluster file is of an earlier epoch; the stored configuration is in force")
	}
}

// addCommittee adds nothing while all declared acceptors run.
func (t *statusText) addCommittee(committee client.CommitteeStatus) {
	if len(committee.Absent) > 0 {
		remedy := "acceptor_timeout_ms is 0, so only `gridpact config apply` replaces them"
		if committee.TimeoutMilliseconds != 0 {
			timeout := time.Duration(committee.TimeoutMilliseconds) * time.Millisecond
			remedy = fmt.Sprintf("any spare sites take their seats within %v, unless too many are missing", timeout)
		}
		t.addLine("Committee", "%d of %d acceptors are absent (%s), and %d would stop the decisions; %s",
			len(committee.Absent), committee.AcceptorCount,
			formatIDList(committee.Absent), committee.AcceptorCount/2+1, remedy)
	}
	if committee.IsReplacing {
		t.addLine("Replacing", "the cluster is changing its substitutes")
	}
	for _, entry := range committee.Substitutions {
		t.addLine("Substitute", "%s holds the seat of %s", formatSite(entry.Substitute), formatSite(entry.Acceptor))
	}
}

func (t *statusText) addUsage(usage client.Usage) {
	formatCounts := func(counts client.ByteCounts) string {
		return fmt.Sprintf("%.1f MB sent, %.1f MB received", float64(counts.Sent)/1e6, float64(counts.Received)/1e6)
	}
	t.addLine("Usage", "today: %s; this month: %s", formatCounts(usage.Today), formatCounts(usage.ThisMonth))
	if usage.ProjectedMonthBytes > 0 {
		t.addLine("Projection", "%.2f GB by the end of the month", float64(usage.ProjectedMonthBytes)/1e9)
	}
}

func (t *statusText) addOutput(status client.Status) {
	output := status.Output
	t.addLine("Output", "%s", formatOutput(output))
	if output.ShareKilowatts != nil {
		t.addLine("Share", "%d kW at this site", *output.ShareKilowatts)
	}
	if output.Shadow {
		text := "on: equipment sees 0 kW"
		if output.IntendedKilowatts != nil {
			text += fmt.Sprintf("; otherwise the output would be %d kW", *output.IntendedKilowatts)
		}
		if len(output.Levels) > 0 {
			text += " plus the levels of the groups"
		}
		if output.IntendedShareKilowatts != nil {
			text += fmt.Sprintf(", %d kW of it at this site", *output.IntendedShareKilowatts)
		}
		t.addLine("Shadow mode", "%s", text)
	}
	if output.ChangedAt != nil {
		t.addLine("Changed", "%s", formatOptionalTime(output.ChangedAt))
	}
}

func formatOutput(output client.Output) string {
	if output.SetpointKilowatts == nil {
		return "none: no setpoint has been applied"
	}
	validity := "held and invalid"
	if output.Valid {
		validity = "valid until " + formatOptionalTime(output.ValidUntil)
	}
	load := formatKilowatts(*output.SetpointKilowatts)
	if len(output.Levels) > 0 {
		load = fmt.Sprintf("%d kW (grid-wide %s; %s)", *output.TotalKilowatts, load, dashboard.DescribeLevels(output.Levels, formatKilowatts))
	}
	text := fmt.Sprintf("%s, %s; from slot %d at depth %d", load, validity, output.Slot, output.KnownDepth)
	if output.AgeMilliseconds != nil {
		text += fmt.Sprintf(", %v old", time.Duration(*output.AgeMilliseconds)*time.Millisecond)
	}
	return text
}

func (t *statusText) addBalance(balance *client.Balance) {
	for _, notice := range dashboard.ListBalanceNotices(balance) {
		t.addLine(strings.ToUpper(strings.TrimSuffix(notice.Title, ".")), "%s", notice.Text)
	}
}

func (t *statusText) addShedding(status client.Status) {
	if request := status.UnservedRequest; request != nil {
		t.addLine("NOT SERVED", "this site has asked for at least %d kW since %s", request.Kilowatts, formatSlotStart(request.SinceSlot))
	}
	t.addGroupOrders(status.GroupOrders)
	if status.IsSheddingStateUnknown {
		t.addLine("Holds", "unknown, as are the order and the blocks: no slot has been applied since the start")
		return
	}
	if !status.Armed && status.Output.Slot != 0 {
		t.addLine("As of", "%s; the holds, the order, the blocks, the link and the peers can have changed since", formatSlotStart(status.Output.Slot))
	}
	if setpoint := status.Setpoint; setpoint != nil {
		t.addLine("Setpoint", "%d kW, proposed by %s", setpoint.Kilowatts, formatSite(setpoint.Proposer))
	} else if status.RetainedKilowatts > 0 {
		t.addLine("Setpoint", "none: the slot was refused, which keeps the last setpoint of %d kW until a new one, an order or a release", status.RetainedKilowatts)
	}
	if status.Order != nil {
		t.addLine("Order", "%s", formatHold(*status.Order, status.Slot, "until a release"))
	}
	for _, hold := range status.Holds {
		text := formatHold(hold, status.Slot, "until it is lowered or released")
		if hold.IsOwnerAbsent && dashboard.IsOwnerInMaintenance(&status, hold) {
			text += "; that site is in maintenance, and a block of it ends the hold"
		} else if hold.IsOwnerAbsent {
			text += "; that site is down or cut off, and a block of it ends the hold"
		} else if hold.Owner == nil && status.IsFallPending {
			text = fmt.Sprintf("%d kW that no site confirms any more, until every site is accounted for", hold.Kilowatts)
		}
		t.addLine("Hold", "%s", text)
	}
	for _, bound := range status.Bounds {
		cause, end := dashboard.DescribeBound(bound)
		if bound.LastSlot != nil {
			end = formatSlotStart(*bound.LastSlot+1) + ", or until " + end
		}
		t.addLine("Bound", "up to %d kW at %s, %s; until %s", bound.Kilowatts, formatSite(bound.Site), cause, end)
	}
	if status.IsReleasePending {
		t.addLine("Release", "release --absent is waiting for a census")
	}
	if status.Restoring {
		t.addLine("Restoring", "the restoration policy keeps the output above the setpoint and the holds")
	}
	if status.NeedsCommand {
		t.addLine("Restoration", "needs a release: the policy keeps load off after its request has ended")
	}
	for _, site := range status.Blocked {
		t.addLine("Blocked", "%s", formatSite(site))
	}
}

// formatHold uses openEnd as the duration of a hold without a last slot.
func formatHold(hold client.Hold, currentSlot int64, openEnd string) string {
	owner, duration := "a site that is not known here", openEnd
	if hold.Owner != nil {
		owner = formatSite(*hold.Owner) + dashboard.DescribeInterface(hold)
	}
	if hold.LastSlot != nil {
		duration = fmt.Sprintf("through slot %d (%v left)", *hold.LastSlot, time.Duration(max(*hold.LastSlot-currentSlot, 0))*model.SlotDuration)
	}
	return fmt.Sprintf("%d kW from %s, %s", hold.Kilowatts, owner, duration)
}

func (t *statusText) addProgress(status client.Status) {
	t.addLine("Slot", "%d in epoch %d; action delay %v; roles: %s", status.Slot, status.Epoch,
		time.Duration(status.ActionTimeMilliseconds)*time.Millisecond, cmp.Or(strings.Join(status.Roles, ", "), "none"))
	if status.StrideSlots > 1 {
		t.addLine("Stride", "%d slots: %s", status.StrideSlots, status.StrideReason)
	}
	if status.NewestDecidedSlot == 0 {
		t.addLine("Decided", "no slot yet")
	} else {
		t.addLine("Decided", "slot %d", status.NewestDecidedSlot)
	}
	if status.ClockVerified {
		t.addLine("Clock", "verified; offset %+.1f ms", status.ClockOffsetMilliseconds)
	} else {
		t.addLine("Clock", "not verified")
	}
	counters := status.Counters
	t.addLine("Datagrams", "%d sent, %d received, %d throttled; dropped: %d malformed, %d forged, %d replayed", counters.SentDatagrams,
		counters.ReceivedDatagrams, counters.ThrottledDatagrams, counters.MalformedDatagrams, counters.ForgedDatagrams, counters.ReplayedDatagrams)
}

func (t *statusText) addLink(link client.LinkStatus) {
	formatLink := func(link client.Link) string {
		return fmt.Sprintf("%.7g kbit/s, delay %.7g ms + jitter %.7g ms, %.3g%% loss", link.RateKbitPerSecond, link.DelayMilliseconds, link.JitterMilliseconds, link.LossPercent)
	}
	t.addLine("Link", "declared: %s", formatLink(link.Declared))
	if link.Scheduled != link.Declared {
		t.addLine("", "scheduled as slower: %s", formatLink(link.Scheduled))
	}
	var measurements []string
	addMeasurement := func(format string, value *float64) {
		if value != nil {
			measurements = append(measurements, fmt.Sprintf(format, *value))
		}
	}
	addMeasurement("%.0f kbit/s", link.Measured.RateKbitPerSecond)
	addMeasurement("round trip %.1f ms", link.Measured.RoundTripMilliseconds)
	addMeasurement("%.3g%% loss", link.Measured.LossPercent)
	t.addLine("", "measured: %s", cmp.Or(strings.Join(measurements, ", "), "nothing yet"))
}

func (t *statusText) addPeers(status client.Status) {
	if len(status.CountedOut) > 0 {
		load := ""
		if status.CountedOutLoadKilowatts != nil {
			load = fmt.Sprintf(", with %d kW of sheddable load", *status.CountedOutLoadKilowatts)
		}
		t.addLine("Counted out", "%s (may not follow the output%s)", formatIDList(status.CountedOut), load)
	}
	t.addAbsentSites(&status.Balance)
	if len(status.Unlisted) > 0 {
		t.addLine("Unlisted", "%s (absent or fenced)", formatIDList(status.Unlisted))
	}
	if len(status.InMaintenance) > 0 {
		t.addLine("Maintenance", "%s (taken out of service by an operator)", formatIDList(status.InMaintenance))
	}
	if len(status.Weak) > 0 {
		t.addLine("Weak", "%s (slow or recently absent, so given no heavy role)", formatIDList(status.Weak))
	}
	t.addPeerProblems(status.PeerProblems)
}
