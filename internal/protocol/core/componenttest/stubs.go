package componenttest

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/register"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// Stubs replaces the other components on which the one under test depends. By default the link is idle, the disk is
// fast, there is no lease, certificates show nothing, and the configuration never changes.
type Stubs struct {
	// EpochTopology is the topology of every epoch.
	EpochTopology *overlay.Topology
	// LinkIdleAt is a protocol time, and LeaseEnd a monotonic time.
	LinkIdleAt, LeaseEnd time.Duration
	FrameOffset          time.Duration
	IsReadingWide        bool
	// ConfirmedSlot and HasLaterEpoch are the results of GetConfirmedSlot and IsAheadOfDecisions.
	ConfirmedSlot model.Slot
	HasLaterEpoch bool
	// HasConcludedRound is set by ConcludeRound.
	HasConcludedRound bool

	ctx *step.Context
}

// FindTopology implements decisions.TopologyFinder.
func (s *Stubs) FindTopology(model.EpochState) *overlay.Topology { return s.EpochTopology }

// FindTopologyByHash implements decisions.TopologyFinder.
func (s *Stubs) FindTopologyByHash(uint32) *overlay.Topology { return s.EpochTopology }

// GetLinkBacklog implements schedule.HostLoad.
func (s *Stubs) GetLinkBacklog() time.Duration { return max(0, s.LinkIdleAt-s.ctx.Now) }

// GetSlowSync implements schedule.HostLoad.
func (*Stubs) GetSlowSync() time.Duration { return 0 }

// GetEnd implements broadcast.Lease.
func (s *Stubs) GetEnd() time.Duration { return s.LeaseEnd }

// GetFrameOffset implements health.Clock.
func (s *Stubs) GetFrameOffset() time.Duration { return s.FrameOffset }

// HasWideReading implements health.Clock.
func (s *Stubs) HasWideReading() bool { return s.IsReadingWide }

// GetConfigurationID implements clocksync.Configurations.
func (*Stubs) GetConfigurationID() wire.ConfigurationID { return wire.ConfigurationID{} }

// GetConfirmedSlot implements clocksync.Configurations.
func (s *Stubs) GetConfirmedSlot() model.Slot { return s.ConfirmedSlot }

// IsAheadOfDecisions implements clocksync.Configurations.
func (s *Stubs) IsAheadOfDecisions() bool { return s.HasLaterEpoch }

// ObserveConfigurationID implements clocksync.Configurations.
func (*Stubs) ObserveConfigurationID(model.NodeID, wire.ConfigurationID) bool { return true }

// GetEvidence implements rounds.EvidenceSource.
func (*Stubs) GetEvidence(model.Slot) *shedding.Evidence { return &shedding.Evidence{} }

// ListRegisterDrafts implements rounds.EvidenceSource.
func (*Stubs) ListRegisterDrafts(model.Slot) []register.Draft { return nil }

// SelectOfferCluster implements collection.Epochs and rounds.Epochs.
func (*Stubs) SelectOfferCluster(current *model.Cluster) *model.Cluster { return current }

// CertifyCensus is a certification.CensusCertifier.
func (*Stubs) CertifyCensus(*decisions.Entry, shedding.Census, roster.Set) shedding.Census {
	return shedding.Census{}
}

// ConcludeRound is a certification.RoundConcluder.
func (s *Stubs) ConcludeRound(
	anchor *decisions.Entry, _ model.Slot, _ knowledge.Readiness, _ int, _, _ *roster.Roster,
) model.EpochState {
	s.HasConcludedRound = true
	return anchor.Value.Epoch
}
