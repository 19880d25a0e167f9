package api

import (
	"context"
	"net/http"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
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
	// The state of a removed controller is outdated for good, and must raise no alert.
	if sink.addConfiguration(status); status.Configuration.IsRemoved {
		return
	}
	configuration := c.backend.GetConfiguration()
	sink.addState(status)
	sink.addCommittee(&configuration.Cluster, &status)
	sink.addVersion(c.getVersion(&status))
	sink.addOutput(configuration, status)
	sink.addShedding(status.Shedding)
	sink.addCountedOut(&configuration.GetOutputConfiguration(status.Output).Cluster, c.events.getCountedOut(), status.Output.GetOutput())
	if !status.Shedding.IsUnknown && status.Feeders.FeederCount == 0 {
		sink.addBalance(computeBalance(configuration, &status, status.Output.Kilowatts))
	}
	sink.addGroups(buildGroupList(configuration, &status))
	sink.addFeederTotals(&status.Feeders, status.Slot)
	sink.addUnservedRequest(c.events.requests.findUnservedRequest(&status), status.Slot)
	sink.addLink(status.Link)
	sink.addAccess(c.service)
	sink.addStations(c.service)
	sink.addAuditHealth(c.backend.GetAuditLog().GetHealth())
	sink.addCounters(status.Counters)
	sink.addHost(status.Host)
	sink.addGauge("controllers", "Configured controllers.", float64(configuration.Cluster.CountMembers()))
	sink.addGauge("max_faults", "Controllers that may be down at once.", float64(configuration.Cluster.MaxFaults))
	sink.addGauge("event_subscribers", "Open event streams.", float64(c.subscribers.GetSize()))
	ctx, cancelWait := context.WithTimeout(ctx, liveViewSyncTimeout)
	defer cancelWait()
	for slot := status.Slot; slot > status.Slot-costWindowSlots; slot-- {
		if record, found, _ := c.backend.GetRecord(ctx, slot); found && record.Counts.Datagrams > 0 {
			sink.addCost(record.Counts)
			return
		}
	}
}

type metricSink chan<- prometheus.Metric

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
