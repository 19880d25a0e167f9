package api

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shares"
)

var siteStates = []client.SiteState{
	client.SiteLive, client.SiteDown, client.SiteFenced, client.SiteMaintenance, client.SiteUnknown,
}

// fleetBuilder derives the sites of a client.Fleet from one status.
type fleetBuilder struct {
	configuration *backend.Configuration
	status        *model.Status
	// outputCluster is that of the applied slot. It gives the shares, and the shadow mode of output.
	outputCluster *model.Cluster
	shares        shares.Cache
	output        model.Output
	absences      map[model.NodeID]model.AbsentSite
	problems      map[model.NodeID]string
}

func newFleetBuilder(configuration *backend.Configuration, status *model.Status) *fleetBuilder {
	cluster := &configuration.GetOutputConfiguration(status.Output).Cluster
	b := &fleetBuilder{
		configuration: configuration, status: status, outputCluster: cluster,
		output:   shares.GetEquipmentOutput(cluster, status.Output.GetOutput()),
		absences: map[model.NodeID]model.AbsentSite{}, problems: map[model.NodeID]string{},
	}
	for _, site := range status.AbsentSites {
		b.absences[site.ID] = site
	}
	for _, problem := range status.PeerProblems {
		b.problems[problem.ID] = problem.Reason
	}
	b.problems[status.ID] = status.Reason
	return b
}

// isCurrent reports whether the applied slot is recent, so that it describes the other sites too.
func (b *fleetBuilder) isCurrent() bool {
	return b.status.Output.Armed && b.status.Output.Slot != 0 && !b.status.Shedding.IsUnknown
}

func buildFleet(configuration *backend.Configuration, status *model.Status, query client.FleetQuery) client.Fleet {
	b, cluster := newFleetBuilder(configuration, status), &configuration.Cluster
	fleet, zones := b.buildHeader(), make([]client.FleetZone, slices.Max(cluster.Zones)+1)
	if cmp.Or(query.Sites, query.Zone, query.Name) != "" {
		fleet.Sites = []client.FleetSite{}
	}
	for _, id := range cluster.ListMembers() {
		site, zone := b.buildSite(id), &zones[cluster.Zones[id]]
		zone.Name = site.Zone
		addSite(&zone.FleetTotals, &site)
		addSite(&fleet.FleetTotals, &site)
		if fleet.Sites != nil && matchesQuery(&site, query) {
			fleet.Sites = append(fleet.Sites, site)
		}
	}
	if fleet.ShedKilowatts != nil {
		// The part of the output above the total sheddable load is no site's share.
		*fleet.ShortfallKilowatts = *fleet.OutputKilowatts - *fleet.ShedKilowatts
	}
	if totals := &status.Feeders; totals.FeederCount > 0 {
		fleet.Feeders = &client.FleetFeederState{
			MeasuredSlot: int64(totals.Slot), Count: totals.FeederCount, SelectedCount: totals.WindowCount,
			IsAtLimit: totals.IsWindowAtLimit, IsLoadImplausible: totals.IsLoadFactorClamped, FeederDetails: convertFeederDetails(totals),
			AvailableSlot: int64(totals.AvailableSlot), Inoperable: convertInoperableSites(configuration, &totals.Inoperable),
		}
		if b.isCurrent() {
			fleet.FleetLoad, fleet.UnknownShareCount = convertFeederTotals(totals, selectNewerOutput(status, b.output.Kilowatts)), totals.UnknownSiteCount
		}
	}
	if query.ListsZones {
		fleet.Zones = slices.DeleteFunc(zones, func(zone client.FleetZone) bool { return zone.SiteCounts == nil })
	}
	return fleet
}

func (b *fleetBuilder) buildHeader() client.Fleet {
	status := b.status
	fleet := client.Fleet{
		Controller: convertSite(b.configuration, status.ID), Slot: int64(status.Slot),
		Valid: status.Output.Valid, Shadow: b.outputCluster.Policy.IsShadow,
	}
	if !b.isCurrent() {
		fleet.NotArmedReason = cmp.Or(status.Reason, "no slot has been applied since the start")
		return fleet
	}
	fleet.UnnamedSiteCount = status.UnnamedSiteCount
	fleet.NeedsCommand, fleet.Restoring = status.Shedding.NeedsCommand, status.Shedding.IsRestoring
	fleet.OutputKilowatts = new(shares.SumOutput(b.outputCluster, b.output))
	fleet.GroupKilowatts = *fleet.OutputKilowatts - int64(b.output.Kilowatts)
	fleet.Levels = backend.ConvertLevels(b.outputCluster, status.Output.Levels)
	if status.Shedding.HasOrder {
		fleet.OrderKilowatts = new(int64(status.Shedding.Order.Kilowatts))
	}
	return fleet
}

func (b *fleetBuilder) getState(id model.NodeID) client.SiteState {
	status := b.status
	_, isCountedOut := b.absences[id]
	switch isOwn := id == status.ID; {
	case isOwn && status.Live:
		return client.SiteLive
	case isOwn && status.Maintenance != model.MaintenanceOff:
		return client.SiteMaintenance
	case isOwn:
		return client.SiteFenced
	case !b.isCurrent():
		return client.SiteUnknown
	case roster.Set(status.InMaintenance).Contains(id):
		return client.SiteMaintenance
	case isCountedOut || roster.Set(status.Unlisted).Contains(id):
		return client.SiteDown
	case roster.Set(status.Fenced).Contains(id):
		return client.SiteFenced
	}
	return client.SiteLive
}

func (b *fleetBuilder) buildSite(id model.NodeID) client.FleetSite {
	site := client.FleetSite{
		Site: convertSite(b.configuration, id), Zone: getZoneName(b.configuration, b.configuration.Cluster.Zones[id]),
		State: b.getState(id), Problem: b.problems[id],
	}
	if !b.isCurrent() || b.shares.GetTable(b.outputCluster).GetTotalLoad() == 0 {
		return site
	}
	share, available := b.shares.GetSiteKilowatts(b.outputCluster, id, b.output), backend.SumSheddableLoad(b.outputCluster, id)
	var deviation client.Deviation
	var shortfall int64
	if absence := b.absences[id]; site.State != client.SiteLive {
		deviation = computeDeviation(absence, share, site.State == client.SiteMaintenance)
		site.IsShareUnknown = !absence.IsKnown || deviation.LaterDeviation != client.LaterDeviation{}
		shortfall = deviation.UntakenKilowatts + deviation.UnconfirmedKilowatts
		available, site.IsShareUncertain = int64(share)-shortfall, absence.IsKnown && absence.MinKilowatts != absence.MaxKilowatts
	}
	site.FleetLoad = client.FleetLoad{
		AvailableKilowatts: &available, ShedKilowatts: new(int64(share) - shortfall), ShortfallKilowatts: &shortfall,
		UnconfirmedKilowatts: &deviation.UnconfirmedKilowatts, StrandedKilowatts: &deviation.StrandedKilowatts,
		LaterDeviation: deviation.LaterDeviation,
	}
	return site
}

// listAbsentSites returns the members that are known not to be live.
func (b *fleetBuilder) listAbsentSites() (sites []client.FleetSite) {
	for _, id := range b.configuration.Cluster.ListMembers() {
		if state := b.getState(id); state != client.SiteLive && state != client.SiteUnknown {
			sites = append(sites, b.buildSite(id))
		}
	}
	return sites
}

func addSite(totals *client.FleetTotals, site *client.FleetSite) {
	if totals.SiteCounts == nil {
		totals.SiteCounts = map[client.SiteState]int{}
		for _, state := range siteStates {
			totals.SiteCounts[state] = 0
		}
	}
	if totals.SiteCounts[site.State]++; site.IsShareUnknown {
		totals.UnknownShareCount++
	}
	if site.IsShareUncertain {
		totals.UncertainShareCount++
	}
	addOptional(&totals.AvailableKilowatts, site.AvailableKilowatts)
	addOptional(&totals.ShedKilowatts, site.ShedKilowatts)
	addOptional(&totals.ShortfallKilowatts, site.ShortfallKilowatts)
	addOptional(&totals.UnconfirmedKilowatts, site.UnconfirmedKilowatts)
	addOptional(&totals.StrandedKilowatts, site.StrandedKilowatts)
	totals.Add(site.LaterDeviation)
}

// addOptional leaves *sum nil until it gets a value that is not nil.
func addOptional(sum **int64, value *int64) {
	switch {
	case value == nil:
	case *sum == nil:
		*sum = new(*value)
	default:
		**sum += *value
	}
}

func matchesQuery(site *client.FleetSite, query client.FleetQuery) bool {
	hasState := slices.Contains([]string{"", client.AllSites, string(site.State)}, query.Sites) ||
		query.Sites == client.AbsentSites && site.State != client.SiteLive
	return hasState && (query.Zone == "" || strings.EqualFold(site.Zone, query.Zone)) &&
		(query.Name == "" || query.Name == strconv.Itoa(site.ID) || strings.Contains(foldName(site.Name), foldName(query.Name)))
}

// foldName removes the differences in letter case, Unicode normalization form and repeated white space.
func foldName(name string) string {
	return strings.Join(strings.Fields(norm.NFKC.String(cases.Fold().String(norm.NFKD.String(name)))), " ")
}
