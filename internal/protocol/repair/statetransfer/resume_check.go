package statetransfer

import (
	"errors"
	"fmt"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// CheckResume returns an error while a resume could start a second cluster, or ignore the data of a running controller.
func (t *Transfer) CheckResume() error {
	err := t.checkSilentMembers()
	switch {
	case !t.isNewerPeerRunning():
		return err
	case err == nil:
		return errors.New(t.DescribeNewerPeer())
	default:
		return fmt.Errorf("%s. Also, %w", t.DescribeNewerPeer(), err)
	}
}

// checkSilentMembers returns an error if the cluster has run, no controller that answers has data, and the silent ones
// can be a running cluster. That is the state of sites that no change has added yet, if they are cut off from the members.
func (t *Transfer) checkSilentMembers() error {
	if t.read == nil || !t.log.HasClusterRun() || t.log.GetDiskStatus().HasData {
		return nil
	}
	const remedy = "If this site is new, add it with `gridpact config apply` at a member. Otherwise start or reconnect the others"
	cluster := t.read.term.Cluster
	// A choice to act through a mass loss must not make a second cluster easier to start.
	maxSilentCount := min(cluster.MaxExcluded, 2*cluster.MaxFaults)
	if silentCount := cluster.CountMembers() - len(t.read.hasAnswered); silentCount > maxSilentCount {
		return fmt.Errorf("no reachable controller has data, and %d have not answered, expected at most %d, "+
			"the lower of max_excluded and twice max_faults. %s", silentCount, maxSilentCount, remedy)
	}
	// New sites have the highest IDs, so a member up to lastID belongs to every cluster that the file can extend.
	lastID := max(findLowestMember(cluster), model.MinControllers-1)
	for id := range lastID + 1 {
		if t.read.hasAnswered[id] {
			return nil
		}
	}
	return fmt.Errorf("no reachable controller has data, and no member with an id up to %d has answered, expected at least one. %s",
		lastID, remedy)
}
