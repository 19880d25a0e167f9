package replacement

import (
	"bytes"
	"reflect"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
)

// Author is that of every automatic change.
const Author = "acceptor-replacement"

// BuildChange returns the change that answers request, or nil if no site can take a seat. Its time grows with the
// cluster, so a driver calls it outside its event loop.
func BuildChange(request *model.ReplacementRequest) *model.ConfigurationChange {
	base, cluster := request.Base, membership.PlanSubstitutions(request)
	if slices.Equal(cluster.Substitutions, base.Cluster.Substitutions) {
		return nil
	}
	return &model.ConfigurationChange{BaseEpoch: base.Epoch, ConfigurationContent: model.ConfigurationContent{
		Cluster: cluster, ProtocolVersion: base.ProtocolVersion, Attachment: base.Attachment,
		Author: Author, EditedEpoch: base.GetEditedEpoch(),
	}}
}

// IsPermitted reports whether next is an automatic change of current, from one of its acceptors, that changes only the
// substitutes. Such a change needs no origin in Cluster.CommandSites, which may all be dead.
func IsPermitted(current, next *model.Configuration) bool {
	before, after := current.Cluster, next.Cluster
	if before.AcceptorTimeout == 0 || !slices.Contains(before.Committee, next.Origin) ||
		next.EditedEpoch != current.GetEditedEpoch() || next.Author != Author ||
		next.ProtocolVersion != current.ProtocolVersion || !bytes.Equal(next.Attachment, current.Attachment) {
		return false
	}
	before.DropSubstitutions()
	after.DropSubstitutions()
	// Reflection would take tens of milliseconds for a large table.
	hasSameFeeders := slices.Equal(before.Policy.Feeders, after.Policy.Feeders)
	before.Policy.Feeders, after.Policy.Feeders = nil, nil
	return hasSameFeeders && reflect.DeepEqual(before, after)
}
