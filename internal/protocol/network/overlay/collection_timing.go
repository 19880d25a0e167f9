package overlay

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

const (
	// offerEntryBytes is what one standing request adds to an offer.
	offerEntryBytes = 9
)

// CollectionTiming is the part of a slot's schedule that precedes the first proposal.
type CollectionTiming struct {
	// Collect is the offset by which round 1's coordinators have an offer from each running collector.
	// CollectLimit is the offset by which they have its final offer, if every site offers.
	Collect, CollectLimit time.Duration
	// IdleCollect is the offset by which they have all final offers if no offer queues at a collector, and no host is late.
	IdleCollect time.Duration
	// CollectorWait is how long a collector allows for clock offsets. Among many collectors that is less than
	// timeconst.SkewAllowance, because a raise still reaches the coordinators while they receive the other offers.
	CollectorWait time.Duration
	// BackupDelay is how long after its offer a site sends its backup offer. It is 0 unless sites offer directly to the collectors.
	BackupDelay time.Duration
	// CrashTimeout replaces OfferTimeout if so few collectors are silent that they have probably crashed.
	CrashTimeout time.Duration
	// OfferTimeout is how much later than another collector's offer that of a running collector can arrive.
	OfferTimeout time.Duration
	// MaxOfferBytes is the UDP payload of an offer with confirmation_count requests.
	MaxOfferBytes int
}

// getLastOfferHop returns the typical time from the offers of collectorCount collectors until a majority of the coordinators has them.
// A collector addresses the coordinators one after another, and they receive from all collectors at once.
func (b *builder) getLastOfferHop(collectorCount int) time.Duration {
	return b.core.GetLatency(b.core) + b.core.getBurst(b.PreparedSetSize/2+collectorCount) - b.core.Jitter/2
}

// getCollectorWait returns CollectionTiming.CollectorWait.
func (b *builder) getCollectorWait(collectorCount int) time.Duration {
	if collectorCount <= maxBaseHeadCount {
		return timeconst.SkewAllowance
	}
	return max(0, timeconst.SkewAllowance-b.core.getBurst(collectorCount)/2)
}

// getBackupDelay returns CollectionTiming.BackupDelay for direct offers. Unless the jitter
// exceeds timeconst.MaxBackupDelay, no backup offer then overtakes a first offer.
func (b *builder) getBackupDelay() time.Duration {
	return max(min(b.core.Jitter, timeconst.MaxBackupDelay), b.core.SerializationDelay, 1)
}

// GetBackupWait returns how long after its OfferDeadline a collector has the backup offers.
func (t *CollectionTiming) GetBackupWait() time.Duration {
	return max(0, t.BackupDelay-timeconst.HandlingAllowance)
}

// deriveCollection sets the offers' deadlines, Collect and Announce.
func (b *builder) deriveCollection() {
	timing := &b.Timing
	b.placeCollectors()
	timing.CollectorWait = b.getCollectorWait(len(b.Collectors))
	if timing.BackupDelay = 0; b.directCollectorCount > 0 {
		timing.BackupDelay = b.getBackupDelay()
	}
	lastHop := b.getLastOfferHop(len(b.Collectors))
	typicalCollect := b.deriveOfferDeadlines(timing.Hop) + lastHop
	// Rather than move the cut-off of a slow leaf, the collection waits about one more hop, if the other sites stay on time.
	slack := model.DecisionDeadline - typicalCollect - timing.VoteTime - timing.Spread
	if spare := max(timeconst.MaxLeadFreeCollect-typicalCollect, min(slack, timing.Hop+timeconst.SkewAllowance)); spare > 0 {
		typicalCollect = b.deriveOfferDeadlines(timing.Hop+spare) + lastHop
	}
	timing.Collect = max(typicalCollect+timeconst.SkewAllowance+b.core.Jitter/2, timing.RoundTrip)
	for group := range b.Collectors {
		timing.IdleCollect = max(timing.IdleCollect, b.Collectors[group].OfferDeadline+max(timing.CollectorWait, timing.GetBackupWait())+lastHop)
	}
	timing.Announce = typicalCollect + timing.VoteTime
}

// deriveCollectionLimits sets the rest of CollectionTiming, which depends on the broadcast.
func (b *builder) deriveCollectionLimits() {
	timing := &b.Timing
	timing.MaxOfferBytes = model.TypicalPayloadBytes + offerEntryBytes*b.Cluster.GetConfirmationCount()
	// The two collectors' clocks, deadlines and egress queues differ.
	timing.OfferTimeout = max(2*timeconst.SkewAllowance, timing.Hop/2+b.core.getBurst(timeconst.QueuedDatagrams-1)) + b.core.queueDelay + timing.getQueueAllowance()
	timing.CrashTimeout = timing.CollectorWait + b.core.queueDelay + timing.getQueueAllowance()
	lastBurst := time.Duration(b.PreparedSetSize/2+len(b.Collectors)) * b.core.GetSerializationTime(timing.MaxOfferBytes)
	timing.CollectLimit = max(b.deriveOfferLimits()+timeconst.SkewAllowance+lastBurst, timing.Collect) + timing.Hop
}

// extendCollection raises CollectLimit to the latest offset from which round 1 can end in its window. Other traffic can share a collector's ingress.
func (b *builder) extendCollection(limit time.Duration) {
	for group := range b.Collectors {
		b.Collectors[group].OfferLimit += limit - b.Timing.CollectLimit
	}
	b.Timing.CollectLimit = limit
}

// deriveOfferDeadlines gives a leaf whose hop exceeds hopLimit a lead. It returns when the collectors typically offer.
func (b *builder) deriveOfferDeadlines(hopLimit time.Duration) (latest time.Duration) {
	for _, index := range slices.Backward(b.listStale()) {
		position, path := b.Positions[index], b.getPathAt(index)
		if position.Lead = 0; position.IsSlow && position.Hop > hopLimit {
			// The offer can queue behind the leaf's acknowledgement and its copies.
			position.Lead = min(position.Hop-b.Timing.Hop+path.getBurst(1+maxCopies), timeconst.MaxCutOffLead)
			// The link can be longer than the roster can state, and an offer that is over an instance late is lost.
			if time.Duration(b.links.GetSlowdown(b.occupants[index]).Delay)*roster.DelayUnit >= roster.MaxDelay {
				position.Lead = timeconst.MaxCutOffLead
			}
		}
		position.OfferDeadline = b.getOfferDeadline(b.listOfferSources(position), path)
	}
	for group := range b.Collectors {
		collector := &b.Collectors[group]
		collector.OfferDeadline = b.getOfferDeadline(collector.Children, b.core)
		// Most relays have an offer in a typical slot, and a tenth of the sites.
		queueTime := b.core.getBurst(len(collector.Children))
		if b.directCollectorCount > 0 {
			queueTime /= 10
		}
		latest = max(latest, collector.OfferDeadline+max(b.Timing.CollectorWait+queueTime/5, queueTime*2/3, b.Timing.GetBackupWait()))
	}
	return latest
}

// getOfferDeadline returns Position.OfferDeadline for a receiver with path, to which the positions sources offer.
func (b *builder) getOfferDeadline(sources []int, path Path) (deadline time.Duration) {
	for _, index := range sources {
		source, sourcePath := b.Positions[index], b.getPathAt(index)
		// A collector allows for queues as long as its own, and a relay can have a longer one.
		queueExcess := max(0, sourcePath.getBurst(len(b.listOfferSources(source)))-path.getBurst(len(sources)))
		deadline = max(deadline, source.OfferDeadline+queueExcess-source.Lead+path.GetLatency(sourcePath))
	}
	return deadline
}

// backupCounts holds how many backup offers each position and each collector can receive.
type backupCounts struct{ relays, collectors []uint16 }

func (b *builder) countBackupOffers() *backupCounts {
	if b.base != nil {
		return b.base.backupCounts
	}
	counts := &backupCounts{make([]uint16, len(b.Positions)), make([]uint16, len(b.Collectors))}
	for index := range b.Positions {
		if b.Positions[index].IsHead() || b.Positions[index].IsEdge {
			continue
		}
		if _, backup := b.GetOfferReceivers(index); backup.IsCollector {
			counts.collectors[backup.Index]++
		} else {
			counts.relays[backup.Index]++
		}
	}
	return counts
}

// deriveOfferLimits sets each Position.OfferLimit, and returns the latest.
func (b *builder) deriveOfferLimits() (latest time.Duration) {
	counts := b.countBackupOffers()
	for _, index := range slices.Backward(b.listStale()) {
		if position := b.Positions[index]; b.MergesOffers(position) {
			position.OfferLimit = b.getOfferLimit(position, b.getPathAt(index), int(counts.relays[index]))
		}
	}
	for group := range b.Collectors {
		collector := &b.Collectors[group]
		collector.OfferLimit = b.getOfferLimit(collector, b.core, int(counts.collectors[group]))
		latest = max(latest, collector.OfferLimit)
	}
	return latest
}

// getOfferLimit returns the OfferLimit of position. Its ingress receives an offer
// from each leaf, two from each relay, and backupCount offers from other groups.
func (b *builder) getOfferLimit(position *Position, path Path, backupCount int) time.Duration {
	offerTime := path.GetSerializationTime(b.Timing.MaxOfferBytes)
	queueTime := path.getBurst(timeconst.QueuedDatagrams + len(position.Children) + backupCount)
	arrivals := []time.Duration{position.OfferDeadline + timeconst.SkewAllowance + queueTime}
	for _, index := range position.Children {
		if child := b.Positions[index]; b.MergesOffers(child) {
			arrivals = append(arrivals, child.OfferLimit+child.Hop+offerTime)
		}
	}
	return getQueueEnd(arrivals, offerTime)
}

// GetDraftEnd returns the offset until which drafts arrive. No coordinator proposes before it.
func (t *Timing) GetDraftEnd() time.Duration { return t.Collect * 2 / 3 }
