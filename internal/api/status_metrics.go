package api

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/auditlog"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func (s metricSink) addConfiguration(status model.Status) {
	s.addGauge("epoch", "Number of the configuration in force.", float64(status.Epoch))
	s.addFlag("configuration_change", "1 while a change of the configuration is in progress.", status.Configuration.Stage != model.StageStable && !status.Configuration.IsRemoved, nil)
	s.addFlag("removed", "1 once the controller is no member of the cluster.", status.Configuration.IsRemoved, nil)
}

func (s metricSink) addState(status model.Status) {
	s.addFlag("live", "1 while the controller is live, 0 while it is fenced.", status.Live, nil)
	s.addFlag("armed", "1 while a new setpoint could be applied.", status.Output.Armed, nil)
	s.addFlag("voting_problem", "1 while an acceptor does not vote or the disk is unusable.", status.VotingProblem != "", nil)
	s.addFlag("clock_verified", "1 while the clock agrees with the committee.", status.ClockVerified, nil)
	for _, role := range []model.Role{model.RoleCoordinator, model.RoleAcceptor, model.RoleRelay} {
		s.addFlag("role", "1 if the controller has the role in the current slot.", slices.Contains(status.Roles, role), prometheus.Labels{"role": string(role)})
	}
	s.addGauge("clock_offset_seconds", "Host clock minus the committee's clock.", status.ClockOffset.Seconds())
	s.addGauge("stride_slots", "Slots from one consensus instance to the next. Above 1, the slots between are refused.", float64(status.Stride.CountSlots()))
	s.addGauge("action_time_seconds", "Time from the start of a slot until it is due.", status.ActionTime.Seconds())
	s.addGauge("action_delay_slots", "Action time in slots, rounded up.", float64(status.ActionDelay))
	s.addGauge("slot", "Current slot.", float64(status.Slot))
	s.addGauge("newest_decided_slot", "Newest slot whose outcome is known here, or 0.", float64(status.NewestDecidedSlot))
	s.addGauge("unlisted_controllers", "Controllers that the newest roster does not list.", float64(len(status.Unlisted)))
	s.addFlag("maintenance", "1 while an operator has taken this controller out of service.", status.Maintenance != model.MaintenanceOff, nil)
	s.addGauge("maintenance_controllers", "Unlisted controllers that are in maintenance.", float64(len(status.InMaintenance)))
	s.addFlag("controller_info", "Always 1. The label is this controller's ID.", true, prometheus.Labels{"controller_id": fmt.Sprint(status.ID)})
	for _, id := range status.InMaintenance {
		s.addFlag("controller_in_maintenance", "1 for each unlisted controller that is in maintenance.", true, prometheus.Labels{"controller_id": fmt.Sprint(id)})
	}
	s.addGauge("weak_controllers", "Listed controllers that get no heavy role.", float64(len(status.Weak)))
	s.addGauge("problem_peers", "Peers that the status names as having a problem.", float64(len(status.PeerProblems)))
}

func (s metricSink) addVersion(version client.Version) {
	s.addFlag("build_info", "Always 1. The label is the version of the build.", true, prometheus.Labels{"version": version.Build})
	s.addGauge("protocol_version", "Protocol version in force.", float64(version.ProtocolVersion))
	s.addGauge("max_protocol_version", "Newest protocol version that this build implements.", float64(version.MaxProtocolVersion))
}

func (s metricSink) addOutput(configuration *backend.Configuration, status model.Status) {
	output := convertOutput(configuration, status.Output, status.Slot)
	s.addFlag("output_valid", "1 while the output is valid.", output.Valid, nil)
	s.addFlag("shadow_mode", "1 while equipment sees 0 kW in place of the output.", output.Shadow, nil)
	if output.Slot == 0 {
		return
	}
	s.addPower("output_watts", "Grid-wide output that equipment sees.", output.SetpointKilowatts)
	s.addPower("output_total_watts", "The same plus the levels of the load groups.", output.TotalKilowatts)
	s.addPower("output_share_watts", "This site's share of the output that equipment sees.", output.ShareKilowatts)
	s.addPower("output_intended_watts", "Output without the effect of shadow mode.", output.IntendedKilowatts)
	s.addPower("output_intended_share_watts", "This site's share without the effect of shadow mode.", output.IntendedShareKilowatts)
	s.addGauge("output_slot", "Applied slot.", float64(output.Slot))
	s.addGauge("output_age_seconds", "Time from the start of the applied slot to the start of the current slot.", float64(*output.AgeMilliseconds)/1000)
	s.addGauge("output_known_depth", "Depth to which the applied slot is marked.", float64(output.KnownDepth))
}

// addPower adds nothing if kilowatts is nil.
func (s metricSink) addPower(name, help string, kilowatts *int64) {
	if kilowatts != nil {
		s.addGauge(name, help, float64(*kilowatts)*1000)
	}
}

// addShedding adds nothing while the state is unknown, because 0 would be a claim.
func (s metricSink) addShedding(shedding model.SheddingStatus) {
	if shedding.IsUnknown {
		return
	}
	var absentHoldKilowatts int64
	for _, hold := range shedding.Holds {
		if hold.IsOwnerAbsent {
			absentHoldKilowatts = max(absentHoldKilowatts, int64(hold.Kilowatts))
		}
	}
	s.addGauge("holds", "Holds behind the output.", float64(len(shedding.Holds)))
	s.addPower("absent_site_hold_watts", "Highest hold behind the output whose site is down or cut off.", &absentHoldKilowatts)
	s.addBounds(shedding.Bounds)
	s.addGauge("blocked_controllers", "Controllers whose proposals an operator has blocked.", float64(len(shedding.Blocked)))
	s.addFlag("order_active", "1 while an operator's order stands.", shedding.HasOrder, nil)
	s.addFlag("restoring", "1 while the restoration policy keeps the output above the setpoint and the holds.", shedding.IsRestoring, nil)
}

// addBounds names only the highest bounds, because every controller exports them.
func (s metricSink) addBounds(bounds []model.SiteBound) {
	const maxSeriesCount = 32
	s.addGauge("absent_groups", "Absent and restarted sites whose bounds keep load shed.", float64(len(bounds)))
	descending := slices.SortedStableFunc(slices.Values(bounds), func(a, b model.SiteBound) int {
		return cmp.Compare(b.Kilowatts, a.Kilowatts)
	})
	for _, bound := range descending[:min(len(bounds), maxSeriesCount)] {
		s.addMetric("site_bound_watts", "Bound of an absent or restarted site that keeps load shed.", prometheus.GaugeValue,
			float64(bound.Kilowatts)*1000, prometheus.Labels{"site": fmt.Sprint(bound.Site), "cause": string(getBoundCause(bound))})
	}
}

// addUnservedRequest takes nil if every request is being served.
func (s metricSink) addUnservedRequest(request *client.UnservedRequest, currentSlot model.Slot) {
	var waitingTime time.Duration
	if request != nil {
		waitingTime = currentSlot.GetStart() - model.Slot(request.SinceSlot).GetStart()
	}
	s.addGauge("request_unserved_seconds", "Time for which this site has asked for more than the output, or 0.", waitingTime.Seconds())
}

func (s metricSink) addCountedOut(cluster *model.Cluster, countedOut []model.NodeID, output model.Output) {
	s.addPower("counted_out_share_watts", "Part of the output that falls on the controllers that the newest mark counted out.", sumShares(cluster, countedOut, output))
	s.addGauge("counted_out_controllers", "Controllers that the newest mark counted out.", float64(len(countedOut)))
	s.addPower("counted_out_load_watts", "Sheddable load of the controllers that the newest mark counted out.", sumSheddableLoad(cluster, countedOut))
}

func (s metricSink) addBalance(balance client.Balance) {
	s.addPower("shortfall_watts", "Part of the output that exceeds the total sheddable load.", &balance.ShortfallKilowatts)
	s.addPower("untaken_watts", "Part of the output that sites in maintenance do not shed.", &balance.UntakenKilowatts)
	s.addPower("unconfirmed_watts", "Further part of the output that absent sites may not shed.", &balance.UnconfirmedKilowatts)
	s.addPower("stranded_watts", "Load that absent sites may still shed beyond their shares.", &balance.StrandedKilowatts)
}

func (s metricSink) addLink(link model.LinkStatus) {
	addValues := func(view string, rateKbitPerSecond float64, roundTrip time.Duration, lossPercent float64) {
		labels := prometheus.Labels{"view": view}
		if rateKbitPerSecond != 0 {
			s.addMetric("link_rate_bytes_per_second", "Rate of the link.", prometheus.GaugeValue, rateKbitPerSecond*1000/8, labels)
		}
		if roundTrip != 0 {
			s.addMetric("link_round_trip_seconds", "Round-trip time of the link.", prometheus.GaugeValue, roundTrip.Seconds(), labels)
			s.addMetric("link_loss_ratio", "Fraction of datagrams that the link loses.", prometheus.GaugeValue, lossPercent/100, labels)
		}
	}
	// The jitter is uniform, so its mean in each of the two directions is half of it.
	addValues("declared", link.Declared.RateKbitPerSecond, 2*link.Declared.Delay+link.Declared.Jitter, link.Declared.LossPercent)
	addValues("scheduled", link.Scheduled.RateKbitPerSecond, 2*link.Scheduled.Delay+link.Scheduled.Jitter, link.Scheduled.LossPercent)
	addValues("measured", link.MeasuredRateKbitPerSecond, link.MeasuredRoundTrip, link.MeasuredLossPercent)
	s.addFlag("link_metered", "1 if the link is declared as metered.", link.Declared.IsMetered, nil)
	s.addFlag("link_downgraded", "1 while the schedule assumes a slower link than the declared one.", link.Scheduled != link.Declared, nil)
}

func (s metricSink) addAccess(server *service) {
	for reason, count := range map[string]uint64{"token": server.unauthenticatedCount.Load(), "role": server.forbiddenCount.Load()} {
		s.addCounter("api_denied_requests_total", "Requests with a missing or wrong token, or with too low a role.", count, prometheus.Labels{"reason": reason})
	}
	s.addCounter("api_evicted_connections_total", "Connections that were closed at a limit to admit another client.", server.listener.GetEvictionCount(), nil)
	s.addFlag("api_reload_failed", "1 if the last reload found an unusable certificate or token file.", server.credentials.hasReloadFailed.Load(), nil)
	if current := server.credentials.current.Load(); current.certificate != nil {
		s.addGauge("tls_certificate_expiry_timestamp_seconds", "Earliest expiry in the API's certificate chain, as Unix time.", float64(current.certificate.NotAfter.Unix()))
	}
}

func (s metricSink) addAuditHealth(health auditlog.Health) {
	s.addFlag("audit_write_failed", "1 while the audit log cannot be written.", health.WriteError != nil, nil)
	s.addCounter("audit_dropped_entries_total", "Audit entries that were lost because the disk did not take them in time.", health.DroppedCount, nil)
}

func (s metricSink) addCounters(counters model.Counters) {
	s.addCounter("sent_datagrams_total", "Datagrams sent.", counters.SentDatagrams, nil)
	s.addCounter("sent_bytes_total", "Bytes sent.", counters.SentBytes, nil)
	s.addCounter("received_datagrams_total", "Datagrams received.", counters.ReceivedDatagrams, nil)
	s.addCounter("received_bytes_total", "Bytes received.", counters.ReceivedBytes, nil)
	s.addCounter("conflicting_decisions_total", "Decisions of a peer that contradict this controller's. Each is a broken promise.", counters.ConflictingDecisions, nil)
	s.addCounter("throttled_datagrams_total", "Datagrams that the budget governor withheld.", counters.ThrottledDatagrams, nil)
	for reason, count := range map[string]uint64{"malformed": counters.MalformedDatagrams, "forged": counters.ForgedDatagrams, "replayed": counters.ReplayedDatagrams} {
		s.addCounter("dropped_datagrams_total", "Datagrams dropped on receipt.", count, prometheus.Labels{"reason": reason})
	}
}

func (s metricSink) addCost(counts model.Counts) {
	s.addGauge("slot_datagrams", "Cluster-wide datagrams of the newest counted slot.", float64(counts.Datagrams))
	s.addGauge("slot_bytes", "Cluster-wide bytes of the newest counted slot.", float64(counts.Bytes))
	s.addGauge("slot_calls", "Cluster-wide calls of the newest counted slot.", float64(counts.Calls))
	s.addGauge("slot_rounds", "Rounds of the newest counted slot.", float64(counts.Rounds))
	s.addGauge("slot_hops", "Hops of the newest counted slot.", float64(counts.Hops))
	s.addFlag("slot_counts_complete", "1 if the newest counted slot includes every controller's counts.", counts.Complete, nil)
}
