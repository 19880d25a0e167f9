package shedding

import (
	"cmp"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// describeLastSlot returns 0 for Forever.
func describeLastSlot(last model.Slot) model.Slot {
	return model.Slot(packBit(last != Forever, uint64(last)))
}

func containsSite(sites []model.NodeID, site model.NodeID) bool {
	_, isFound := slices.BinarySearch(sites, site)
	return isFound
}

// Describe names what keeps the output of s up. census is the newest one, and absent holds the ascending absent sites.
func (s *State) Describe(cluster *model.Cluster, census *Census, absent []model.NodeID) model.SheddingStatus {
	status := model.SheddingStatus{
		Setpoint: s.setpoint, Blocked: s.blocked, HasOrder: s.order.isPresent(), IsRestoring: uint64(s.policy.Output) > s.getTotalDemand(),
		IsReleasePending: s.pendingSlot != 0, NeedsCommand: s.NeedsCommand(),
	}
	if !s.setpoint.Present {
		status.RetainedKilowatts = s.retained
	}
	if order := s.order; status.HasOrder {
		status.Order = model.Hold{
			Kilowatts: order.Kilowatts, Owner: order.Origin, Interface: order.Interface, LastSlot: describeLastSlot(order.Last),
			HasOwner: order.HasOrigin, IsOwnerAbsent: order.HasOrigin && containsSite(absent, order.Origin),
		}
	}
	if s.floor > 0 {
		status.Bounds = s.listUnstatedBounds(cluster, census, absent)
		s.describeHolds(&status, census)
	}
	return status
}

// listUnstatedBounds returns model.SheddingStatus.Bounds.
func (s *State) listUnstatedBounds(cluster *model.Cluster, census *Census, absent []model.NodeID) (listed []model.SiteBound) {
	sites := mergeSites(absent, census.uncounted)
	if census.isIncomplete && len(census.uncounted) == maxUncountedSites {
		sites = cluster.ListMembers()
	}
	for _, site := range sites {
		bound, isAbsent, isUncounted := s.GetBound(site), containsSite(absent, site), containsSite(census.uncounted, site)
		// The census lists the lowest of the inheriting sites.
		if bound.Kilowatts > 0 && (isAbsent || isUncounted || site > slices.Max(census.uncounted)) {
			listed = append(listed, model.SiteBound{
				Site: site, Kilowatts: min(bound.Kilowatts, s.floor), LastSlot: describeLastSlot(bound.Last),
				IsAbsent: isAbsent, IsInherited: isUncounted && !isAbsent,
			})
		}
	}
	return listed
}

// describeHolds sets status.Holds to the highest of the stated holds and of status.Bounds, if they account for the floor.
func (s *State) describeHolds(status *model.SheddingStatus, census *Census) {
	var holds []model.Hold
	for _, request := range census.requests {
		isListed := func(bound model.SiteBound) bool {
			return bound.Site == request.Site && (bound.IsAbsent || bound.Kilowatts > request.Kilowatts)
		}
		if !slices.ContainsFunc(status.Bounds, isListed) {
			holds = append(holds, model.Hold{
				Kilowatts: min(request.Kilowatts, s.floor), Owner: request.Site, HasOwner: true,
				Interface: request.Interface, LastSlot: describeLastSlot(request.Last),
			})
		}
	}
	stated := holds
	for _, bound := range status.Bounds {
		if !slices.ContainsFunc(stated, func(hold model.Hold) bool { return hold.Owner == bound.Site }) {
			holds = append(holds, model.Hold{
				Kilowatts: bound.Kilowatts, Owner: bound.Site, HasOwner: true, IsOwnerAbsent: bound.IsAbsent,
				Interface: model.InterfaceUnknown, LastSlot: bound.LastSlot,
			})
		}
	}
	slices.SortStableFunc(holds, func(a, b model.Hold) int { return cmp.Compare(b.Kilowatts, a.Kilowatts) })
	if count := max(1, s.floorCount); len(holds) >= count && holds[count-1].Kilowatts == s.floor {
		status.Holds = holds[:count]
		return
	}
	status.Holds = []model.Hold{{Kilowatts: s.floor}}
	status.IsFallPending = census.IsPresent() && s.getStandingSetpoint() < s.floor
	status.AreOwnersUnknown = !status.IsFallPending
}
