package api

import (
	"context"
	"net/http"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// costWindowSlots is how far back a scrape looks for a slot whose counts have arrived.
const costWindowSlots = 16

// newMetricsHandler builds the registry at the first scrape. Nothing runs between scrapes.
func (s *service) newMetricsHandler() http.HandlerFunc {
	getHandler := sync.OnceValue(func() http.Handler {
		registry := prometheus.NewRegistry()
		registry.MustRegister(s.events.metrics.collectors...)
		registry.MustRegister(statusCollector{s}, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
		// A gzip writer takes about 1 MB, for a reply of 8 kB.
		return promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true})
	})
	return func(writer http.ResponseWriter, request *http.Request) { getHandler().ServeHTTP(writer, request) }
}

// statusCollector derives its metrics from one status per scrape.
type statusCollector struct{ *service }

// Describe sends nothing, because some metrics exist only at times.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(metrics chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), writeTimeout)
	defer cancel()
	status, err := c.backend.GetStatus(ctx)
	if err != nil {
		metrics <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	sink := metricSink(metrics)
	sink.addState(status)
	sink.addCounters(status.Counters)
	sink.addGauge("controllers", "Configured controllers.", float64(c.backend.GetConfiguration().Cluster.GetSize()))
	sink.addGauge("max_faults", "Controllers that may be down at once.", float64(c.backend.GetConfiguration().Cluster.MaxFaults))
	sink.addGauge("event_subscribers", "Open event streams.", float64(len(c.subscribers)))
	for slot := status.Slot; slot > status.Slot-costWindowSlots; slot-- {
		if record, found, err := c.backend.GetRecord(ctx, slot); err == nil && found && record.Counts.Datagrams > 0 {
			sink.addCost(record.Counts)
			return
		}
	}
}

type metricSink chan<- prometheus.Metric

func (s metricSink) addState(status model.Status) {
	s.addFlag("live", "1 while the controller is live, 0 while it is fenced.", status.Live, nil)
	s.addFlag("output_valid", "1 while the output is valid.", status.Output.Valid, nil)
	s.addFlag("voting_problem", "1 while an acceptor does not vote or the disk is unusable.", status.VotingProblem != "", nil)
	s.addFlag("clock_verified", "1 while the clock agrees with the committee.", status.ClockVerified, nil)
	for _, role := range []model.Role{model.RoleCoordinator, model.RoleAcceptor, model.RoleRelay} {
		s.addFlag("role", "1 if the controller has the role in the current slot.", slices.Contains(status.Roles, role), prometheus.Labels{"role": string(role)})
	}
	s.addGauge("clock_offset_seconds", "Host clock minus the committee's clock.", status.ClockOffset.Seconds())
	s.addGauge("slot", "Current slot.", float64(status.Slot))
	s.addGauge("newest_decided_slot", "Newest slot whose outcome is known here, or 0.", float64(status.NewestDecidedSlot))
	s.addGauge("unlisted_controllers", "Controllers that the newest roster does not list.", float64(len(status.Unlisted)))
	s.addGauge("weak_controllers", "Listed controllers that get no heavy role.", float64(len(status.Weak)))
	s.addGauge("problem_peers", "Peers that the status names as having a problem.", float64(len(status.PeerProblems)))
	if status.Output.Slot != 0 {
		s.addGauge("output_watts", "Applied setpoint.", float64(status.Output.Kilowatts)*1000)
		s.addGauge("output_slot", "Slot of the applied setpoint.", float64(status.Output.Slot))
		s.addGauge("output_known_depth", "Depth to which the slot of the applied setpoint is marked.", float64(status.Output.KnownDepth))
	}
}

func (s metricSink) addCounters(counters model.Counters) {
	s.addCounter("sent_datagrams_total", "Datagrams sent.", counters.SentDatagrams, nil)
	s.addCounter("sent_bytes_total", "Bytes sent.", counters.SentBytes, nil)
	s.addCounter("received_datagrams_total", "Datagrams received.", counters.ReceivedDatagrams, nil)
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

func (s metricSink) addMetric(name, help string, valueType prometheus.ValueType, value float64, labels prometheus.Labels) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("gridpact_"+name, help, nil, labels), valueType, value)
}

func (s metricSink) addGauge(name, help string, value float64) {
	s.addMetric(name, help, prometheus.GaugeValue, value, nil)
}

func (s metricSink) addCounter(name, help string, value uint64, labels prometheus.Labels) {
	s.addMetric(name, help, prometheus.CounterValue, float64(value), labels)
}

func (s metricSink) addFlag(name, help string, isSet bool, labels prometheus.Labels) {
	var value float64
	if isSet {
		value = 1
	}
	s.addMetric(name, help, prometheus.GaugeValue, value, labels)
}
