package sim

import (
	"maps"
	"slices"

	"github.com/mistral-grid/gridpact/internal/lab/faults"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/membership"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
)

// Change is a change of the configuration that an operator submits once, at Origin in the measured slot SlotIndex.
type Change struct {
	SlotIndex int
	Origin    model.NodeID
	// Edit turns the configuration in force at Origin into the new one. It must not write to its lists.
	Edit func(*model.ConfigurationContent)
}

// configurationFiles holds the synced record of each epoch on one disk.
type configurationFiles map[uint32]model.ConfigurationRecord

func (f configurationFiles) listRecords() (records []model.ConfigurationRecord) {
	for _, epoch := range slices.Sorted(maps.Keys(f)) {
		records = append(records, f[epoch])
	}
	return records
}

// buildInitialCluster returns cluster without its last joinerCount controllers, and gives both the same committee.
func buildInitialCluster(cluster *model.Cluster, joinerCount int) model.Cluster {
	initial, size := *cluster, cluster.GetSize()-joinerCount
	if joinerCount > 0 {
		initial.Zones, initial.Links = initial.Zones[:size], initial.Links[:min(size, len(initial.Links))]
		initial.Committee = membership.GetCommittee(&initial)
		cluster.Committee = initial.Committee
	}
	return initial
}

// storeConfigurations syncs the records of the last engine call at once.
func (s *shard) storeConfigurations(host *controller) {
	if s.output.ConfigurationSequence == 0 {
		return
	}
	// An old disk shares the previous map.
	files := configurationFiles{}
	maps.Copy(files, host.disk.configurations)
	for _, record := range s.output.Configurations {
		files[record.Epoch] = record
	}
	host.disk.configurations = files
	host.process.engine.HandleConfigurationSync(host.clock.getInstant(s.now), s.output.ConfigurationSequence, &s.output)
}

// stopNonMember tells the checker that a controller is down.
func (s *shard) stopNonMember(host *controller) {
	s.beginFault(host, &faults.Step{Fault: &scenario.Fault{Action: scenario.ActionKill}})
}

// addNonMembers returns the controllers that a mark at host counts out, given the members of epoch among them.
func (s *shard) addNonMembers(host *controller, epoch uint32, excluded roster.Set) roster.Set {
	cluster := &s.topology.Cluster
	for _, configuration := range host.process.engine.ListConfigurations() {
		if configuration.Epoch == epoch {
			cluster = &configuration.Cluster
		}
	}
	others := slices.Clone(cluster.Removed)
	for id := cluster.GetSize(); id < len(s.controllers); id++ {
		others = append(others, model.NodeID(id))
	}
	return excluded.Union(others)
}

// applyChanges runs once in each slot, between windows. As an operator would, it starts the controllers that have been added, and stops those that have been removed.
func (s *simulation) applyChanges(slotIndex int) {
	for _, change := range s.options.Changes {
		origin := &s.controllers[change.Origin]
		if !origin.canAnswer() {
			continue
		}
		current := origin.process.engine.GetConfiguration()
		for ; s.launchedCount < current.Cluster.GetSize(); s.launchedCount++ {
			host := &s.controllers[s.launchedCount]
			host.shard.scheduleLaunch(host)
		}
		for _, id := range current.Cluster.Removed {
			if host := &s.controllers[id]; host.process != nil && s.getStatus(int(id)).Configuration.IsRemoved {
				host.shard.stopNonMember(host)
			}
		}
		if change.SlotIndex == slotIndex {
			submitted := &model.ConfigurationChange{BaseEpoch: current.Epoch, ConfigurationContent: current.ConfigurationContent}
			change.Edit(&submitted.ConfigurationContent)
			if _, err := origin.process.engine.SubmitConfiguration(origin.clock.getInstant(s.mainShard.now), submitted, &origin.shard.output); err != nil {
				s.mainShard.failRun("controller=%d refused the change: %v", origin.id, err)
			}
			origin.shard.applyOutput(origin)
		}
	}
}
