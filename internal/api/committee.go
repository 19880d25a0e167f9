package api

import (
	"context"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// replacementTimeout is how long an operator's change waits for automatic ones. It exceeds the time after which the
// cluster abandons a preparation.
const replacementTimeout = 150 * time.Second

func listAbsentAcceptors(cluster *model.Cluster, status *model.Status) []int {
	ids := []int{}
	for _, id := range status.Unlisted {
		if slices.Contains(cluster.Committee, id) {
			ids = append(ids, int(id))
		}
	}
	return ids
}

func convertCommittee(configuration *backend.Configuration, status *model.Status) client.CommitteeStatus {
	cluster := &configuration.Cluster
	committee := client.CommitteeStatus{
		AcceptorCount: len(cluster.Committee), Absent: listAbsentAcceptors(cluster, status),
		Substitutions: []client.Substitution{}, TimeoutMilliseconds: cluster.AcceptorTimeout.Milliseconds(),
		IsReplacing: status.Configuration.IsReplacing,
	}
	for _, entry := range cluster.Substitutions {
		committee.Substitutions = append(committee.Substitutions, client.Substitution{
			Acceptor: convertSite(
				configuration,
				entry.Acceptor,
			), Substitute: convertSite(configuration, entry.Substitute),
		})
	}
	return committee
}

func (s metricSink) addCommittee(cluster *model.Cluster, status *model.Status) {
	s.addGauge("acceptors", "Size of the committee.", float64(len(cluster.Committee)))
	s.addGauge("absent_acceptors", "Acceptors in force that the newest roster does not list.",
		float64(len(listAbsentAcceptors(cluster, status))))
	s.addGauge("substitute_acceptors", "Seats that the cluster has given to other sites than the declared acceptors.",
		float64(len(cluster.Substitutions)))
}

// waitForReplacement follows an operator's change of baseEpoch that was superseded. It waits while the rival is, or can
// be, an automatic change, and reports whether it was one. The operator's change should then be tried again.
func (s *service) waitForReplacement(ctx context.Context, baseEpoch uint32) (wasReplacement bool) {
	for {
		status, err := s.backend.GetStatus(ctx)
		if err != nil {
			return false
		}
		state := &status.Configuration
		wasReplacement = wasReplacement || state.IsReplacing
		isRivalUnknown := state.Stage.IsPending() && state.Pending == nil
		if !state.IsReplacing && !isRivalUnknown {
			current := s.backend.GetConfiguration().Record
			return wasReplacement || current.Epoch > baseEpoch && current.IsReplacement()
		}
		if !timeutil.SleepUnlessDone(ctx, model.SlotDuration) {
			return false
		}
	}
}
