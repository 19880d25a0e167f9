package epochs

import (
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// A build implements every protocol version up to its own, and follows the one in force. So builds can be replaced one at a time.
// A change raises the version only if every member is listed, and none states in its acknowledgement that its build is outdated.

// IsOutdated reports whether the controller's build does not implement the protocol version in force.
func (t *Tracker) IsOutdated() bool {
	return t.Catalog.GetCurrent().ProtocolVersion > t.MaxProtocolVersion
}

// checkVersion returns an error unless the origin may ask for the protocol version of next under the roster members.
func (t *Tracker) checkVersion(next *model.ConfigurationContent, members *roster.Roster) error {
	if next.ProtocolVersion < 1 || next.ProtocolVersion > t.MaxProtocolVersion {
		return fmt.Errorf("protocol_version=%d, expected 1 to %d with the build of controller %d", next.ProtocolVersion, t.MaxProtocolVersion, t.ctx.ID)
	}
	absent := slices.DeleteFunc(slices.Clone(members.Unlisted), func(id model.NodeID) bool { return !next.Cluster.IsMember(id) })
	if t.raisesVersion(next) && len(absent) > 0 {
		return fmt.Errorf("protocol_version=%d needs the support of every member, and the controllers %v are down or in maintenance; put them back or remove them", next.ProtocolVersion, absent)
	}
	return nil
}

func (t *Tracker) raisesVersion(next *model.ConfigurationContent) bool {
	return next.ProtocolVersion > t.Catalog.GetCurrent().ProtocolVersion
}
