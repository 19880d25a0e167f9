package api

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func convertHost(host model.HostStatus) client.Host {
	reply := client.Host{
		Problems: []client.HostProblem{}, UnsentDatagrams: host.UnsentDatagrams, UnreadDatagrams: host.UnreadDatagrams,
		DuplicateIDDatagrams: host.DuplicateIDDatagrams, ClockRatePPM: host.ClockRatePPM,
	}
	for _, problem := range host.Problems {
		reply.Problems = append(reply.Problems, client.HostProblem{Kind: string(problem.Kind), Reason: problem.Reason})
	}
	return reply
}

func convertUsage(usage model.Usage) client.Usage {
	return client.Usage{
		Today: client.ByteCounts(usage.Today), Yesterday: client.ByteCounts(usage.Yesterday),
		ThisMonth: client.ByteCounts(usage.ThisMonth), LastMonth: client.ByteCounts(usage.LastMonth),
		ProjectedMonthBytes: usage.ProjectedMonthBytes,
	}
}

func (s metricSink) addHost(host model.HostStatus) {
	for _, kind := range model.ListHostProblemKinds() {
		isPresent := slices.ContainsFunc(host.Problems, func(problem model.HostProblem) bool { return problem.Kind == kind })
		s.addFlag("host_problem", "1 while the status names a host problem of this kind.", isPresent, prometheus.Labels{"kind": string(kind)})
	}
	for direction, count := range map[string]uint64{"sent": host.UnsentDatagrams, "received": host.UnreadDatagrams} {
		s.addCounter("kernel_dropped_datagrams_total", "Datagrams that this host's kernel dropped.", count, prometheus.Labels{"direction": direction})
	}
	s.addCounter("duplicate_id_datagrams_total", "Datagrams dropped because they came from a second process with a peer's id.", host.DuplicateIDDatagrams, nil)
	s.addGauge("clock_rate_error_ratio", "How much faster the wall clock runs than the oscillator.", host.ClockRatePPM/1e6)
	usage := host.Usage
	if usage.ProjectedMonthBytes > 0 {
		s.addGauge("link_projected_month_bytes", "Expected protocol traffic of this calendar month, in both directions.",
			float64(usage.ProjectedMonthBytes))
	}
	for period, counts := range map[string]model.ByteCounts{"today": usage.Today, "yesterday": usage.Yesterday, "this_month": usage.ThisMonth, "last_month": usage.LastMonth} {
		for direction, byteCount := range map[string]uint64{"sent": counts.Sent, "received": counts.Received} {
			s.addMetric("link_usage_bytes", "Protocol traffic in a calendar period in UTC, with headers and link overhead.",
				prometheus.GaugeValue, float64(byteCount), prometheus.Labels{"period": period, "direction": direction})
		}
	}
}
