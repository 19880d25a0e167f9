package storage

import (
	"errors"
	"fmt"

	"github.com/mistral-grid/gridpact/internal/protocol/catalog"
)

// InstallConfiguration stores the committed item in the directory of a stopped controller of the cluster clusterID.
// It refuses a directory which shows that the cluster has, or may have, another configuration for that epoch. It can be repeated.
func InstallConfiguration(fs FS, directory, clusterID string, item *catalog.Item) error {
	lock, err := fs.LockDirectory(directory)
	if err == nil {
		err = errors.Join(installConfiguration(fs, directory, clusterID, item), lock.Close())
	}
	if err != nil {
		return fmt.Errorf("data directory %s: %w", directory, err)
	}
	return nil
}

func installConfiguration(fs FS, path, clusterID string, item *catalog.Item) error {
	d, err := readExistingDirectory(fs, path)
	if err != nil {
		return err
	}
	records, readError := d.readConfigurations(RecentEpochs)
	_, recovered, voteError := readVoteLog(fs, path)
	if err := errors.Join(d.checkOwner(Identity{ClusterID: clusterID, ControllerID: d.header.controllerID}), readError, voteError); err != nil {
		return err
	}
	switch newest := FindNewestCommitted(records); {
	case d.header.version != formatVersion:
		return fmt.Errorf("%w: version=%d, expected %d; start this release on it once", ErrUnsupportedFormat, d.header.version, formatVersion)
	case newest != nil && newest.Epoch >= item.Epoch && (newest.Hash != item.Hash || newest.StartSlot != item.StartSlot):
		return fmt.Errorf("it holds another configuration as epoch %d, expected an epoch below %d; prepare the change from this directory, and install that record everywhere", newest.Epoch, item.Epoch)
	case recovered.Seal.IsPresent() && recovered.Seal.Term >= item.Term:
		return fmt.Errorf("a change of the committee to epoch %d is under way, and must be completed first", recovered.Seal.Successor.Epoch)
	}
	return d.writeCheckedFile(formatConfigurationName(item.Epoch), item.Record)
}
