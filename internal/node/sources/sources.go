// Package sources detects two processes that send with one controller ID, from
// the source addresses of authentic datagrams.
//
// A source other than the configured address is no evidence, because NAT and
// multihomed hosts cause that. Nor is a change of source, which a new NAT mapping
// or a failover causes. The evidence is two sources that keep alternating, and
// that send at the same time. A router that changes between two uplinks uses one at a time.
// A second process gets no replies, so a distant peer sees only its clock checks, which count at any interval.
package sources

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// aliveTimeout is how long a datagram from the primary source keeps the secondary one blocked.
	aliveTimeout = time.Second
	// blockTimeout is the silence after which a blocked address must authenticate again.
	// It is below the lifetime of a NAT mapping, after which another controller can get the address.
	blockTimeout = 10 * time.Second
	// A duplicate needs minReturnCount returns from the secondary source to the primary one, over
	// at least minReturnSpan. Reordering during a failover causes returns only for a shorter time.
	minReturnCount = 3
	minReturnSpan  = time.Second
	// maxOverlapGap is the longest time between two datagrams from one source for which a datagram of the other
	// between them shows that both are in use.
	maxOverlapGap = 2 * time.Second
	// evidenceTimeout is how long returns count. It spans two clock checks, which can be all that a peer sends here.
	evidenceTimeout = 2 * time.Minute
)

// Duplicate is a controller ID with two sources. Primary is the configured address if that is one of them, and otherwise the earlier one.
type Duplicate struct {
	ID                 model.NodeID
	Primary, Secondary netip.AddrPort
}

// Datagram describes an authentic datagram.
type Datagram struct {
	Source netip.AddrPort
	// SentAt is its timestamp.
	SentAt time.Duration
	// IsClockCheck is set for a datagram that a process sends without having received any.
	IsClockCheck bool
}

// peer is a controller that has used a source other than its configured address. Times are monotonic.
type peer struct {
	Duplicate
	primaryHeardAt, secondaryHeardAt time.Duration
	isLastFromPrimary                bool
	// newestSentAt is the newest timestamp from either source.
	newestSentAt time.Duration
	// hasOverlap is set if the sources have overlapped since the last return.
	// isSecondaryActive is set once the secondary source has sent more than clock checks.
	hasOverlap, isSecondaryActive bool
	returnCount                   int
	firstReturnAt, lastReturnAt   time.Duration
}

// Tracker follows the sources of all peers. The zero value is ready. It is not safe for concurrent use.
type Tracker struct {
	peers map[model.NodeID]*peer
	// peersBySecondary holds each peer under its secondary source.
	peersBySecondary map[netip.AddrPort]*peer
}

// BlockDatagram reports whether a datagram from source is to be dropped unread, and observes it if so.
func (t *Tracker) BlockDatagram(now time.Duration, source netip.AddrPort) bool {
	sender := t.peersBySecondary[source]
	if sender == nil || !sender.isDuplicate(now) || now-sender.primaryHeardAt >= aliveTimeout || now-sender.secondaryHeardAt >= blockTimeout {
		return false
	}
	sender.observeSecondary(now)
	return true
}

// ObserveDatagram records the source of an authentic, fresh datagram from controller id.
func (t *Tracker) ObserveDatagram(now time.Duration, id model.NodeID, configured netip.AddrPort, datagram Datagram) {
	source := datagram.Source
	if previous := t.peersBySecondary[source]; previous != nil && previous.ID != id {
		t.removePeer(previous)
	}
	sender := t.peers[id]
	switch {
	case sender == nil && source == configured:
		return
	case sender == nil:
		sender = t.addPeer(Duplicate{id, configured, source})
	case source != sender.Primary && source != sender.Secondary:
		t.removePeer(sender)
		sender = t.addPeer(sender.chooseSources(now, configured, source))
	}
	// The last datagrams on a slower uplink arrive after the first ones on a faster one.
	if age := sender.newestSentAt - datagram.SentAt; age >= 0 && age < maxOverlapGap {
		return
	}
	sender.newestSentAt = datagram.SentAt
	if source == sender.Secondary {
		sender.isSecondaryActive = sender.isSecondaryActive || !datagram.IsClockCheck
		sender.observeSecondary(now)
	} else {
		sender.observePrimary(now)
	}
}

// chooseSources pairs a third source with the one of the two others that is in use.
func (p *peer) chooseSources(now time.Duration, configured, source netip.AddrPort) Duplicate {
	kept := p.Secondary
	if p.primaryHeardAt != 0 && now-p.primaryHeardAt < evidenceTimeout {
		kept = p.Primary
	}
	if source == configured {
		return Duplicate{p.ID, source, kept}
	}
	return Duplicate{p.ID, kept, source}
}

func (p *peer) isDuplicate(now time.Duration) bool {
	return p.returnCount >= minReturnCount && p.lastReturnAt-p.firstReturnAt >= minReturnSpan && now-p.lastReturnAt < evidenceTimeout
}

func (p *peer) observeSecondary(now time.Duration) {
	p.hasOverlap = p.hasOverlap || p.isLastFromPrimary && now-p.secondaryHeardAt < maxOverlapGap
	p.secondaryHeardAt, p.isLastFromPrimary = now, false
}

func (p *peer) observePrimary(now time.Duration) {
	if now-p.lastReturnAt >= evidenceTimeout {
		p.returnCount = 0
	}
	// The first return counts in any case, because the primary source was not followed before it.
	isEvidence := p.hasOverlap || now-p.primaryHeardAt < maxOverlapGap || !p.isSecondaryActive || p.primaryHeardAt == 0
	if !p.isLastFromPrimary && isEvidence {
		if p.returnCount == 0 {
			p.firstReturnAt = now
		}
		p.returnCount, p.lastReturnAt, p.hasOverlap = p.returnCount+1, now, false
	}
	p.primaryHeardAt, p.isLastFromPrimary = now, true
}

func (t *Tracker) addPeer(addresses Duplicate) *peer {
	if t.peers == nil {
		t.peers, t.peersBySecondary = map[model.NodeID]*peer{}, map[netip.AddrPort]*peer{}
	}
	added := &peer{Duplicate: addresses}
	t.peers[added.ID], t.peersBySecondary[added.Secondary] = added, added
	return added
}

func (t *Tracker) removePeer(removed *peer) {
	delete(t.peers, removed.ID)
	delete(t.peersBySecondary, removed.Secondary)
}

// ListDuplicates returns the IDs with two sources at now, in ascending order.
func (t *Tracker) ListDuplicates(now time.Duration) (duplicates []Duplicate) {
	for _, candidate := range t.peers {
		if candidate.isDuplicate(now) {
			duplicates = append(duplicates, candidate.Duplicate)
		}
	}
	slices.SortFunc(duplicates, func(a, b Duplicate) int { return cmp.Compare(a.ID, b.ID) })
	return duplicates
}
