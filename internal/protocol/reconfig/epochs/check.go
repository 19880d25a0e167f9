package epochs

import (
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// completeSuccessor sets the committee of content, or returns why a running cluster cannot change from current to
// content.
func completeSuccessor(current *model.Cluster, content *model.ConfigurationContent) error {
	next := &content.Cluster
	switch index := slices.IndexFunc(current.Removed, next.IsMember); {
	case next.GetSize() < current.GetSize():
		return fmt.Errorf("the configuration has %d ids, expected at least the %d in force: a removed controller keeps its id", next.GetSize(), current.GetSize())
	case index >= 0:
		return fmt.Errorf("controller %d was removed, and an id is never reused; add the site under a new id", current.Removed[index])
	}
	if err := next.Validate(); err != nil {
		return err
	}
	if !content.IsReplacement() {
		membership.UpdateCommittee(current, next)
	}
	return overlay.CheckCapacityChange(current, next)
}

// checkAbsences returns an error if next would end the certificates that current allows under the roster members.
func checkAbsences(current *model.Cluster, next *model.Configuration, members *roster.Roster) error {
	absent := members.OmitInTransition(members.Unlisted)
	remaining := slices.DeleteFunc(slices.Clone(absent), func(id model.NodeID) bool { return !next.Cluster.IsMember(id) })
	if len(absent) <= current.MaxExcluded && len(remaining) > next.Cluster.MaxExcluded {
		return fmt.Errorf("max_excluded=%d, expected at least the %d controllers that are down: no setpoint could be applied", next.Cluster.MaxExcluded, len(remaining))
	}
	return nil
}

// checkShares returns an error if next gives a share of the output to more absent sites than a certificate may count out, and to more than current does.
// A site that has not joined yet is exempt from that limit in the certificates, so outputs would be valid however much load nobody sheds.
func checkShares(current, next *model.Cluster, members *roster.Roster) error {
	countAbsentShares := func(cluster *model.Cluster) (count int) {
		for index, kilowatts := range cluster.Policy.SheddableKilowatts {
			if id := model.NodeID(index); kilowatts > 0 && cluster.IsMember(id) && (!current.IsMember(id) || !members.Lists(id)) {
				count++
			}
		}
		return count
	}
	if count := countAbsentShares(next); count > max(next.MaxExcluded, countAbsentShares(current)) {
		return fmt.Errorf("%d sites that are new or down would have a share of the output, expected at most max_excluded=%d; "+
			"add fewer at once, or add them with sheddable_kw 0 and set their loads once they run", count, next.MaxExcluded)
	}
	return nil
}

// buildSuccessor returns the configuration that follows current, or why there can be none with content. An empty committee keeps as much of the current one as it can.
func buildSuccessor(current *model.Configuration, content model.ConfigurationContent, origin model.NodeID, members *roster.Roster) (*catalog.Item, error) {
	if len(content.Author) > model.MaxAuthorBytes {
		return nil, fmt.Errorf("author has %d bytes, expected at most %d", len(content.Author), model.MaxAuthorBytes)
	}
	if err := completeSuccessor(&current.Cluster, &content); err != nil {
		return nil, err
	}
	next := model.Configuration{Epoch: current.Epoch + 1, ConfigurationContent: content, Origin: origin, Term: model.TermID(current.Epoch), BaseHash: current.Hash}
	if content.Cluster.MaxFaults == current.Cluster.MaxFaults && slices.Equal(content.Cluster.Committee, current.Cluster.Committee) {
		next.Term, next.TermFirstSlot = current.Term, current.GetTermFirstSlot()
	}
	item := catalog.NewItem(next)
	// The origin runs on what its peers will read.
	var err error
	item.Configuration, err = catalog.ParseRecord(item.Record)
	return item, err
}
