package api

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/admission"
	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// selectNewerOutput returns appliedKilowatts, unless the feeder totals in status describe a later slot than the applied one.
func selectNewerOutput(status *model.Status, appliedKilowatts uint32) uint32 {
	if status.Feeders.Slot > status.Output.Slot {
		return status.Feeders.OutputKilowatts
	}
	return appliedKilowatts
}

// convertFeederTotals returns the measured load of the fleet at an output of outputKilowatts.
func convertFeederTotals(totals *model.FeederTotals, outputKilowatts uint32) (load client.FleetLoad) {
	if totals.AvailableSlot != 0 {
		load.AvailableKilowatts = &totals.AvailableKilowatts
	}
	if totals.Slot != 0 {
		shortfall := max(0, int64(outputKilowatts)-totals.ShedKilowatts)
		load.ShedKilowatts, load.StrandedKilowatts = &totals.ShedKilowatts, &totals.StrandedKilowatts
		load.ShortfallKilowatts, load.UnconfirmedKilowatts = &shortfall, new(min(shortfall, totals.PendingKilowatts))
	}
	return load
}

func convertFeederDetails(totals *model.FeederTotals) client.FeederDetails {
	return client.FeederDetails{
		UnverifiedKilowatts: totals.UnverifiedKilowatts, ClosingKilowatts: totals.ClosingKilowatts, IsRotationBlocked: totals.IsRotationBlocked,
		FailedCount: totals.FailedCount, InoperableSiteCount: int(totals.Inoperable.Count),
	}
}

func (s metricSink) addFeederTotals(totals *model.FeederTotals, currentSlot model.Slot) {
	if totals.Slot == 0 {
		return
	}
	load, age := convertFeederTotals(totals, totals.OutputKilowatts), currentSlot.GetStart()-totals.Slot.GetStart()
	s.addPower("feeders_shed_watts", "Pre-trip load of the selected feeders that are confirmed open.", load.ShedKilowatts)
	s.addPower("feeders_shortfall_watts", "Part of the output that no confirmed breaker sheds.", load.ShortfallKilowatts)
	s.addPower("feeders_stranded_watts", "Pre-trip load of the other feeders that may be open.", load.StrandedKilowatts)
	s.addPower("feeders_closing_watts", "Part of the stranded load whose breakers are closing.", &totals.ClosingKilowatts)
	s.addPower("feeders_available_watts", "Load of the feeders that can be shed, or are.", load.AvailableKilowatts)
	s.addPower("feeders_unverified_watts", "Part of the shed load whose breakers have stopped reporting.", &totals.UnverifiedKilowatts)
	s.addGauge("feeders_failed", "Selected feeders whose breakers have not opened.", float64(totals.FailedCount))
	s.addGauge("feeders_inoperable_sites", "Live sites that would move no breaker.", float64(totals.Inoperable.Count))
	s.addFlag("feeders_rotation_blocked", "1 while unconfirmed breakers keep the rotation from opening another.", totals.IsRotationBlocked, nil)
	s.addFlag("feeders_at_limit", "1 while a shortfall can open no further feeder.", totals.IsWindowAtLimit, nil)
	s.addFlag("feeders_load_implausible", "1 while the measured load is outside 40 to 150% of the nominal load.",
		totals.IsLoadFactorClamped, nil)
	s.addGauge("feeders_age_seconds", "Age of the slot that the feeder metrics describe.", age.Seconds())
}

// selectFeederSites returns the matching sites that have feeders, from the parameter from_id on.
func (s *service) selectFeederSites(request *http.Request, table model.FeederTable) (sites []client.FleetSite, err error) {
	const key = "from_id"
	firstID, err := strconv.ParseUint(cmp.Or(request.URL.Query().Get(key), "0"), 10, 16)
	if err != nil {
		return nil, jsonreply.NewError(http.StatusBadRequest, "%s=%.40q, expected a site's ID", key, request.URL.Query().Get(key))
	}
	query, err := parseFleetQuery(request, key)
	if err = cmp.Or(err, s.checkZone(query.Zone)); err != nil {
		return nil, err
	}
	query.Sites = cmp.Or(query.Sites, client.AllSites)
	fleet, _, err := s.readFleet(request.Context(), query)
	if fleet.StrandedKilowatts != nil && *fleet.StrandedKilowatts > 0 {
		fleet.Sites = append(fleet.Sites, listRemovedSites(s.backend.GetConfiguration(), query)...)
		slices.SortFunc(fleet.Sites, func(a, b client.FleetSite) int { return cmp.Compare(a.ID, b.ID) })
	}
	for _, site := range fleet.Sites {
		if start, end := table.FindSite(model.NodeID(site.ID)); start < end && site.ID >= int(firstID) {
			sites = append(sites, site)
		}
	}
	return sites, err
}

// listRemovedSites returns those that match query. Their rows add their load to the totals until the table changes.
func listRemovedSites(configuration *backend.Configuration, query client.FleetQuery) (sites []client.FleetSite) {
	for _, id := range configuration.Cluster.Removed {
		site := client.FleetSite{
			Site: convertSite(configuration, id), Zone: getZoneName(configuration, configuration.Cluster.Zones[id]), State: client.SiteRemoved,
		}
		if matchesQuery(&site, query) {
			sites = append(sites, site)
		}
	}
	return sites
}

// fetchFleetFeeders leaves lane while it waits for other sites.
func (s *service) fetchFleetFeeders(request *http.Request, lane *admission.Lane) (client.FleetFeeders, error) {
	configuration, reply := s.backend.GetConfiguration(), client.FleetFeeders{Sites: []client.SiteFeeders{}}
	if len(configuration.Cluster.Policy.Feeders) == 0 {
		return reply, jsonreply.NewError(http.StatusNotFound, "the configuration has no feeder table")
	}
	sites, err := s.selectFeederSites(request, configuration.Cluster.Policy.Feeders)
	if err != nil {
		return reply, err
	}
	ids := make([]model.NodeID, len(sites))
	for index, site := range sites {
		ids[index] = model.NodeID(site.ID)
	}
	admission.LeaveLane(request)
	results, err := s.backend.FetchFeeders(request.Context(), configuration.Record.Epoch, ids)
	admission.EnterLane(request, lane)
	for index, result := range results {
		reply.Sites = append(reply.Sites, convertRemoteSite(configuration, sites[index], result))
	}
	if len(results) < len(sites) {
		reply.NextID = sites[len(results)].ID
	}
	return reply, err
}

func convertRemoteSite(configuration *backend.Configuration, site client.FleetSite, remote backend.RemoteSite) client.SiteFeeders {
	page := remote.Page
	if page == nil {
		return client.SiteFeeders{FleetSite: site, Source: client.FeederSourceNone}
	}
	if site.ShedKilowatts, site.StrandedKilowatts = &page.ShedKilowatts, &page.StrandedKilowatts; page.IsFromRow {
		return client.SiteFeeders{FleetSite: site, Source: client.FeederSourceWitness}
	}
	site.AvailableKilowatts = &page.AvailableKilowatts
	list := backend.FeederList{IsSiteInhibited: page.IsSiteInhibited, Feeders: configuration.ListFeeders(remote.ID, page.Feeders)}
	return client.SiteFeeders{FleetSite: site, Source: client.FeederSourceSite, FeederList: new(convertFeederList(list))}
}
