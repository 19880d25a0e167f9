package shedding

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
)

// If a site's settings admit several clients under an interface's source name, a restarted site cannot tell which of
// them can end the inherited hold. So the state names that client. A site protects no hold of another client before
// the entry is replaced or deleted. The absence of an entry is always safe.

const (
	maxOwners         = 16
	maxOwnersPerOffer = 2
)

// ClientHash identifies a client. 0 stands for none, and deletes an entry in an offer.
type ClientHash uint32

// HashClient returns 0 unless client is ambiguous under the name of its interface.
func HashClient(client model.Source) ClientHash {
	if !client.IsAmbiguous || client.DeclaredName != "" {
		return 0
	}
	sum := sha256.Sum256([]byte(client.Name))
	return max(1, ClientHash(binary.BigEndian.Uint32(sum[:])))
}

// owner states that client has written all protected holds of site under the name of sourceInterface.
type owner struct {
	site            model.NodeID
	sourceInterface model.Interface
	client          ClientHash
}

func compareOwnerKeys(a, b owner) int {
	return cmp.Or(cmp.Compare(a.site, b.site), cmp.Compare(a.sourceInterface, b.sourceInterface))
}

// GetOwner returns the client of the holds of site under the name of sourceInterface, or 0.
func (s *State) GetOwner(site model.NodeID, sourceInterface model.Interface) ClientHash {
	if index, isFound := slices.BinarySearchFunc(s.owners, owner{site: site, sourceInterface: sourceInterface}, compareOwnerKeys); isFound {
		return s.owners[index].client
	}
	return 0
}

// AddOwner asks for the entry of site and sourceInterface to be client, unless observed has that or no room for it.
func (o *Offer) AddOwner(observed *State, site model.NodeID, sourceInterface model.Interface, client ClientHash) {
	if current := observed.GetOwner(site, sourceInterface); current != client && (current != 0 || len(observed.owners) < maxOwners) {
		o.mergeOwners([]owner{{site, sourceInterface, client}})
	}
}

// mergeOwners keeps the lowest sites. The others repeat their entries.
func (o *Offer) mergeOwners(other []owner) (hasChanged bool) {
	if len(other) == 0 {
		return false
	}
	union := slices.SortedFunc(slices.Values(slices.Concat(o.owners, other)), func(a, b owner) int {
		return cmp.Or(compareOwnerKeys(a, b), cmp.Compare(a.client, b.client))
	})
	union = slices.CompactFunc(union, func(a, b owner) bool { return compareOwnerKeys(a, b) == 0 })
	union = union[:min(len(union), maxOwnersPerOffer)]
	hasChanged, o.owners = !slices.Equal(union, o.owners), union
	return hasChanged
}

// updateOwners follows the bounds of the slot.
func (s *State) updateOwners(offered []owner) {
	for _, entry := range offered {
		s.owners = removeFunc(s.owners, func(other owner) bool { return compareOwnerKeys(entry, other) == 0 })
		if entry.client != 0 && len(s.owners) < maxOwners {
			s.owners = slices.SortedFunc(slices.Values(slices.Concat(s.owners, []owner{entry})), compareOwnerKeys)
		}
	}
	s.owners = removeFunc(s.owners, func(entry owner) bool { return s.GetBound(entry.site) == bounds.Bound{} })
}

// appendOwners encodes [count, (site, interface, hash)...].
func appendOwners(buffer []byte, owners []owner) []byte {
	return appendList(buffer, owners, func(buffer []byte, entry owner) []byte {
		return appendVarint(append(appendVarint(buffer, entry.site), byte(entry.sourceInterface)), entry.client)
	})
}

func (r *fieldReader) readOwners(limit int) []owner {
	return readSortedList(r, limit, func() owner {
		return owner{r.readController(), r.readInterface(), ClientHash(r.readVarint(1<<32 - 1))}
	}, compareOwnerKeys)
}

func writeOwners(buffer []byte, s *State) []byte { return appendOwners(buffer, s.owners) }

func readOwners(r *fieldReader, s *State) { s.owners = r.readOwners(maxOwners) }
