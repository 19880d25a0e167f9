package api

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/mistral-grid/gridpact/client"
)

// addGroups omits the groups without an order or stranded load, because every controller exports the series.
func (s metricSink) addGroups(list client.GroupList) {
	if len(list.Groups) == 0 {
		return
	}
	var startedCount, scheduledCount float64
	for _, group := range list.Groups {
		for _, order := range group.Orders {
			if order.From == nil {
				startedCount++
			} else {
				scheduledCount++
			}
		}
		if !group.IsOrdered() && getOrZero(group.StrandedKilowatts) == 0 {
			continue
		}
		addPower := func(name, help string, kilowatts *int64) {
			if kilowatts != nil {
				s.addMetric(name, help, prometheus.GaugeValue, float64(*kilowatts)*1000,
					prometheus.Labels{"group": group.Name})
			}
		}
		addPower("group_level_watts", "Level of a load group, without the effect of shadow mode.", group.LevelKilowatts)
		addPower("group_shed_watts", "Load that is known to be shed for a load group.", group.ShedKilowatts)
		addPower("group_missing_watts", "Part of a load group's level that is not known to be shed.",
			group.MissingKilowatts)
		addPower("group_stranded_watts", "Load that a load group's absent sites may still shed.",
			group.StrandedKilowatts)
	}
	for state, count := range map[string]float64{"started": startedCount, "scheduled": scheduledCount} {
		s.addMetric("group_orders", "Orders and raises of all load groups.", prometheus.GaugeValue, count,
			prometheus.Labels{"state": state})
	}
}
