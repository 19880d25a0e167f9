package admission

import (
	"net/http"
	"net/netip"
	"slices"
	"sync"

	"github.com/mistral-grid/gridpact/internal/inbound"
)

// Group bounds the number of requests that hold a resource for as long as their client chooses. It is safe for concurrent use.
type Group struct {
	limit int

	mutex sync.Mutex
	// members is in the order of joining.
	members []groupMember
}

type groupMember struct {
	connection *connection
	owner      groupOwner
}

type groupOwner struct {
	host       netip.Addr
	clientName string
}

// NewGroup returns a group of at most limit requests.
func NewGroup(limit int) *Group { return &Group{limit: limit} }

// AddRequest returns a function that the caller must call to remove request again. In a full group, it
// evicts the oldest request of the owner with the most requests. An owner is a host with a clientName.
func (g *Group) AddRequest(request *http.Request, clientName string) (remove func()) {
	added := getConnection(request)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.members = append(g.members, groupMember{added, groupOwner{added.Host, clientName}})
	if len(g.members) > g.limit {
		victim := inbound.ListLargestOwners(g.members, func(member groupMember) groupOwner { return member.owner })[0].connection
		g.removeMember(victim)
		victim.EvictClient()
	}
	return func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.removeMember(added)
	}
}

func (g *Group) removeMember(removed *connection) {
	g.members = slices.DeleteFunc(g.members, func(member groupMember) bool { return member.connection == removed })
}

// GetSize returns the number of requests in the group.
func (g *Group) GetSize() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return len(g.members)
}
