package api

import (
	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shares"
)

func (s *service) convertStatus(status model.Status) client.Status {
	configuration, countedOut := s.backend.GetConfiguration(), s.events.getCountedOut()
	bounds, boundSites := convertBounds(configuration, status.Shedding.Bounds)
	reply := client.Status{
		ID:                       int(status.ID),
		Name:                     configuration.GetName(status.ID),
		Slot:                     int64(status.Slot),
		Epoch:                    int64(status.Epoch),
		Live:                     status.Live,
		Armed:                    status.Output.Armed,
		Reason:                   status.Reason,
		VotingProblem:            status.VotingProblem,
		PendingReason:            status.PendingReason,
		Roles:                    []string{},
		Output:                   convertOutput(configuration, status.Output, status.Slot),
		Holds:                    []client.Hold{},
		Blocked:                  convertSites(configuration, status.Shedding.Blocked),
		IsReleasePending:         status.Shedding.IsReleasePending,
		NeedsCommand:             status.Shedding.NeedsCommand,
		Bounds:                   bounds,
		AbsentGroups:             boundSites,
		IsSheddingStateUnknown:   status.Shedding.IsUnknown,
		IsFallPending:            status.Shedding.IsFallPending,
		RetainedKilowatts:        int64(status.Shedding.RetainedKilowatts),
		UnservedRequest:          s.events.requests.findUnservedRequest(&status),
		Restoring:                status.Shedding.IsRestoring,
		OverloadState:            status.OverloadState,
		StrideSlots:              int(status.Stride.CountSlots()),
		StrideReason:             status.StrideReason,
		ActionTimeMilliseconds:   status.ActionTime.Milliseconds(),
		ActionDelaySlots:         status.ActionDelay,
		Link:                     convertLinkStatus(status.Link),
		ClockVerified:            status.ClockVerified,
		ClockOffsetMilliseconds:  convertToTruncatedMilliseconds(status.ClockOffset),
		NewestDecidedSlot:        int64(status.NewestDecidedSlot),
		Maintenance:              client.MaintenanceState(status.Maintenance.GetName()),
		InMaintenance:            convertIDs(status.InMaintenance),
		Version:                  s.getVersion(&status),
		Unlisted:                 convertIDs(status.Unlisted),
		Weak:                     convertIDs(status.Weak),
		CountedOut:               convertIDs(countedOut),
		CountedOutLoadKilowatts:  sumSheddableLoad(&configuration.Cluster, countedOut),
		CountedOutShareKilowatts: sumShares(&configuration.GetOutputConfiguration(status.Output).Cluster, countedOut, status.Output.GetOutput()),
		Balance:                  computeBalance(configuration, &status, status.Output.Kilowatts),
		PeerProblems:             []client.PeerProblem{},
		Counters:                 client.Counters(status.Counters),
		Host:                     convertHost(status.Host),
		Usage:                    convertUsage(status.Host.Usage),
		Configuration: client.ConfigurationStatus{
			Stage: status.Configuration.Stage.GetName(), IsFetching: status.Configuration.IsFetching, IsRemoved: status.Configuration.IsRemoved, ClusterFile: configuration.FileState,
		},
	}
	reply.Committee = convertCommittee(configuration, &status)
	reply.Balance.Feeders = computeFeederBalance(configuration, &status)
	for _, order := range status.GroupOrders {
		reply.GroupOrders = append(reply.GroupOrders, convertGroupOrder(&configuration.Cluster, order))
	}
	for _, role := range status.Roles {
		reply.Roles = append(reply.Roles, string(role))
	}
	if setpoint := status.Shedding.Setpoint; setpoint.Present {
		reply.Setpoint = &client.Setpoint{Kilowatts: int64(setpoint.Kilowatts), Proposer: convertSite(configuration, setpoint.Proposer)}
	}
	for _, hold := range status.Shedding.Holds {
		reply.Holds = append(reply.Holds, convertHold(configuration, hold))
	}
	if status.Shedding.HasOrder {
		reply.Order = new(convertHold(configuration, status.Shedding.Order))
	}
	for _, problem := range status.PeerProblems {
		reply.PeerProblems = append(reply.PeerProblems, client.PeerProblem{ID: int(problem.ID), Name: configuration.GetName(problem.ID), Reason: problem.Reason})
	}
	return reply
}

func (s *service) getVersion(status *model.Status) client.Version {
	return client.Version{
		Build: s.credentials.options.BuildVersion, ProtocolVersion: s.backend.GetConfiguration().Record.ProtocolVersion, MaxProtocolVersion: status.Configuration.MaxProtocolVersion,
	}
}

func convertOutput(configuration *backend.Configuration, actuation model.Actuation, currentSlot model.Slot) client.Output {
	output := configuration.NewOutput(actuation, 0)
	reply := client.Output{
		Slot:       int64(output.Slot),
		Shadow:     output.IsShadow,
		KnownDepth: int(output.KnownDepth),
		Valid:      output.Valid,
		ValidUntil: convertOptionalTime(output.ValidUntil),
		ChangedAt:  convertOptionalTime(output.ChangedAt),
	}
	if output.Slot == 0 {
		return reply
	}
	reply.SetpointKilowatts, reply.IntendedKilowatts = new(int64(output.EquipmentKilowatts)), new(int64(output.Kilowatts))
	reply.TotalKilowatts, reply.Levels = describeLevels(&configuration.GetOutputConfiguration(actuation).Cluster, actuation.GetOutput())
	reply.AgeMilliseconds = new(int64(max(currentSlot-output.Slot, 0)) * model.SlotDuration.Milliseconds())
	if output.HasShare {
		reply.ShareKilowatts, reply.IntendedShareKilowatts = new(int64(output.ShareKilowatts)), new(int64(output.IntendedShareKilowatts))
	}
	return reply
}

// sumSheddableLoad returns nil if cluster lists no sheddable load.
func sumSheddableLoad(cluster *model.Cluster, ids []model.NodeID) *int64 {
	if len(cluster.Policy.SheddableKilowatts) == 0 {
		return nil
	}
	return new(backend.SumSheddableLoad(cluster, ids...))
}

// sumShares returns the part of output that the equipment of the controllers ids is to shed, or nil if cluster lists no sheddable load.
func sumShares(cluster *model.Cluster, ids []model.NodeID, output model.Output) *int64 {
	if len(cluster.Policy.SheddableKilowatts) == 0 {
		return nil
	}
	var sum int64
	siteKilowatts := shares.DivideOutput(cluster, shares.GetEquipmentOutput(cluster, output)).SiteKilowatts
	for _, id := range ids {
		if int(id) < len(siteKilowatts) {
			sum += int64(siteKilowatts[id])
		}
	}
	return &sum
}

func convertSites(configuration *backend.Configuration, ids []model.NodeID) []client.Site {
	sites := make([]client.Site, len(ids))
	for index, id := range ids {
		sites[index] = convertSite(configuration, id)
	}
	return sites
}

func convertSite(configuration *backend.Configuration, id model.NodeID) client.Site {
	return client.Site{ID: int(id), Name: configuration.GetName(id)}
}

func convertHold(configuration *backend.Configuration, hold model.Hold) client.Hold {
	reply := client.Hold{Kilowatts: int64(hold.Kilowatts), IsOwnerAbsent: hold.IsOwnerAbsent}
	if hold.HasOwner {
		reply.Owner, reply.Interface = new(convertSite(configuration, hold.Owner)), hold.Interface.String()
	}
	if hold.LastSlot != 0 {
		reply.LastSlot = new(int64(hold.LastSlot))
	}
	return reply
}

func convertBounds(configuration *backend.Configuration, bounds []model.SiteBound) ([]client.Bound, []client.Site) {
	replies, sites := make([]client.Bound, len(bounds)), make([]client.Site, len(bounds))
	for index, bound := range bounds {
		sites[index] = convertSite(configuration, bound.Site)
		replies[index] = client.Bound{Site: sites[index], Kilowatts: int64(bound.Kilowatts), Cause: getBoundCause(bound)}
		if bound.LastSlot != 0 {
			replies[index].LastSlot = new(int64(bound.LastSlot))
		}
	}
	return replies, sites
}

func getBoundCause(bound model.SiteBound) client.BoundCause {
	switch {
	case bound.IsAbsent:
		return client.BoundAbsent
	case bound.IsInherited:
		return client.BoundRestarted
	default:
		return client.BoundUncounted
	}
}

func convertLinkStatus(link model.LinkStatus) client.LinkStatus {
	reply := client.LinkStatus{Declared: convertLink(link.Declared), Scheduled: convertLink(link.Scheduled)}
	if link.MeasuredRoundTrip != 0 {
		reply.Measured.RoundTripMilliseconds = new(convertToTruncatedMilliseconds(link.MeasuredRoundTrip))
		reply.Measured.LossPercent = new(link.MeasuredLossPercent)
	}
	if link.MeasuredRateKbitPerSecond != 0 {
		reply.Measured.RateKbitPerSecond = new(link.MeasuredRateKbitPerSecond)
	}
	return reply
}

func convertLink(link model.Link) client.Link {
	return client.Link{
		RateKbitPerSecond: link.RateKbitPerSecond, LossPercent: link.LossPercent, BudgetPerSlot: link.BudgetPerSlot,
		OverheadBytes: link.OverheadBytes, IsMetered: link.IsMetered, IsEdge: link.IsEdge, CPUFactor: link.CPUFactor,
		DelayMilliseconds: convertToTruncatedMilliseconds(link.Delay), JitterMilliseconds: convertToTruncatedMilliseconds(link.Jitter),
	}
}
