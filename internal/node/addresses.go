package node

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/node/sources"
	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

const (
	// AddressOverlap is for how long a controller still listens on its previous address.
	AddressOverlap = 10 * time.Second
	// redirectTimeout is for how long a peer gets its datagrams at the address of another epoch after it has sent from there.
	redirectTimeout = AddressOverlap / 2
	// claimedSourceTimeout covers the time for which the answer to a datagram can wait for the link.
	claimedSourceTimeout = model.SlotDuration
)

// timedAddress applies until the monotonic time expiry.
type timedAddress struct {
	address netip.AddrPort
	expiry  time.Duration
}

// addressBook says where datagrams go, and where the controller listens. Node.mutex guards it.
type addressBook struct {
	// configured is indexed by ID. It has the zero address for a removed controller whose address a member has taken over,
	// and for every edge site but this one.
	configured []netip.AddrPort
	// redirects lets a controller that has missed the change of its own address receive the replies from which it learns it.
	// It also holds the peers that a missed epoch has added.
	redirects map[model.NodeID]timedAddress
	// claimedSources holds the last source of each ID that differed from its destination. It need not have been authentic.
	claimedSources map[model.NodeID]timedAddress
	// former holds the addresses of earlier epochs that no controller has now, in the order of their next use.
	former map[model.NodeID][]netip.AddrPort
	// prefersFile is set while the cluster file is of a later epoch than the stored configuration.
	prefersFile bool
	previousOwn timedAddress
	// listenError is set while the controller cannot bind its configured address.
	listenError error
}

func (b *addressBook) getConfigured(id model.NodeID) netip.AddrPort {
	if int(id) >= len(b.configured) {
		return netip.AddrPort{}
	}
	return b.configured[id]
}

// getDestination returns the zero address if id has none. now is a monotonic time.
func (b *addressBook) getDestination(now time.Duration, id model.NodeID) netip.AddrPort {
	if redirect, found := b.redirects[id]; found && now < redirect.expiry {
		return redirect.address
	}
	return b.getConfigured(id)
}

// observeClaimedSource takes the source of any datagram in the name of sender.
func (b *addressBook) observeClaimedSource(now time.Duration, sender model.NodeID, source netip.AddrPort) {
	if source != b.getDestination(now, sender) {
		if b.claimedSources == nil {
			b.claimedSources = map[model.NodeID]timedAddress{}
		}
		b.claimedSources[sender] = timedAddress{source, now + claimedSourceTimeout}
	}
}

// getDestinations returns the address of datagram, and that of a copy. Each can be zero. A term query also goes to a
// claimed source, or else to a former address, because it is how a controller with another configuration, and so another address, learns of this one.
func (b *addressBook) getDestinations(now time.Duration, datagram *protocol.Datagram) (address, copyAddress netip.AddrPort) {
	address = cmp.Or(datagram.Address, b.getDestination(now, datagram.To))
	claimed, former := b.claimedSources[datagram.To], b.former[datagram.To]
	switch hasClaim := now < claimed.expiry && claimed.address != address; {
	case !hasClaim && len(former) == 0 || !wire.IsTermQuery(datagram.Payload):
		return address, netip.AddrPort{}
	case !hasClaim:
		b.former[datagram.To] = append(former[1:], former[0])
		return address, former[0]
	case address.IsValid():
		return address, claimed.address
	default:
		return claimed.address, netip.AddrPort{}
	}
}

// listAddresses returns the addresses of the first configuration, followed by those of the IDs that only the later ones have.
// The address of an edge site says only where it listens, so it has none unless it is own.
func listAddresses(own model.NodeID, configurations ...*config.Config) []netip.AddrPort {
	addresses := make([]netip.AddrPort, 0, len(configurations[0].Controllers))
	for _, configuration := range configurations {
		for id := model.NodeID(len(addresses)); int(id) < len(configuration.Controllers); id++ {
			var address netip.AddrPort
			// A removed edge site has lost its link, but not its wildcard address.
			isEdge := configuration.Cluster.IsEdge(id) || configuration.Controllers[id].Address.Addr().IsUnspecified()
			if id == own || !isEdge {
				address = configuration.GetListenAddress(id)
			}
			addresses = append(addresses, address)
		}
	}
	removed := configurations[0].Cluster.Removed
	removedAddresses := make([]netip.AddrPort, len(removed))
	for index, id := range removed {
		removedAddresses[index], addresses[id] = addresses[id], netip.AddrPort{}
	}
	getUsed := indexAddresses(addresses)
	// Of several removed controllers with one address, the last keeps it.
	for index, address := range slices.Backward(removedAddresses) {
		if !getUsed()[address] {
			addresses[removed[index]], getUsed()[address] = address, true
		}
	}
	return addresses
}

// indexAddresses returns a function that builds the set of addresses at its first call. Most clusters need none.
func indexAddresses(addresses []netip.AddrPort) func() map[netip.AddrPort]bool {
	return sync.OnceValue(func() map[netip.AddrPort]bool {
		isUsed := make(map[netip.AddrPort]bool, len(addresses))
		for _, address := range addresses {
			isUsed[address] = true
		}
		return isUsed
	})
}

// listPeerConfigurations returns the configurations that give the peers' addresses and keys, the preferred one first.
func (n *Node) listPeerConfigurations() []*config.Config {
	configurations := []*config.Config{n.epochs.current.Content}
	if n.addresses.prefersFile {
		configurations = slices.Insert(configurations, 0, n.options.Config)
	}
	if n.epochs.pending != nil {
		configurations = append(configurations, n.epochs.pending.Content)
	}
	return configurations
}

func (n *Node) updateAddresses(now model.Instant) {
	book := &n.addresses
	own := book.getConfigured(n.options.ID)
	if book.configured = listAddresses(n.options.ID, n.listPeerConfigurations()...); own != book.getConfigured(n.options.ID) {
		book.previousOwn = timedAddress{own, now.Monotonic + AddressOverlap}
	}
	book.former = listFormerAddresses(book.configured, n.epochs.committed)
	n.updateSockets(now)
}

// listFormerAddresses returns, by ID, the addresses in epochs that configured lacks. A host that has lost its disk starts on one of them.
func listFormerAddresses(configured []netip.AddrPort, epochs []*backend.Configuration) map[model.NodeID][]netip.AddrPort {
	former, getUsed := map[model.NodeID][]netip.AddrPort{}, indexAddresses(configured)
	for _, epoch := range epochs {
		for index, controller := range epoch.Content.Controllers[:min(len(configured), len(epoch.Content.Controllers))] {
			id, address := model.NodeID(index), controller.Address
			if epoch.Cluster.IsEdge(id) {
				continue
			}
			if address != configured[id] && !slices.Contains(former[id], address) && !getUsed()[address] {
				former[id] = append(former[id], address)
			}
		}
	}
	return former
}

// updateSockets also listens on the pending address, because peers use it from the first decision of the next epoch.
func (n *Node) updateSockets(now model.Instant) {
	book := &n.addresses
	own := []netip.AddrPort{book.getConfigured(n.options.ID)}
	if n.options.HasFixedListenAddress || !own[0].IsValid() {
		return
	}
	// A fenced controller can miss a repetition of an abandoned change.
	if pending := getAddress(n.epochs.pending, n.options.ID); pending.IsValid() && (!n.epochs.pending.Record.IsAbandoned || !n.siteKeys.isLive) {
		own = append(own, pending)
	}
	if previous := book.previousOwn; previous.address.IsValid() && now.Monotonic < previous.expiry {
		own = append(own, previous.address)
	}
	book.listenError = n.options.Host.Transport.SetAddresses(own)
}

// getAddress returns the zero address if configuration is nil or lacks id.
func getAddress(configuration *backend.Configuration, id model.NodeID) netip.AddrPort {
	if configuration == nil || int(id) >= len(configuration.Content.Controllers) {
		return netip.AddrPort{}
	}
	return configuration.Content.GetListenAddress(id)
}

// observeSource takes the source address of an authentic datagram. If sender has a configured address, only one that an epoch has given to it can redirect its datagrams.
// Any can while the controller lacks such an epoch.
func (n *Node) observeSource(now model.Instant, receipt *protocol.Receipt, source netip.AddrPort) {
	sender, datagram := receipt.Sender, sources.Datagram{Source: source, SentAt: receipt.SentAt}
	if n.epochs.current.Cluster.IsEdge(sender) {
		// The engine keeps the address. It can change at any time, so only concurrent sources show a duplicate.
		if receipt.IsFresh {
			n.sources.ObserveDatagram(now.Monotonic, sender, cmp.Or(receipt.PreviousSource, source), datagram)
		}
		return
	}
	configured := n.addresses.getConfigured(sender)
	if !configured.IsValid() {
		n.addresses.redirects[sender] = timedAddress{source, now.Monotonic + redirectTimeout}
		return
	}
	datagram.IsClockCheck = receipt.HasFullTimestamp
	n.sources.ObserveDatagram(now.Monotonic, sender, configured, datagram)
	hasSource := func(held *backend.Configuration) bool { return getAddress(held, sender) == source }
	if source == configured {
		delete(n.addresses.redirects, sender)
	} else if hasSource(n.epochs.pending) || slices.ContainsFunc(n.epochs.committed, hasSource) || n.engine.MayLackAddresses() {
		n.addresses.redirects[sender] = timedAddress{source, now.Monotonic + redirectTimeout}
	}
}
