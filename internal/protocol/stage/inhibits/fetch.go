package inhibits

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/register"
)

// An acceptor that lacks the decided snapshot fetches it. The decided hash verifies it, so any one holder suffices.

const (
	// fetchesPerSlot bounds the requests of a download, and with minChunkBytes its share of the link.
	fetchesPerSlot, minChunkBytes = 4, 64
	// searchSlots is how long a keeper asks for a snapshot that a majority lacks,
	// before it gives up on the silent acceptors.
	searchSlots = 80
	// inspectionSlots is for how long a controller outside the committee keeps the snapshot after ListProtectedRows.
	inspectionSlots = 40
)

// fetcher is the state of a download.
type fetcher struct {
	// target is a decided reference, and data the start of its encoding.
	// A download without data follows the newest decision.
	target register.Reference
	data   []byte
	// needsWholeSnapshot is set after an update that the controller could not apply.
	needsWholeSnapshot bool
	// sourceIndex selects the receiver of the requests. It advances if that lacks target,
	// or is silent until timeoutSlot.
	sourceIndex int
	timeoutSlot model.Slot
	// requestCount counts the requests in requestSlot.
	requestCount int
	requestSlot  model.Slot
	// nonHolders have answered since searchSlot that they lack target.
	nonHolders roster.Set
	searchSlot model.Slot
	// inspectionEnd is the first slot in which a controller outside the committee needs no snapshot.
	inspectionEnd model.Slot
}

func (i *Inhibits) needsSnapshot() bool {
	return i.isAcceptor() || i.ctx.Slot < i.fetcher.inspectionEnd
}

func (i *Inhibits) lacksSnapshot() bool {
	return i.needsSnapshot() && i.decided.reference.IsStored() && i.replica.FindStored(i.decided.reference) == nil
}

// listSources returns the other listed acceptors. While a change of the committee ends, it includes the former ones.
func (i *Inhibits) listSources() []model.NodeID {
	sources, _ := i.listAcceptors()
	epochs := i.configurations.ListConfigurations()
	if i.decided.epoch.Stage == model.StageStarting && len(epochs) > 1 {
		former := copyToSet(epochs[len(epochs)-2].Cluster.Committee)
		sources = append(sources, former.Subtract(copyToSet(i.schedule.Topology.Committee))...)
	}
	return slices.DeleteFunc(sources, func(id model.NodeID) bool { return id == i.ctx.ID })
}

// IsFetchingFrom reports whether a chunk from id is expected, although an epoch can have removed it.
func (i *Inhibits) IsFetchingFrom(id model.NodeID) bool {
	return i.lacksSnapshot() && slices.Contains(i.listSources(), id)
}

// isSnapshotLost reports whether the decided snapshot cannot be fetched, because more disks are lost than the cluster
// tolerates. A reset then lets the sites rewrite the register from their files.
func (i *Inhibits) isSnapshotLost() bool {
	f := &i.fetcher
	if !i.lacksSnapshot() || f.target != i.decided.reference {
		return false
	}
	acceptorCount := len(f.nonHolders.Intersect(copyToSet(i.schedule.Topology.Committee))) + 1
	hasAskedAll := f.nonHolders.Includes(copyToSet(i.listSources())) &&
		len(f.nonHolders)+1 >= len(i.schedule.Topology.Committee)
	return acceptorCount >= i.schedule.Topology.Quorums.Majority &&
		(hasAskedAll || i.ctx.Slot >= f.searchSlot+searchSlots)
}

// continueFetch sends the next request, unless one is under way.
func (i *Inhibits) continueFetch() {
	f := &i.fetcher
	if !i.lacksSnapshot() {
		f.target, f.data, f.timeoutSlot = register.Reference{}, nil, 0
		return
	}
	if f.requestSlot != i.ctx.Slot {
		f.requestSlot, f.requestCount = i.ctx.Slot, 0
	}
	if i.ctx.Slot < f.timeoutSlot || f.requestCount == fetchesPerSlot {
		return
	}
	if f.timeoutSlot != 0 {
		f.sourceIndex++
	}
	if len(f.data) == 0 && f.target != i.decided.reference {
		f.target, f.nonHolders, f.searchSlot = i.decided.reference, nil, i.ctx.Slot
	}
	sources, request := i.listSources(), &wire.RegisterFetch{Target: f.target, Offset: len(f.data)}
	if !f.needsWholeSnapshot {
		request.Base = i.replica.GetFetchBase()
	}
	f.timeoutSlot = 0
	if len(sources) > 0 && i.ctx.Send(sources[(int(i.ctx.ID)+f.sourceIndex)%len(sources)], budget.Recovery, request) {
		f.timeoutSlot = i.ctx.Slot + 1 + i.schedule.Decisions.GetActionDelay()
		f.requestCount++
	}
}

// handleFetch prefers an update, which is all that an acceptor needs after one lost datagram.
func (i *Inhibits) handleFetch(from model.NodeID, request *wire.RegisterFetch) {
	chunk := &wire.RegisterChunk{Target: request.Target}
	if request.Offset == 0 && i.findDecided() != nil {
		chunk.Update = i.replica.FindDecidedUpdate(request.Base)
	}
	if snapshot := i.replica.FindStored(request.Target); snapshot != nil && chunk.Update == nil {
		encoded := snapshot.GetEncoding()
		chunk.Offset, chunk.Size = min(request.Offset, len(encoded)), len(encoded)
		chunkBytes := min(max(i.getBatchBytes(), minChunkBytes), wire.MaxChunkBytes)
		chunk.Data = encoded[chunk.Offset:min(chunk.Offset+chunkBytes, len(encoded))]
	}
	i.ctx.Reply(from, budget.Reply, chunk)
}

func (i *Inhibits) handleChunk(from model.NodeID, chunk *wire.RegisterChunk) {
	f := &i.fetcher
	if chunk.Target != f.target || !i.lacksSnapshot() {
		return
	}
	switch {
	case chunk.Update != nil:
		if next := i.replica.AddDraft(chunk.Update, i.findTable); next != nil {
			i.replica.AddDecided(next)
		} else {
			// The controller lacks an earlier table, so it needs the whole snapshot.
			f.needsWholeSnapshot = true
		}
	case chunk.Size == 0:
		f.nonHolders = f.nonHolders.Union(roster.Set{from})
		f.sourceIndex++
		if f.target != i.decided.reference {
			f.data = nil
		}
	case chunk.Offset != len(f.data):
		return
	default:
		i.appendChunk(chunk)
	}
	f.timeoutSlot = 0
	i.continueFetch()
	i.answerRequests()
}

func (i *Inhibits) appendChunk(chunk *wire.RegisterChunk) {
	f := &i.fetcher
	f.data, f.nonHolders, f.searchSlot = append(f.data, chunk.Data...), nil, i.ctx.Slot
	if len(f.data) < chunk.Size {
		return
	}
	if snapshot, err := register.ParseSnapshot(f.data); err == nil && snapshot.GetReference() == f.target {
		i.replica.AddDecided(snapshot)
	} else {
		f.sourceIndex++
	}
	f.data, f.needsWholeSnapshot = nil, false
}
