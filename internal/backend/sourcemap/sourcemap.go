// Package sourcemap assigns the clients of one controller to the source names that the cluster declares.
// It stores nothing, so no disk can make one client end another's hold. See journal/source-names.md.
package sourcemap

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// rule gives a source name to clients, which then share one proposal.
type rule struct {
	protocol model.Interface
	name     string
	clients  Clients
}

// Map is safe for concurrent use. The zero value has no rules.
type Map struct {
	mutex sync.Mutex
	rules []rule
	// interfaces is indexed by model.Interface.
	interfaces [model.InterfaceUnknown]defaultSource
}

// defaultSource is the source with the name of an interface, as far as no rule assigns it.
type defaultSource struct {
	// soleClient is the only client that the settings admit, or "" if they admit several.
	soleClient string
	// initialSoleClient is soleClient as of the start, or nil before SetWriters. Only that client can own an inherited hold.
	initialSoleClient *string
	// last is the last write under the interface's name, and lastLoopback the one with model.LoopbackSourceSuffix.
	last, lastLoopback acceptedWrite
}

type acceptedWrite struct {
	request model.ProposalRequest
	first   model.Slot
}

// AddRule parses NAME=CLIENT[,CLIENT...]. It must precede the other methods. The first rule that selects a client applies.
func (m *Map) AddRule(protocol model.Interface, text string) error {
	name, list, _ := strings.Cut(text, "=")
	added := rule{protocol, name, strings.Split(list, ",")}
	if !model.IsDeclarableSource(name) || slices.Contains(added.clients, "") {
		return fmt.Errorf("expected NAME=CLIENT[,CLIENT...], with a NAME of up to 32 letters, digits, '_', '.' or '-' other than %v",
			model.InterfaceLab)
	}
	// Each server orders only the writes of its own connections.
	for other := range model.InterfaceUnknown {
		if other != protocol && (name == other.String() || m.findClients(other, name) != nil) {
			return fmt.Errorf("name=%q belongs to --%v-source, expected a source on one interface", name, other)
		}
	}
	for _, client := range added.clients {
		if earlier := m.findName(model.Source{Interface: protocol, Name: client}); earlier != "" {
			return fmt.Errorf("client=%q already has the source %q", client, earlier)
		}
	}
	m.rules = append(m.rules, added)
	return nil
}

// findName returns "" unless a rule selects the client.
func (m *Map) findName(client model.Source) string {
	for _, rule := range m.rules {
		if rule.protocol == client.Interface && rule.clients.ContainsClient(client.Name) {
			return rule.name
		}
	}
	return ""
}

func (m *Map) findClients(protocol model.Interface, name string) (clients Clients) {
	for _, rule := range m.rules {
		if rule.protocol == protocol && (rule.name == name || name == "") {
			clients = append(clients, rule.clients...)
		}
	}
	return clients
}

// ListClients returns the selectors of all rules of an interface.
func (m *Map) ListClients(protocol model.Interface) Clients { return m.findClients(protocol, "") }

// ListUndeclaredNames returns the names of the rules that controller id does not declare.
func (m *Map) ListUndeclaredNames(cluster *model.Cluster, id model.NodeID) (names []string) {
	for _, rule := range m.rules {
		if cluster.GetSiteSources(id)&cluster.FindSource(rule.name) == 0 {
			names = append(names, rule.name)
		}
	}
	return names
}

// SetWriters takes the distinct clients that the settings of an interface admit as writers, or nil if they admit an
// open set. If the rules select all but one, that one gets the interface's name.
func (m *Map) SetWriters(protocol model.Interface, clients []string) {
	unmapped := slices.DeleteFunc(slices.Clone(clients), func(client string) bool {
		return m.findName(model.Source{Interface: protocol, Name: client}) != ""
	})
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := &m.interfaces[protocol]
	if state.soleClient = ""; len(unmapped) == 1 {
		state.soleClient = unmapped[0]
	}
	state.initialSoleClient = cmp.Or(state.initialSoleClient, new(state.soleClient))
}

// IsDesignatedWriter reports whether the settings of controller id name client as a writer: by a rule, as the only
// client that they admit, or as the only one left for the interface's source.
func (m *Map) IsDesignatedWriter(cluster *model.Cluster, id model.NodeID, client model.Source) bool {
	if m.findName(client) != "" {
		return true
	}
	name := client.Interface.String()
	isSourceLeft := m.findClients(client.Interface, name) == nil && cluster.GetSiteSources(id)&cluster.FindSource(name) != 0
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.interfaces[client.Interface].soleClient == client.Name && (isSourceLeft || m.ListClients(client.Interface) == nil)
}

// MayHaveSource reports whether the settings give client a source, or leave that of its interface to any client.
func (m *Map) MayHaveSource(client model.Source) bool {
	return m.findName(client) != "" || m.findClients(client.Interface, client.Interface.String()) == nil
}

// GetOrderKey returns equal keys for the clients of one interface whose writes replace each other.
func (m *Map) GetOrderKey(client model.Source) string {
	if name := m.findName(client); name != "" {
		return "source " + name
	}
	return "client " + client.Name
}

// ResolveSource returns client with its DeclaredName and IsAmbiguous for a write in slot, or an error that wraps
// model.ErrRefused. hasEnded reports whether a command has ended the requests that began in a given slot.
func (m *Map) ResolveSource(client model.Source, slot model.Slot, hasEnded func(model.Slot) bool) (model.Source, error) {
	if client.Interface == model.InterfaceLab {
		return client, nil
	}
	if client.DeclaredName = m.findName(client); client.DeclaredName != "" {
		return client, nil
	}
	if owners := m.findClients(client.Interface, client.Interface.String()); owners != nil {
		return client, newRefusal(client, strings.Join(owners, ","))
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := &m.interfaces[client.Interface]
	owner := state.soleClient
	switch writer := state.last.findOwner(slot, hasEnded); {
	case owner == "" || writer != "" && writer != owner:
		// A request that stands keeps its source, even if a reload has made another client the only one.
		client.IsAmbiguous, owner = true, writer
	case owner != *state.initialSoleClient:
		client.IsAmbiguous = true
	case owner == client.Name && state.lastLoopback.request.Kilowatts > 0:
		owner = state.lastLoopback.findOwner(slot, hasEnded)
	case owner != client.Name && isLoopback(owner) && isLoopback(client.Name):
		client.IsAmbiguous, client.DeclaredName = true, client.Interface.String()+model.LoopbackSourceSuffix
		owner = cmp.Or(state.lastLoopback.findOwner(slot, hasEnded), writer)
	}
	if owner != "" && owner != client.Name {
		return client, newRefusal(client, owner)
	}
	return client, nil
}

func isLoopback(client string) bool {
	host, _ := netip.ParseAddr(client)
	return host.IsLoopback()
}

// findOwner returns the client of the write if it has a proposal or a hold after slot, and otherwise "".
func (w *acceptedWrite) findOwner(slot model.Slot, hasEnded func(model.Slot) bool) string {
	isHeld := w.request.HoldsUntilLowered && w.request.Kilowatts > 0
	isProposed := w.request.SlotCount > 0 && slot+1 < w.first+model.Slot(w.request.SlotCount)
	if !isHeld && !isProposed || hasEnded(w.first) {
		return ""
	}
	return w.request.Source.Name
}

func newRefusal(client model.Source, owner string) error {
	return fmt.Errorf("%w: the source %v belongs to %s; start the controller with --%[2]v-source %[2]v=%[3]s,%[4]s to share it, "+
		"or with --%[2]v-source NAME=%[4]s for another of the site's sources", model.ErrRefused, client.Interface, owner, client.Name)
}

// ObserveWrite takes an accepted write with the result of ResolveSource. A withdrawal has only its Source.
func (m *Map) ObserveWrite(request model.ProposalRequest, first model.Slot) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if source := request.Source; strings.HasSuffix(source.DeclaredName, model.LoopbackSourceSuffix) {
		m.interfaces[source.Interface].lastLoopback = acceptedWrite{request, first}
	} else if source.Interface != model.InterfaceLab && source.DeclaredName == "" {
		m.interfaces[source.Interface].last = acceptedWrite{request, first}
	}
}
