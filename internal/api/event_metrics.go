package api

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// actionMarkWindowSlots exceeds the number of slots by which a named mark can follow an action mark.
const actionMarkWindowSlots = 64

// eventMetrics are the metrics that eventRing.addEvent updates.
type eventMetrics struct {
	// actionMarkedSlots holds the recent slots whose depth 1 latency an action mark has set.
	actionMarkedSlots                [actionMarkWindowSlots]model.Slot
	collectors                       []prometheus.Collector
	eventCounts                      map[client.EventType]prometheus.Counter
	decisionLatency, depthOneLatency prometheus.Histogram
}

func newEventMetrics() *eventMetrics {
	events := prometheus.NewCounterVec(prometheus.CounterOpts{Name: "gridpact_events_total", Help: "Published events by type."}, []string{"type"})
	m := &eventMetrics{
		eventCounts: map[client.EventType]prometheus.Counter{},
		decisionLatency: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name:    "gridpact_decision_latency_seconds",
			Help:    "Time from the slot start to this controller's decision or refusal, without slots copied from a peer's history.",
			Buckets: []float64{0.025, 0.05, 0.075, 0.1, 0.125, model.DecisionDeadline.Seconds(), 0.2, 0.25, 0.5, 1},
		}),
		depthOneLatency: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name:    "gridpact_depth_one_latency_seconds",
			Help:    "Time from the slot start to this controller's depth 1 mark.",
			Buckets: []float64{0.1, 0.15, 0.2, 0.25, 0.5, 0.75, 1, 2},
		}),
	}
	for _, eventType := range client.ListEventTypes() {
		m.eventCounts[eventType] = events.WithLabelValues(string(eventType))
	}
	m.collectors = []prometheus.Collector{events, m.decisionLatency, m.depthOneLatency}
	return m
}

// observeEvent requires event.At to be a Unix time.
func (m *eventMetrics) observeEvent(event *model.Event) {
	m.eventCounts[getEventType(event)].Inc()
	latency := max(event.At-event.Slot.GetStart(), 0).Seconds()
	switch {
	case isTimedDecision(event):
		m.decisionLatency.Observe(latency)
	case event.Kind == model.EventActionMark:
		m.actionMarkedSlots[event.Slot%actionMarkWindowSlots] = event.Slot
		m.depthOneLatency.Observe(latency)
	case event.Kind == model.EventKnown && event.Depth == 1 && m.actionMarkedSlots[event.Slot%actionMarkWindowSlots] != event.Slot:
		m.depthOneLatency.Observe(latency)
	}
}
