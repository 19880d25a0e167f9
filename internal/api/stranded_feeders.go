package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/admission"
	"github.com/mistral-grid/gridpact/internal/api/fleetview"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shares"
)

// absentLoadTimeout bounds the delay that the keeper's answers add to the reply to a command.
const absentLoadTimeout = time.Second

// fetchStrandedLoad sets the range of the load that stays off after a command that leads to outputKilowatts.
// previous is the status before the command. The lower bound omits closing breakers. Incomplete totals give no upper bound.
func (s *service) fetchStrandedLoad(ctx context.Context, balance *client.Balance, previous, status *model.Status, outputKilowatts uint32) {
	totals := &status.Feeders
	balance.StrandedKilowatts = totals.StrandedKilowatts - totals.ClosingKilowatts
	// Totals from before a rise that this command ends lack the feeders that it has opened.
	previousKilowatts := shares.GetEquipmentKilowatts(&s.backend.GetConfiguration().Cluster, previous.Output.Kilowatts)
	precedesRise := max(totals.OutputKilowatts, outputKilowatts) < previousKilowatts && totals.Slot < previous.Slot
	hasUpperBound := totals.UnknownSiteCount == 0 && !precedesRise && !fleetview.IsMeasurementOutdated(int64(totals.Slot), int64(status.Slot))
	// The load that a fall strands at absent sites is at first shed in the totals, and then closing.
	isFalling := max(totals.OutputKilowatts, previousKilowatts) > outputKilowatts || totals.ClosingKilowatts > 0
	if isFalling || outputKilowatts == 0 {
		// The totals do not show how much of the absent sites' load they have as stranded, so a sum could count it twice.
		balance.StrandedKilowatts = max(balance.StrandedKilowatts, s.fetchAbsentFeederLoad(ctx, status, outputKilowatts))
	}
	if isFalling && hasUpperBound {
		// Any open feeder that the output does not need can stay open, such as an inhibited one. The totals show that after the breaker timeout.
		surplusKilowatts := max(totals.ShedKilowatts-int64(outputKilowatts), 0) + totals.PendingKilowatts + totals.StrandedKilowatts
		balance.PossiblyStrandedKilowatts = max(surplusKilowatts-balance.StrandedKilowatts, 0)
	}
	balance.IsStrandedLoadIncomplete = !hasUpperBound || balance.PossiblyStrandedKilowatts > 0
}

// fetchAbsentFeederLoad returns the stranded load of the unlisted, the fenced and the removed sites at outputKilowatts,
// as far as they or the keeper answer in time.
func (s *service) fetchAbsentFeederLoad(ctx context.Context, status *model.Status, outputKilowatts uint32) (kilowatts int64) {
	configuration := s.backend.GetConfiguration()
	absent := roster.Set(status.Unlisted).Union(status.Fenced)
	// The totals always have a removed site's load as stranded. Without any, the keeper can give no answer.
	if status.Feeders.StrandedKilowatts > 0 {
		absent = absent.Union(configuration.Cluster.Removed)
	}
	sites := slices.DeleteFunc(slices.Clone(absent), func(id model.NodeID) bool {
		start, end := configuration.Cluster.Policy.Feeders.FindSite(id)
		return start == end
	})
	if len(sites) == 0 {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, absentLoadTimeout)
	defer cancel()
	results, _ := s.backend.FetchFeeders(ctx, configuration.Record.Epoch, sites) // A stopping controller has no results.
	for _, result := range results {
		if page := result.Page; page != nil && outputKilowatts == 0 {
			kilowatts += page.ShedKilowatts + page.StrandedKilowatts
		} else if page != nil {
			kilowatts += page.StrandedKilowatts
		}
	}
	return kilowatts
}

// checkStrandedFeeders refuses a table that drops the point of a feeder that can be open, because no command or figure
// would concern that breaker again.
func (s *service) checkStrandedFeeders(request *http.Request, next *model.Cluster) error {
	current := s.backend.GetConfiguration()
	isDropped := func(feeder model.Feeder) bool {
		_, found := slices.BinarySearchFunc(next.Policy.Feeders, feeder, model.CompareFeeders)
		return !found && next.IsMember(feeder.Site)
	}
	var sites []model.NodeID
	for _, feeder := range current.Cluster.Policy.Feeders {
		if isDropped(feeder) {
			sites = append(sites, feeder.Site)
		}
	}
	status, err := s.backend.GetStatus(request.Context())
	// The totals can still be those of an event that has just ended.
	if err != nil || len(sites) == 0 || status.Feeders.StrandedKilowatts+status.Feeders.ShedKilowatts == 0 {
		return err
	}
	admission.LeaveLane(request)
	defer admission.EnterDefaultLane(request)
	for sites = slices.Compact(sites); len(sites) > 0 && err == nil; {
		var results []backend.RemoteSite
		results, err = s.backend.FetchFeeders(request.Context(), current.Record.Epoch, sites)
		for _, result := range results {
			if mayHaveOpenFeeder(result.Page, current.ListFeeders(result.ID, getFeederStatuses(result.Page)), isDropped) {
				return fmt.Errorf("%w: site %s can have an open feeder whose point this change removes; wait until its breaker "+
					"reports closed, or keep its row with the priority exempt", model.ErrRefused, current.GetName(result.ID))
			}
		}
		if sites = sites[len(results):]; err == nil {
			err = request.Context().Err()
		}
	}
	return err
}

func getFeederStatuses(page *model.FeederPage) []model.FeederStatus {
	if page == nil {
		return nil
	}
	return page.Feeders
}

// mayHaveOpenFeeder takes a nil page for a site without an answer. The page of a row has no positions.
func mayHaveOpenFeeder(page *model.FeederPage, feeders []backend.Feeder, isSelected func(model.Feeder) bool) bool {
	return (page == nil || page.ShedKilowatts+page.StrandedKilowatts > 0) && slices.ContainsFunc(feeders, func(feeder backend.Feeder) bool {
		return isSelected(feeder.Feeder) && feeder.Reading.Breaker != model.BreakerClosed
	})
}
