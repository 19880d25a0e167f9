package check

import (
	"fmt"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
)

// Epoch is a committed configuration. Its parameters are those that the operator has asked for, not those that a controller states.
type Epoch struct {
	*model.Cluster
	Number    uint32
	StartSlot model.Slot
	Members   *bitset.BitSet
	// FileIndex is the index in history.Header.ListClusterFiles.
	FileIndex int
	// IsReplacement is set if the epoch keeps the cluster file of its predecessor, and only changes the substitutes.
	IsReplacement bool
	// hash is 0 until a controller has reported the epoch.
	hash model.ConfigurationHash
}

// EpochTable follows the epochs of a run.
type EpochTable struct {
	files       []*model.Cluster
	digests     []uint32
	isRequested []bool
	// epochs holds the epochs from 1 on. The newest can begin in the future.
	epochs []*Epoch
	size   uint
}

// NewEpochTable returns a table in which every slot belongs to epoch 1.
func NewEpochTable(header *history.Header) *EpochTable {
	table := &EpochTable{files: header.ListClusterFiles(), isRequested: make([]bool, len(header.Changes)+1), size: uint(header.CountControllers())}
	for _, file := range table.files {
		table.digests = append(table.digests, history.ComputeClusterDigest(file))
	}
	table.appendEpoch(0, 0, nil)
	return table
}

// appendEpoch takes an empty committee for that of the file.
func (t *EpochTable) appendEpoch(fileIndex int, startSlot model.Slot, committee []model.NodeID) {
	file := t.files[fileIndex]
	if len(committee) > 0 {
		file = new(*file)
		file.Committee, file.Substitutions = committee, nil
	}
	t.epochs = append(t.epochs, &Epoch{Cluster: file, Number: uint32(len(t.epochs) + 1), StartSlot: startSlot, Members: t.buildMemberSet(file), FileIndex: fileIndex})
}

func (t *EpochTable) buildMemberSet(file *model.Cluster) *bitset.BitSet {
	members := bitset.New(t.size)
	for _, id := range file.ListMembers() {
		members.Set(uint(id))
	}
	return members
}

// FindFileIndex returns the index of the cluster file with digest, or -1.
func (t *EpochTable) FindFileIndex(digest uint32) int { return slices.Index(t.digests, digest) }

// ApplyRecord takes a record of one of the three configuration kinds. It ignores one that contradicts the earlier ones, and returns how it does.
func (t *EpochTable) ApplyRecord(record *history.Record) (promise Promise, problem string) {
	fileIndex, newest := t.FindFileIndex(record.ClusterDigest), t.getNewest()
	switch {
	case fileIndex < 0:
		return PromiseValidity, "whose parameters are those of no cluster file of the run"
	case record.Kind == history.KindConfigurationRequested:
		t.isRequested[fileIndex] = true
		return 0, ""
	case t.FindByNumber(record.Epoch) != nil:
	case record.Epoch != newest.Number+1 || record.Slot <= newest.StartSlot:
		return PromiseAgreement, fmt.Sprintf("which does not follow epoch %d from slot %d", newest.Number, newest.StartSlot)
	case len(record.Excluded) > 0 && !admitsCommittee(t.files[fileIndex], record.Excluded):
		return PromiseValidity, "whose substitutes its cluster file does not permit"
	case fileIndex == newest.FileIndex && t.changesCommittee(newest, record.Excluded):
		t.appendEpoch(fileIndex, record.Slot, record.Excluded)
		t.getNewest().IsReplacement = true
	case !t.isRequested[fileIndex]:
		return PromiseValidity, "which no operator has requested"
	case slices.ContainsFunc(t.epochs, func(earlier *Epoch) bool { return earlier.FileIndex == fileIndex }):
		return PromiseValidity, "which repeats an earlier change"
	case t.files[fileIndex].GetSize() < newest.GetSize() || slices.ContainsFunc(newest.Removed, t.files[fileIndex].IsMember):
		return PromiseValidity, "which drops an id or reuses a removed one"
	default:
		t.appendEpoch(fileIndex, record.Slot, record.Excluded)
	}
	known := t.FindByNumber(record.Epoch)
	if known.FileIndex != fileIndex || known.StartSlot != record.Slot || known.hash != 0 && known.hash != record.ConfigurationHash {
		return PromiseAgreement, fmt.Sprintf("but that epoch has another configuration or start: cluster file %d from slot %d", known.FileIndex, known.StartSlot)
	}
	known.hash = record.ConfigurationHash
	return 0, ""
}

// admitsCommittee reports whether substitutes can turn the committee of file into committee.
func admitsCommittee(file *model.Cluster, committee []model.NodeID) bool {
	substituted := *file
	substituted.Committee, substituted.Substitutions = committee, nil
	return file.AcceptorTimeout != 0 && substituted.Validate() == nil
}

// changesCommittee reports whether epoch has other acceptors than committee or, if that is empty, than its cluster
// file.
func (t *EpochTable) changesCommittee(epoch *Epoch, committee []model.NodeID) bool {
	if len(committee) == 0 {
		committee = membership.GetCommittee(t.files[epoch.FileIndex])
	}
	return !membership.HaveSameMembers(membership.GetCommittee(epoch.Cluster), committee)
}

func (t *EpochTable) getNewest() *Epoch { return t.epochs[len(t.epochs)-1] }

// FindByNumber returns nil unless the epoch is committed.
func (t *EpochTable) FindByNumber(number uint32) *Epoch {
	if number == 0 || int(number) > len(t.epochs) {
		return nil
	}
	return t.epochs[number-1]
}

// GetEpoch returns the epoch of slot, as far as the records so far show it.
func (t *EpochTable) GetEpoch(slot model.Slot) *Epoch {
	index := len(t.epochs) - 1
	for index > 0 && t.epochs[index].StartSlot > slot {
		index--
	}
	return t.epochs[index]
}

// GetDecidingEpoch returns the epoch whose committee decides slot, and whose members, caps and confirmation count admit its proposals.
// For the first slot of an epoch, that is still the previous one.
func (t *EpochTable) GetDecidingEpoch(slot model.Slot) *Epoch { return t.GetEpoch(slot - 1) }

// listEpochs returns the epochs of the slots from first to last.
func (t *EpochTable) listEpochs(first, last model.Slot) []*Epoch {
	return t.epochs[t.GetEpoch(first).Number-1 : t.GetEpoch(last).Number]
}

// IsRemovalRequested reports whether an operator has applied a cluster file that removes the controller, whether or not it is in force.
func (t *EpochTable) IsRemovalRequested(id model.NodeID) bool {
	for index, file := range t.files {
		if t.isRequested[index] && slices.Contains(file.Removed, id) {
			return true
		}
	}
	return false
}
