package api

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mistral-grid/gridpact/internal/backend"
)

// ExportStationHealth adds the results of listHealth to the metrics of each scrape.
func (s *Server) ExportStationHealth(listHealth func() []backend.StationHealth) {
	s.service.listStationHealth.Store(&listHealth)
}

// ExportPublisherHealth adds the state of the GOOSE publisher to the metrics of each scrape.
func (s *Server) ExportPublisherHealth(isSending func() bool) {
	s.service.isPublisherSending.Store(&isSending)
}

func (s metricSink) addStations(server *service) {
	if isSending := server.isPublisherSending.Load(); isSending != nil {
		s.addFlag("goose_sending", "1 if the last GOOSE frame has left without an error.", (*isSending)(), nil)
	}
	listHealth := server.listStationHealth.Load()
	if listHealth == nil {
		return
	}
	for _, health := range (*listHealth)() {
		name := health.Interface.String()
		s.addFlag("fieldbus_listening", "1 once the server has bound its address.", health.IsListening, prometheus.Labels{"interface": name})
		s.addMetric("fieldbus_rejected_frames_total", "Malformed or unsupported frames and requests of masters.",
			prometheus.CounterValue, float64(health.RejectedFrameCount), prometheus.Labels{"interface": name})
		if health.CertificateExpiry.IsZero() {
			continue
		}
		s.addFlag(name+"_reload_failed", "1 if the last reload found an unusable certificate, key, CA or CRL file.", health.HasReloadFailed, nil)
		for file, expiry := range map[string]time.Time{"cert": health.CertificateExpiry, "ca": health.AuthorityExpiry} {
			s.addMetric(name+"_certificate_expiry_timestamp_seconds", "Earliest expiry in the station's chain, or of the masters' CAs, as Unix time.",
				prometheus.GaugeValue, float64(expiry.Unix()), prometheus.Labels{"file": file})
		}
	}
}
