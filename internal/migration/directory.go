package migration

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
)

// convertedFiles holds the contents of the files that replace those of a released version, by name.
type convertedFiles map[string][]byte

// convertDirectory writes nothing.
func (f *FS) convertDirectory(path string, source *storage.ConversionSource) (convertedFiles, error) {
	if f.isReadOnly {
		// A reader takes no state from the votes or the checkpoint.
		return convertedFiles{storage.IdentityFileName: source.EncodeIdentity(0)}, nil
	}
	reader, err := source.OpenReader()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	configurations, configurationError := source.ReadConfigurations()
	voteFiles, _, voteError := storage.ReadVoteFiles(f.FS, path)
	if err := errors.Join(configurationError, voteError, checkRole(source, f.committee)); err != nil {
		return nil, err
	}
	files := convertedFiles{storage.IdentityFileName: source.EncodeIdentity(inferPrunedEnd(source, reader))}
	// Every release after format 2 stored a configuration with its first decision.
	converter := valueConverter{isShadow: len(configurations) == 0 && reader.WasInShadowMode()}
	if source.HasVoteLog {
		for index, contents := range storage.ConvertVoteLog(padVoteFiles(voteFiles), converter.convertStoredVote) {
			files[storage.ListVoteFileNames()[index]] = contents
		}
	}
	if payload := source.ReadCheckedFile(storage.CheckpointFileName); payload != nil {
		files[storage.CheckpointFileName] = storage.ConvertCheckpoint(payload, converter.convertCheckpoint)
	}
	transitions := storage.DecodeTransitions(source.ReadCheckedFile(storage.TransitionsFileName))
	// Every release after format 3 stored a checkpoint with its first decision.
	if transitions.IDs == nil && files[storage.CheckpointFileName] == nil {
		transitions = inferTransitions(reader, configurations)
	}
	if transitions.IDs != nil {
		files[storage.TransitionsFileName] = storage.EncodeTransitionsFile(&transitions)
	}
	return files, nil
}

// padVoteFiles replaces the zeros that filled the unused entries before format 4. In a later log, zeros are corruption.
func padVoteFiles(files [2][]byte) [2][]byte {
	padding := []byte(storage.PaddingEntry)
	if bytes.Contains(files[0], padding) || bytes.Contains(files[1], padding) {
		return files
	}
	zeros := make([]byte, len(padding))
	for _, contents := range files {
		for entry := range slices.Chunk(contents, len(padding)) {
			if bytes.Equal(entry, zeros) {
				copy(entry, padding)
			}
		}
	}
	return files
}

// inferPrunedEnd counts the slots before the history as pruned, if the directory has recorded no deletions.
func inferPrunedEnd(source *storage.ConversionSource, reader *storage.Reader) model.Slot {
	if source.HasRetention {
		return 0
	}
	oldest, newest, _ := reader.GetSlotRange()
	return min(oldest, newest+1-model.MinRetentionSlots)
}

// checkRole detects a changed committee in a directory of format 1, in which exactly the acceptors have a vote log.
func checkRole(source *storage.ConversionSource, committee []model.NodeID) error {
	const remedy = "another committee could decide a slot a second time, so restore the cluster file with which it last ran"
	switch isAcceptor := slices.Contains(committee, source.ControllerID); {
	case source.Version != 1 || len(committee) == 0:
	case source.HasVoteLog && !isAcceptor:
		return fmt.Errorf("%w: it has a vote log, but controller %d is not in the configured committee; %s",
			storage.ErrWrongCommittee, source.ControllerID, remedy)
	case !source.HasVoteLog && isAcceptor && source.HasHistory:
		return fmt.Errorf("%w: it has a history and no vote log, but controller %d is in the configured committee; %s. "+
			"If the cluster file is unchanged, run the previous release until this controller has voted",
			storage.ErrWrongCommittee, source.ControllerID, remedy)
	}
	return nil
}
