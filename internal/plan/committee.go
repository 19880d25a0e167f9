package plan

import (
	"fmt"
	"strings"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
)

// Committee states which simultaneous losses stop all decisions.
type Committee struct {
	AcceptorCount         int `json:"acceptors"`
	StoppingAcceptorCount int `json:"stopping_acceptors"`
	// StoppingZones names the fewest zones that hold StoppingAcceptorCount acceptors.
	StoppingZones []string `json:"stopping_zones"`
}

// GetCommittee requires a valid cluster. zoneNames is indexed by zone index. If it is nil, the indexes are the names.
func GetCommittee(cluster *model.Cluster, zoneNames []string) Committee {
	acceptorCount := len(membership.GetCommittee(cluster))
	committee := Committee{AcceptorCount: acceptorCount, StoppingAcceptorCount: acceptorCount/2 + 1}
	for _, zone := range membership.ListStoppingZones(cluster) {
		name := fmt.Sprint(zone)
		if zoneNames != nil {
			name = zoneNames[zone]
		}
		committee.StoppingZones = append(committee.StoppingZones, name)
	}
	return committee
}

// DescribeLosses returns one line without a line feed.
func (c Committee) DescribeLosses() string {
	const maxNamedZoneCount = 10
	text := fmt.Sprintf("Decisions stop if %d of the %d acceptors are down at once. ",
		c.StoppingAcceptorCount, c.AcceptorCount)
	var names []string
	for _, name := range c.StoppingZones {
		names = append(names, fmt.Sprintf("%q", name))
	}
	switch {
	case len(names) == 1:
		return text + fmt.Sprintf("The loss of zone %s alone does that.", names[0])
	case len(names) > maxNamedZoneCount:
		return text + fmt.Sprintf("That takes the loss of at least %d zones.", len(names))
	default:
		return text + fmt.Sprintf("That takes the loss of at least %d zones, such as %s.",
			len(names), strings.Join(names, ", "))
	}
}
