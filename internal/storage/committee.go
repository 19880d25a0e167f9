package storage

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
)

const (
	committeeFileName = "committee"
	committeeRemedy   = "another committee could decide a slot a second time. Restore the cluster file with which this directory last ran " +
		"(controllers, their order and zones, max_faults, committee), and change the running cluster with `gridpact config apply`. " +
		"To start a different cluster, run `gridpact init` again and use new data directories"
)

// Committee holds the parameters that define the quorums. Votes and decisions mean nothing under others.
type Committee struct {
	// Members is ascending.
	Members     []model.NodeID
	MaxFaults   int
	ClusterSize int
}

// NewCommittee returns the committee of cluster.
func NewCommittee(cluster *model.Cluster) Committee {
	return Committee{Members: slices.Sorted(slices.Values(membership.GetCommittee(cluster))), MaxFaults: cluster.MaxFaults, ClusterSize: cluster.GetSize()}
}

// CheckMatch returns an error that wraps ErrWrongCommittee and names each difference between the stored committee c and configured.
func (c Committee) CheckMatch(configured Committee) error {
	var differences []string
	if c.ClusterSize != configured.ClusterSize {
		differences = append(differences, fmt.Sprintf("%d controllers, but the configuration has %d", c.ClusterSize, configured.ClusterSize))
	}
	if c.MaxFaults != configured.MaxFaults {
		differences = append(differences, fmt.Sprintf("max_faults=%d, but the configuration has %d", c.MaxFaults, configured.MaxFaults))
	}
	if !slices.Equal(c.Members, configured.Members) {
		differences = append(differences, fmt.Sprintf("a committee to which the configuration adds %v and from which it removes %v",
			subtractIDs(configured.Members, c.Members), subtractIDs(c.Members, configured.Members)))
	}
	if len(differences) == 0 {
		return nil
	}
	return fmt.Errorf("%w: it was written with %s; %s", ErrWrongCommittee, strings.Join(differences, ", and with "), committeeRemedy)
}

func subtractIDs(ids, removed []model.NodeID) []model.NodeID {
	return slices.DeleteFunc(slices.Clone(ids), func(id model.NodeID) bool { return slices.Contains(removed, id) })
}

// encodeCommittee returns the list of the cluster size, max_faults and the members.
func encodeCommittee(committee Committee) []byte {
	return encodeList(append([]model.NodeID{model.NodeID(committee.ClusterSize), model.NodeID(committee.MaxFaults)}, committee.Members...))
}

func decodeCommittee(payload []byte) (Committee, error) {
	values, isValid := decodeList(payload)
	if !isValid || len(values) < 3 {
		return Committee{}, newUnreadableFileError(committeeFileName)
	}
	return Committee{ClusterSize: int(values[0]), MaxFaults: int(values[1]), Members: values[2:]}, nil
}

// bindCommittee compares the stored committee with that of identity. If none is stored, or no vote or slot depends on it, it schedules the binding.
//
// An unreadable file is not replaced. So every start counts the votes as lost, and they join no quorum of a wrong cluster
// file, until peers have supplied a committed configuration.
func (d *dataDirectory) bindCommittee(identity Identity) error {
	payload, encoded := d.readOptionalFile(committeeFileName), encodeCommittee(identity.Committee)
	d.isCommitteeUnknown = payload == nil && slices.Contains(d.names, committeeFileName)
	if d.isCommitteeUnknown || len(identity.Committee.Members) == 0 || bytes.Equal(payload, encoded) {
		return nil
	}
	if payload != nil && (slices.ContainsFunc(d.names, isVoteFile) || !identity.IsFileOfLaterEpoch && slices.ContainsFunc(d.names, isSegmentFile)) {
		stored, err := decodeCommittee(payload)
		return cmp.Or(err, stored.CheckMatch(identity.Committee))
	}
	d.scheduleWrite(committeeFileName, encodeCheckedFile(committeeFileName, encoded))
	return nil
}
