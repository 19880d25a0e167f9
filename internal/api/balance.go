package api

import (
	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/fleetview"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shares"
)

// computeBalance returns the balance of the cluster in status at a decided grid-wide output of outputKilowatts.
func computeBalance(configuration *backend.Configuration, status *model.Status, outputKilowatts uint32) client.Balance {
	cluster := &configuration.GetOutputConfiguration(status.Output).Cluster
	output := shares.GetEquipmentOutput(cluster, model.Output{Kilowatts: outputKilowatts, Levels: status.Output.Levels})
	var cache shares.Cache
	balance := client.Balance{
		ShortfallKilowatts: shares.GetOutputShortfall(cluster, output), Sites: []client.AbsentSite{},
		UnnamedSiteCount: status.UnnamedSiteCount,
	}
	if status.Feeders.FeederCount > 0 {
		balance.StrandedKilowatts = status.Feeders.StrandedKilowatts
		return balance
	}
	for _, absent := range status.AbsentSites {
		if absent.ID == status.ID || !cluster.IsMember(absent.ID) {
			continue
		}
		site := client.AbsentSite{Site: convertSite(configuration, absent.ID), HasNoContact: absent.HasNoContact}
		if absent.IsKnown {
			site.LastMinKilowatts, site.LastMaxKilowatts = new(int64(absent.MinKilowatts)), new(int64(absent.MaxKilowatts))
		}
		isInMaintenance := roster.Set(status.InMaintenance).Contains(absent.ID)
		site.Deviation = computeDeviation(absent, cache.GetSiteKilowatts(cluster, absent.ID, output), isInMaintenance)
		if cache.GetTable(cluster).GetTotalLoad() > 0 {
			balance.UntakenKilowatts += site.UntakenKilowatts
			balance.UnconfirmedKilowatts += site.UnconfirmedKilowatts
			balance.StrandedKilowatts += site.StrandedKilowatts
			balance.Add(site.LaterDeviation)
		}
		balance.Sites = append(balance.Sites, site)
	}
	return balance
}

// computeFeederBalance returns nil without a feeder table.
func computeFeederBalance(configuration *backend.Configuration, status *model.Status) *client.FeederBalance {
	if status.Feeders.FeederCount == 0 {
		return nil
	}
	if fleetview.IsMeasurementOutdated(int64(status.Feeders.Slot), int64(status.Slot)) {
		return &client.FeederBalance{}
	}
	cluster := &configuration.GetOutputConfiguration(status.Output).Cluster
	load := convertFeederTotals(&status.Feeders, selectNewerOutput(status, shares.GetEquipmentKilowatts(cluster, status.Output.Kilowatts)))
	return &client.FeederBalance{
		ShedKilowatts: load.ShedKilowatts, ShortfallKilowatts: load.ShortfallKilowatts, UnconfirmedKilowatts: load.UnconfirmedKilowatts,
		FeederDetails: convertFeederDetails(&status.Feeders),
	}
}

func computeDeviation(site model.AbsentSite, expectedKilowatts uint32, isInMaintenance bool) (deviation client.Deviation) {
	expected, lowest, highest := int64(expectedKilowatts), int64(site.MinKilowatts), int64(site.MaxKilowatts)
	// Any other absent site may still receive the decisions, and follow them.
	if isInMaintenance && site.IsKnown {
		deviation.UntakenKilowatts = max(expected-highest, 0)
	}
	deviation.UnconfirmedKilowatts = max(expected-lowest, 0) - deviation.UntakenKilowatts
	deviation.StrandedKilowatts = max(highest-expected, 0)
	if !isInMaintenance {
		deviation.PossiblyStrandedKilowatts = max(highest+int64(site.LaterRiseKilowatts)-expected, 0) - deviation.StrandedKilowatts
		deviation.PossiblyRestoredKilowatts = max(expected-lowest+int64(site.LaterFallKilowatts), 0) - deviation.UnconfirmedKilowatts
	}
	return deviation
}
