package collection

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// A site without a proposal sends nothing, so a position cannot tell a silent child from one whose offer is queued.
// It therefore sends its final offer only once its deadline has passed, its ingress is idle, and no child has announced a further offer.
// If that is later than its parent expects, an empty, provisional offer announces the final one. See journal/final-offers.md.

// stage is how far the collection of a subtree has advanced.
type stage uint8

const (
	stageSilent stage = iota
	stageProvisional
	// stageFinal presumes that the silent sites have no proposal. With stageComplete, no site is silent.
	stageFinal
	stageComplete
)

// merger merges the offers that one position receives. Its times are offsets from the slot's start.
type merger struct {
	content shedding.Offer
	// isDirty is set while content holds something that was not forwarded.
	isDirty bool
	// queueTime is for how long the received offers would occupy the ingress at the typical size.
	// It stands for the load of the hosts, which does not depend on their sizes.
	queueTime    time.Duration
	lastOfferAt  time.Duration
	senderStages map[model.NodeID]stage
	// hasProvisionalSender is set once any sender has announced a final offer.
	hasProvisionalSender bool

	// completeCount counts the complete offers. skippedAt is when skipBackup last returned true.
	completeCount int
	skippedAt     time.Duration
	// sentStage and sentAt describe the last offer. finalCount counts those that were not provisional, and sent is the content of the last of them.
	sent       shedding.Offer
	sentStage  stage
	sentAt     time.Duration
	finalCount int
}

func (m *merger) recordOffer(from model.NodeID, offer *wire.Offer, now time.Duration) {
	m.lastOfferAt = now
	reached := stageFinal
	if offer.IsProvisional {
		reached, m.hasProvisionalSender = stageProvisional, true
	} else if offer.Complete {
		reached = stageComplete
		m.completeCount++
	}
	if m.senderStages == nil {
		m.senderStages = map[model.NodeID]stage{}
	}
	m.senderStages[from] = max(m.senderStages[from], reached)
}

// skipBackup reports whether offer is a backup offer that a direct collector ignores, because most of its own sites have
// offered. Waiting for all backup offers would then double the collection's queue. A command is never ignored.
func (m *merger) skipBackup(layout *overlay.Layout, offer *wire.Offer, now time.Duration) bool {
	isBackup := layout.Timing.BackupDelay > 0 && !offer.Complete && !offer.Content.HasCommand()
	if !isBackup || 2*m.completeCount*len(layout.Collectors) <= len(layout.Positions) {
		return false
	}
	m.skippedAt = now
	return true
}

func (m *merger) recordSend(sent stage, now time.Duration) {
	if m.sentStage, m.sentAt = sent, now; sent != stageProvisional {
		m.isDirty, m.sent = false, m.content
		m.finalCount++
	}
}

// isFinalOfferPending reports whether the position has announced a final offer, or has yet to forward a sender's announcement.
func (m *merger) isFinalOfferPending() bool {
	return m.sentStage == stageProvisional || m.sentStage == stageSilent && m.hasProvisionalSender
}

// isComplete reports whether every child of position has sent a complete offer. An unlisted one counts too, because it can have returned.
func (m *merger) isComplete(layout *overlay.Layout, position *overlay.Position) bool {
	return !slices.ContainsFunc(position.Children, func(child int) bool { return m.senderStages[layout.GetOccupant(child)] != stageComplete })
}

// getCloseOffset returns from when the silent children of position count as having no proposal, if its ingress is idle.
// relayDelay is by how much a relay can exceed its deadline without a provisional offer.
func (m *merger) getCloseOffset(layout *overlay.Layout, position *overlay.Position, relayDelay time.Duration) time.Duration {
	offset := position.OfferDeadline
	// Relays pass late offers on, so only a head allows for clock offsets, and for the delays that grow with the number of offers.
	if position.IsHead() {
		if !slices.ContainsFunc(position.Children, func(child int) bool { return layout.MergesOffers(layout.Positions[child]) }) {
			relayDelay = 0
		}
		offset += max(layout.Timing.CollectorWait+max(relayDelay, m.queueTime/3), min(m.queueTime, timeconst.MaxHostDelay), layout.Timing.GetBackupWait())
		offset = max(offset, m.lastOfferAt+time.Duration(min(len(m.senderStages), timeconst.MaxDelayedSenders))*timeconst.HostDelayPerSender)
	}
	for _, index := range position.Children {
		if child := layout.Positions[index]; !child.IsLeaf() && m.senderStages[layout.GetOccupant(index)] == stageProvisional {
			offset = max(offset, child.OfferLimit+child.Hop+timeconst.SkewAllowance)
		}
	}
	return offset
}

// getNextOffer returns the stage of the position's next offer, and when that is due. The ingress is idle from idleTime after receivedAt on.
func (m *merger) getNextOffer(layout *overlay.Layout, position *overlay.Position, now, receivedAt, idleTime time.Duration) (next stage, dueAt time.Duration) {
	// Backup offers leave last, so the queue behind one holds no first offer of a punctual site.
	if m.skippedAt > m.lastOfferAt {
		receivedAt = m.lastOfferAt
	}
	if next = stageFinal; m.isComplete(layout, position) {
		next = stageComplete
	}
	if m.finalCount > 0 && (next != stageComplete || m.sentStage == stageComplete) {
		// Nobody waits for a raise, so only further offers delay it. The interval doubles, so that a position sends few and yet drops none.
		// The raise that completes the subtree is exempt, because no child can add to it.
		earliest := m.sentAt + timeconst.SkewAllowance*(1<<(m.finalCount-1)-1)
		// Clock offsets make some of a cell's many offers late. The collector waits only that long, so no interval may extend beyond it.
		if skewEnd := position.OfferDeadline + timeconst.SkewAllowance; position.IsHub && m.sentAt < skewEnd {
			earliest = min(earliest, skewEnd)
		}
		return next, max(min(min(m.lastOfferAt, receivedAt)+idleTime, position.OfferLimit), earliest)
	}
	if next == stageComplete {
		return next, now
	}
	// A backup offer leaves its site second, so it can arrive one datagram after the deadline.
	relayDelay := 2 * idleTime
	expectedAt := position.OfferDeadline + relayDelay + timeconst.SkewAllowance/2
	if position.IsHead() {
		expectedAt = max(layout.Timing.Collect-layout.Timing.Hop-timeconst.SkewAllowance, position.OfferDeadline+timeconst.SkewAllowance)
	} else if !layout.Positions[position.Parent].IsHead() {
		// The collector allows relayDelay only once, and the announcement can be queued again at the next relay.
		expectedAt -= relayDelay
	}
	dueAt = min(max(receivedAt+idleTime, m.getCloseOffset(layout, position, relayDelay)), position.OfferLimit)
	if m.sentStage == stageSilent && dueAt > max(expectedAt, now) {
		return stageProvisional, expectedAt
	}
	return next, dueAt
}
