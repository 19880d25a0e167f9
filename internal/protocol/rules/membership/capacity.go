package membership

import (
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

const (
	minAcceptorBudget            = 24
	minAcceptorRateKbitPerSecond = 64
	// CoordinatorBudgetMargin is what a coordinator or a head needs per slot beyond one datagram for each acceptor of a majority.
	CoordinatorBudgetMargin = 14
	capacityNote            = "; a budget counts only as far as rate_kbit_s carries it, with overhead_bytes"
	// minCoordinatorCount is the smallest set over which the coordinators rotate.
	minCoordinatorCount = 8
)

func canCarryAcceptor(link model.Link) bool {
	return !link.IsEdge && link.GetCapacity() >= minAcceptorBudget && link.RateKbitPerSecond >= minAcceptorRateKbitPerSecond
}

// CheckCapacity returns an error if the declared links of a valid cluster cannot carry its acceptors or its coordinators.
func CheckCapacity(cluster *model.Cluster) error {
	size := cluster.CountMembers()
	quorums := consensus.NewQuorums(size, cluster.MaxFaults)
	coordinatorBudget := quorums.Majority + CoordinatorBudgetMargin
	var acceptorCount, coordinatorCount int
	for _, id := range cluster.ListMembers() {
		link := cluster.GetLink(id)
		if canCarryAcceptor(link) {
			acceptorCount++
		}
		if !link.IsEdge && link.GetCapacity() >= coordinatorBudget {
			coordinatorCount++
		}
	}
	if acceptorCount < quorums.CommitteeSize {
		return fmt.Errorf("max_faults=%d needs %d acceptors with rate_kbit_s of at least %d and budget_per_slot of at least %d, but %d controllers have such a link"+capacityNote,
			cluster.MaxFaults, quorums.CommitteeSize, minAcceptorRateKbitPerSecond, minAcceptorBudget, acceptorCount)
	}
	if required := min(cluster.CountCoreSites(), minCoordinatorCount); coordinatorCount < required {
		return fmt.Errorf("max_faults=%d needs %d controllers with budget_per_slot of at least %d to coordinate, but %d have such a link"+capacityNote,
			cluster.MaxFaults, required, coordinatorBudget, coordinatorCount)
	}
	for _, id := range slices.Concat(GetCommittee(cluster), cluster.GetDeclaredCommittee()) {
		if link := cluster.GetLink(id); !canCarryAcceptor(link) {
			return fmt.Errorf("acceptor id=%d has rate_kbit_s=%.12g and budget_per_slot=%d, expected at least %d and %d"+capacityNote,
				id, link.RateKbitPerSecond, link.BudgetPerSlot, minAcceptorRateKbitPerSecond, minAcceptorBudget)
		}
	}
	return nil
}

// NarrowCapacity is the number of datagrams per slot below which a link is narrow.
// It is about what an acceptor receives in a slot in which each item is requested once from all who may send it.
const NarrowCapacity = 32
