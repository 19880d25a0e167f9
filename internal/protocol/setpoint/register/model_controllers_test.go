package register_test

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/register"
)

// This file has the world's sites and acceptors. It does what package inhibits does, without timers and trees.

// command is an operator's, and awaits its confirmation. feeder is not used for the site.
type command struct {
	register.Change
	feeder int
	ticket model.InhibitTicket
}

type site struct {
	id      model.NodeID
	disk    []byte
	backups [][]byte
	// The remaining fields are lost in a crash.
	*register.Site
	isRunning     bool
	syncedVersion uint64
	observed      *decision
	observedEpoch uint32
	commands      []command
}

func (s *site) syncFile() {
	if s.isRunning && s.syncedVersion != s.GetFileVersion() {
		s.disk, s.syncedVersion = s.EncodeFile(), s.GetFileVersion()
	}
}

func (w *world) hasLease(s *site) bool { return s.isRunning && s.observed == w.decided }

func (w *world) restartSite() {
	s := w.sites[w.random.IntN(siteCount)]
	disk, isCopied := s.disk, false
	switch choice := w.random.IntN(4); {
	case choice == 0:
		disk = nil
		w.counts.diskLosses++
	case choice == 1 && len(s.backups) > 0:
		// Together with a reset, only a recognized copy is within the assumptions.
		disk, isCopied = s.backups[w.random.IntN(len(s.backups))], w.allowsResets && w.weakened != ignoresCopiedDisk
		w.counts.diskLosses++
	}
	// The restart guard lets the process observe only slots after its start.
	w.decideSlot(nil)
	*s = site{id: s.id, disk: disk, backups: append(s.backups, s.disk), Site: register.NewSite(s.id, disk, isCopied),
		isRunning: true}
	if isCopied {
		// The directory counts as a copy until then.
		s.syncFile()
	}
	s.isRunning = w.random.IntN(4) > 0
}

func (w *world) observeAtSite(s *site) {
	s.isRunning = s.isRunning || !w.isFaulty || w.random.IntN(w.restartOdds) == 0
	if !s.isRunning || s.observed == w.decided {
		return
	}
	s.observed, s.observedEpoch = w.decided, w.decided.epoch.GetEpoch()
	s.ObserveDecision(register.Observation{
		Slot: w.decided.slot, Epoch: s.observedEpoch, Reference: w.decided.reference,
		Rows: register.SelectSiteRows(w.decided.table.Rows, s.id),
	})
}

// applyCommand gives s a random command, for a feeder that it has in its last decision.
func (w *world) applyCommand(s *site) {
	c := command{feeder: w.random.IntN(feederCount)}
	c.Change = register.Change{ID: feederIDs[c.feeder], IsForSite: w.random.IntN(5) == 0, IsOn: w.random.IntN(5) < 3}
	c.Tag = w.random.Uint32()
	c.ConfirmsLoss = c.IsForSite && !c.IsOn && w.random.IntN(2) == 0
	if !s.isRunning || s.observed == nil || s.observed.owners[c.feeder] != s.id {
		return
	}
	rows := register.SelectSiteRows(s.observed.table.Rows, s.id)
	before, hadRead := s.GetStates(rows), s.HasRead(s.observedEpoch)
	var err error
	if c.ticket, err = s.ApplyChange(s.observedEpoch, c.Change); err != nil {
		return
	}
	switch {
	case c.ConfirmsLoss:
		w.isSiteProtected[s.id] = w.isSiteProtected[s.id] && before.Site != register.Unknown
		for index, row := range rows {
			w.isProtected[row.Point] = w.isProtected[row.Point] && before.GetFeeder(index) != register.Unknown
		}
		return
	case c.IsOn:
		w.isEnded[c.feeder] = w.isEnded[c.feeder] && c.IsForSite
		// The register has only the last tag of a site.
		w.checksEnds = w.checksEnds && (hadRead || !w.hasTag[s.id])
		w.hasTag[s.id] = w.hasTag[s.id] || !hadRead
	case c.IsForSite:
		w.isSiteProtected[s.id] = false
	default:
		w.isProtected[c.feeder] = false
	}
	for _, other := range w.sites {
		other.commands = slices.DeleteFunc(other.commands, func(earlier command) bool {
			return earlier.IsForSite && c.IsForSite && other == s ||
				!earlier.IsForSite && !c.IsForSite && earlier.feeder == c.feeder
		})
	}
	s.commands = append(s.commands, c)
}

func (w *world) collectConfirmations(s *site) {
	if !w.hasLease(s) {
		return
	}
	syncedVersion := s.syncedVersion
	if w.weakened == confirmsBeforeSync {
		syncedVersion = s.GetFileVersion()
	}
	s.commands = slices.DeleteFunc(s.commands, func(c command) bool {
		outcome := s.GetOutcome(c.ticket, syncedVersion)
		if outcome != model.InhibitConfirmed {
			return outcome == model.InhibitVoided
		}
		if c.IsForSite {
			w.isSiteProtected[s.id] = c.IsOn
		} else {
			w.isProtected[c.feeder], w.isEnded[c.feeder] = c.IsOn, !c.IsOn
		}
		w.counts.confirmations++
		return true
	})
}

func (w *world) sendRequest(s *site) {
	if s.isRunning && s.NeedsAnswer() {
		request, receiver := s.NewRequest(), w.nodes[w.selectMember(s.observed)]
		w.sendMessage(func() { w.handleRequest(receiver, s, request) })
	}
}

type node struct {
	disk    []byte
	backups [][]byte
	// The remaining fields are lost in a crash.
	*register.Replica
	isRunning     bool
	syncedVersion uint64
	observed      *decision
	requests      []register.Request
	draft         *keeperDraft
	// newestDraft is the last snapshot that the node has derived.
	newestDraft *register.Snapshot
}

type keeperDraft struct {
	register.Draft
	update  *register.Update
	holders []int
}

func (n *node) syncFile() {
	if n.syncedVersion != n.GetFileVersion() {
		n.disk, n.syncedVersion = n.EncodeFile(), n.GetFileVersion()
	}
}

func (w *world) restartNode() {
	n := w.nodes[w.random.IntN(nodeCount)]
	disk := n.disk
	if w.lossCount < majority-1 && w.random.IntN(2) == 0 {
		disk = nil
		if len(n.backups) > 0 && w.random.IntN(2) == 0 {
			disk = n.backups[w.random.IntN(len(n.backups))]
		}
		w.lossCount, w.lastLossSlot = w.lossCount+1, w.decided.slot
		w.counts.diskLosses++
	}
	*n = node{disk: disk, backups: append(n.backups, n.disk), Replica: register.NewReplica(disk),
		isRunning: w.random.IntN(4) > 0}
	n.syncedVersion = n.GetFileVersion()
}

func (w *world) observeAtNodes() {
	for _, n := range w.nodes {
		n.isRunning = n.isRunning || w.random.IntN(10) == 0
		if n.isRunning && w.random.IntN(4) > 0 {
			n.observed = w.decided
			n.ObserveDecision(w.decided.slot, w.decided.reference)
		}
	}
}

func (w *world) selectMember(view *decision) int { return view.committee[w.random.IntN(committeeSize)] }

// selectKeeper lets any acceptor act as the keeper, so that drafts compete.
func (w *world) selectKeeper(view *decision) *node {
	if w.isFaulty && w.random.IntN(3) == 0 {
		return w.nodes[w.selectMember(view)]
	}
	return w.nodes[view.committee[0]]
}

// handleRequest answers whether or not the snapshot has the write, because the site must not rely on that.
func (w *world) handleRequest(n *node, s *site, request register.Request) {
	view := n.observed
	if view == nil {
		return
	}
	if keeper := w.selectKeeper(view); request.Write.Slot != 0 {
		w.sendMessage(func() { keeper.requests = append(keeper.requests, request) })
	}
	snapshot := n.FindSnapshot(view.reference, view.table)
	if w.weakened == answersFromDraft && n.newestDraft != nil {
		snapshot = n.newestDraft
	}
	if snapshot == nil || !snapshot.AppliesTo(view.table) {
		return
	}
	answer := snapshot.ReadSite(view.table, s.id)
	answer.Slot, answer.Epoch = view.slot, view.epoch.GetEpoch()
	w.sendMessage(func() {
		switch {
		case w.weakened == acceptsStaleAnswer:
			answer.Slot = w.decided.slot
		case w.weakened == acceptsOtherEpoch:
			answer.Epoch = s.observedEpoch
		case w.weakened == hidesWriteSlot && !s.HasRead(s.observedEpoch):
			answer.WriteSlot = 0
		}
		s.HandleAnswer(answer)
	})
}

func (w *world) runKeeper(n *node) {
	view := n.observed
	if view == nil {
		return
	}
	if d := n.draft; d == nil || d.Base != view.reference || d.Epoch != view.epoch ||
		d.Version+register.DraftLifetimeSlots <= view.slot {
		n.draft = w.startDraft(n, view)
	}
	for _, id := range view.committee {
		if d := n.draft; d != nil && (!slices.Contains(d.holders, id) || w.random.IntN(4) == 0) {
			w.sendMessage(func() { w.storeDraft(id, d) })
		}
	}
}

// startDraft returns nil if the keeper lacks the decided snapshot, or has nothing to change.
func (w *world) startDraft(n *node, view *decision) *keeperDraft {
	update := &register.Update{Base: view.reference, Version: view.slot + 1, TableDigest: view.table.Digest}
	base := n.FindSnapshot(view.reference, view.table)
	for _, request := range n.requests {
		if w.weakened == reordersWrites {
			request.Write.Slot = update.Version
		}
		isOfEpoch := request.Epoch == view.epoch.GetEpoch() || w.weakened == keepsOldWrites
		if base != nil && isOfEpoch && request.Write.Slot <= update.Version && base.AcceptsWrite(request.Write) {
			update.Writes = append(update.Writes, request.Write)
		}
	}
	n.requests = nil
	if base == nil || len(update.Writes) == 0 && base.AppliesTo(view.table) {
		return nil
	}
	next := n.AddDraft(update, w.findTable).GetReference()
	draft := register.Draft{Base: view.reference, Next: next, Version: update.Version, Epoch: view.epoch}
	return &keeperDraft{Draft: draft, update: update}
}

func (w *world) storeDraft(id int, d *keeperDraft) {
	n := w.nodes[id]
	if !n.isRunning {
		return
	}
	if next := n.AddDraft(d.update, w.findTable); next != nil {
		n.newestDraft = next
	}
	if !n.IsSynced(d.Next, n.syncedVersion) {
		return
	}
	w.sendMessage(func() {
		if !slices.Contains(d.holders, id) {
			d.holders = append(d.holders, id)
		}
		if len(d.holders) >= majority || w.weakened == needsOneCopy {
			w.sendMessage(func() { w.drafts = append(w.drafts, d.Draft) })
		}
	})
}

// repairNode fetches the next decided update, or else the decided snapshot, from any node.
func (w *world) repairNode(id int) {
	n, source := w.nodes[id], w.nodes[w.random.IntN(nodeCount)]
	if n.observed == nil || !source.isRunning || !slices.Contains(n.observed.committee, id) {
		return
	}
	target, replica := n.observed.reference, n.Replica
	if !target.IsStored() || n.FindStored(target) != nil {
		return
	}
	update, snapshot := source.FindDecidedUpdate(n.GetFetchBase()), source.FindStored(target)
	w.sendMessage(func() {
		if update != nil {
			snapshot = replica.AddDraft(update, w.findTable)
		}
		if snapshot != nil {
			replica.AddDecided(snapshot)
		}
	})
}
