package storage

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
)

// maxInstallLeadSlots is how far the start of an installed epoch may be after the installing host's present.
const maxInstallLeadSlots = model.Slot(time.Second / model.SlotDuration)

// InstallConfiguration stores the committed item in the directory of a stopped controller of the cluster clusterID, during currentSlot.
// It refuses a directory which shows that the cluster has, or may have, another configuration for that epoch or its slots. It can be repeated.
func InstallConfiguration(fs FS, directory, clusterID string, item *catalog.Item, currentSlot model.Slot) error {
	return useLockedDirectory(fs, directory, func(d *dataDirectory) error {
		if err := d.checkInstallation(clusterID, item, currentSlot); err != nil {
			return err
		}
		if err := d.deleteOtherPredecessor(item); err != nil {
			return err
		}
		return d.writeCheckedFile(formatConfigurationName(item.Epoch), item.Record)
	})
}

// CheckInstallation returns the refusal of InstallConfiguration, and writes nothing.
func CheckInstallation(fs FS, directory, clusterID string, item *catalog.Item, currentSlot model.Slot) error {
	return useLockedDirectory(fs, directory, func(d *dataDirectory) error { return d.checkInstallation(clusterID, item, currentSlot) })
}

func useLockedDirectory(fs FS, path string, use func(*dataDirectory) error) error {
	lock, err := fs.LockDirectory(path)
	if err == nil {
		var d *dataDirectory
		if d, err = readExistingDirectory(fs, path); err == nil {
			err = use(d)
		}
		err = errors.Join(err, lock.Close())
	}
	if err != nil {
		return fmt.Errorf("data directory %s: %w", path, err)
	}
	return nil
}

func (d *dataDirectory) checkInstallation(clusterID string, item *catalog.Item, currentSlot model.Slot) error {
	records, readError := d.readConfigurations(RecentEpochs)
	_, recovered, voteError := readVoteLog(d.fs, d.path)
	if err := errors.Join(d.checkOwner(Identity{ClusterID: clusterID, ControllerID: d.header.controllerID}), readError, voteError); err != nil {
		return err
	}
	slots := openHistory(d, 0)
	defer func() { _ = slots.closeSegments() }() // Nothing is written to them.
	switch newest := FindNewestCommitted(records); {
	case newest != nil && newest.Hash == item.Hash && newest.StartSlot == item.StartSlot:
		return nil
	case newest != nil && newest.Epoch >= item.Epoch:
		return fmt.Errorf("it holds another configuration as epoch %d, expected an epoch below %d; prepare the change from this directory, and install that record everywhere", newest.Epoch, item.Epoch)
	case newest != nil && newest.Epoch+1 == item.Epoch && newest.Predecessor == 0 && item.HasOtherBase(newest.Hash):
		return fmt.Errorf("the record was prepared from another epoch %d than it holds, so the cluster has continued from older data without one of the two; "+
			"empty this directory if it was absent then, and else %s, and prepare the change from this one", newest.Epoch, describeRemoval(item))
	case findCommittedEpoch(recovered.Votes) >= item.Epoch:
		return fmt.Errorf("its votes show epoch %d, which it could not store, expected an epoch below %d; %s, and prepare the change from the directory of any controller that has that epoch",
			findCommittedEpoch(recovered.Votes), item.Epoch, describeRemoval(item))
	case recovered.Seal.IsPresent() && recovered.Seal.Term >= item.Term:
		return fmt.Errorf("a change of the committee to epoch %d is under way; %s, and start the controllers to complete that change first", recovered.Seal.Successor.Epoch, describeRemoval(item))
	case item.StartSlot > currentSlot+maxInstallLeadSlots:
		return fmt.Errorf("the record starts at slot %d, but this host's clock is in slot %d; correct the clocks, %s, and prepare it again", item.StartSlot, currentSlot, describeRemoval(item))
	case slices.ContainsFunc(slots.segments.starts, func(start model.Slot) bool {
		return slots.hasRoundDecision(max(start, item.StartSlot), start+slots.segments.segmentSlots-1)
	}):
		return fmt.Errorf("the record starts at slot %d, expected a slot after all decisions; stop every controller, correct the clocks, %s, and prepare it again", item.StartSlot, describeRemoval(item))
	}
	return nil
}

// findCommittedEpoch returns the newest epoch that votes prove to be stored as committed on more than max_faults controllers, or 0 without votes.
func findCommittedEpoch(votes []model.Vote) (epoch uint32) {
	for _, vote := range votes {
		if state := vote.Value.Epoch; state.Stage == model.StageStarting {
			epoch = max(epoch, state.GetEpoch()-1)
		} else {
			epoch = max(epoch, state.GetEpoch())
		}
	}
	return epoch
}

func describeRemoval(item *catalog.Item) string {
	return fmt.Sprintf("delete the file %q from each directory that has taken this record", formatConfigurationName(item.Epoch))
}

// deleteOtherPredecessor deletes the newest epoch if it is an offline one from which item was not prepared.
// It can be a record that other directories refused. The controller fetches the true one from its peers.
func (d *dataDirectory) deleteOtherPredecessor(item *catalog.Item) error {
	records, err := d.readConfigurations(RecentEpochs)
	if newest := FindNewestCommitted(records); newest != nil && newest.Predecessor != 0 && newest.Epoch < item.Epoch && newest.Hash != item.Predecessor {
		return removeIfPresent(d.fs, filepath.Join(d.path, formatConfigurationName(newest.Epoch)))
	}
	return err
}
