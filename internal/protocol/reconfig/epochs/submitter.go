package epochs

import (
	"cmp"
	"fmt"

	"github.com/mistral-grid/gridpact/internal/protocol/core/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

const timerRequest step.TimerKind = 0

const (
	// firstCommandID keeps the IDs of changes apart from those of the other commands.
	firstCommandID = 1 << 62
	// requestSlots is for how long an origin asks the coordinators. It outlasts the starting stage of the previous change.
	requestSlots = 80
)

// submission is the one change that a controller has taken.
type submission struct {
	item *catalog.Item
	// The origin has asked for slots up to lastRequested, and asks for none after lastSlot.
	lastRequested, lastSlot model.Slot
	// announcedSlot is the first slot that has named item, or 0. lastStage is that of the last such slot.
	announcedSlot model.Slot
	lastStage     model.EpochStage
	// reportedSlot is the newest slot that the reply to a term query has stated as decided.
	reportedSlot model.Slot
}

// Submitter is the origin's part in a change.
type Submitter struct {
	step.Timers
	ctx      *step.Context
	schedule *schedule.Schedule
	tracker  *Tracker
	// running is nil unless a change, with the ID commandID, waits for its result.
	running   *submission
	commandID uint64
}

// NewSubmitter returns a submitter without a change.
func NewSubmitter(ctx *step.Context, slotSchedule *schedule.Schedule, tracker *Tracker) *Submitter {
	return &Submitter{ctx: ctx, schedule: slotSchedule, tracker: tracker, commandID: firstCommandID}
}

func describeRival(origin model.NodeID) error {
	return fmt.Errorf("%w: a change of the configuration through controller %d is in progress", model.ErrCommandSuperseded, origin)
}

// CheckBase returns why the cluster can take no change of baseEpoch now.
func (s *Submitter) CheckBase(baseEpoch uint32) error {
	switch current, state := s.tracker.Catalog.GetCurrent(), s.tracker.newest; {
	case !current.IsCommitted || current.Epoch != state.GetEpoch() || s.tracker.newestSlot == 0:
		return fmt.Errorf("%w: no decision has confirmed its configuration yet", model.ErrUndeliverable)
	case baseEpoch != current.Epoch:
		return fmt.Errorf("%w: the change is based on epoch=%d, expected %d, which is in force", model.ErrCommandSuperseded, baseEpoch, current.Epoch)
	case s.running != nil:
		return describeRival(s.ctx.ID)
	case state.Stage.IsPending():
		return describeRival(state.Origin)
	default:
		return nil
	}
}

// IsReplacing returns model.ConfigurationStatus.IsReplacing.
func (s *Submitter) IsReplacing() bool {
	pending := s.tracker.GetPending()
	return s.running != nil && s.running.item.IsReplacement() || pending != nil && pending.IsReplacement()
}

// Builder holds the immutable state from which a change derives, so it can be used concurrently with the engine.
type Builder struct {
	current *model.Configuration
	members *roster.Roster
	origin  model.NodeID
}

// GetBuilder returns the builder for the configuration in force.
func (s *Submitter) GetBuilder() Builder {
	members, _ := s.schedule.Decisions.GetNewestRoster()
	return Builder{s.tracker.Catalog.GetCurrent().Configuration, members, s.ctx.ID}
}

// BuildItem returns the next configuration, or why it cannot have content. That takes seconds for thousands of added sites.
func (b Builder) BuildItem(content model.ConfigurationContent) (*catalog.Item, error) {
	item, err := buildSuccessor(b.current, content, b.origin, b.members)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", model.ErrRefused, err)
	}
	return item, nil
}

// CheckItem returns why the cluster cannot take a result of BuildItem now.
func (s *Submitter) CheckItem(item *catalog.Item) error {
	if err := s.CheckBase(item.Epoch - 1); err != nil {
		return err
	}
	current := &s.tracker.Catalog.GetCurrent().Cluster
	members, _ := s.schedule.Decisions.GetNewestRoster()
	err := cmp.Or(s.tracker.checkVersion(&item.ConfigurationContent, members), s.checkPresentState(item), checkShares(current, &item.Cluster, members))
	err = cmp.Or(err, checkFeederNames(&s.tracker.Catalog.GetCurrent().ConfigurationContent, &item.ConfigurationContent, s.getNewestState()))
	if item.BeginsTerm() {
		err = cmp.Or(err, checkAcceptors(current, &item.Cluster, members))
		err = cmp.Or(err, checkTermRestoration(current, &item.Cluster, s.getNewestState()))
	}
	if err != nil {
		return fmt.Errorf("%w: %w", model.ErrRefused, err)
	}
	return nil
}

// SubmitItem starts the change to an item that CheckItem accepts, and returns its command ID.
func (s *Submitter) SubmitItem(item *catalog.Item) uint64 {
	s.running = &submission{item: item, lastSlot: s.ctx.Slot + requestSlots}
	s.commandID++
	return s.commandID
}

// StartSlot reports the result, or repeats the request.
func (s *Submitter) StartSlot() {
	if s.UpdateResult(); s.running != nil {
		s.SetTimer(timerRequest, 0, s.schedule.DrawStageRequestTime())
	}
}

// HandleTimer asks the coordinators of the next slot to announce the change, or a new acceptor whether it is in force.
func (s *Submitter) HandleTimer(step.Timer) {
	if next := s.FindUnconfirmedTerm(); next != nil && s.ctx.Slot > next.StartSlot {
		s.ctx.Send(next.Cluster.Committee[s.ctx.Random.IntN(len(next.Cluster.Committee))], budget.Probe, &wire.Probe{Term: next.Term, IsTermQuery: true})
	}
	running, state, slot := s.running, s.tracker.newest, s.ctx.Slot+1
	if running == nil || running.announcedSlot != 0 || slot > running.lastSlot || state.Stage != model.StageStable || state.GetEpoch()+1 != running.item.Epoch {
		return
	}
	running.lastRequested = slot
	next := model.EpochState{ChangeCount: state.ChangeCount, Stage: model.StagePreparing, Hash: running.item.Hash, Origin: s.ctx.ID}
	s.ctx.SendToAll(s.schedule.GetRoles(slot).Coordinators, budget.Current, &wire.Draft{Slot: slot, BaseEpoch: state, NextEpoch: next})
}

// FindUnconfirmedTerm returns the running change if it is committed, begins a term and removes this controller, and else nil.
func (s *Submitter) FindUnconfirmedTerm() *catalog.Item {
	if s.running == nil {
		return nil
	}
	if committed := s.tracker.Catalog.FindCommitted(s.running.item.Epoch); committed != nil && committed.BeginsTerm() && !committed.Cluster.IsMember(s.ctx.ID) {
		return committed
	}
	return nil
}

// HandleProbeReply takes the reply to any probe.
func (s *Submitter) HandleProbeReply(reply *wire.ProbeReply) {
	if s.running != nil && reply.Token == 0 {
		s.running.reportedSlot = max(s.running.reportedSlot, reply.Horizon)
	}
}

// checkPresentState checks item against the configuration in force, the newest roster and the newest output.
func (s *Submitter) checkPresentState(item *catalog.Item) error {
	current := s.tracker.Catalog.GetCurrent()
	members, _ := s.schedule.Decisions.GetNewestRoster()
	return cmp.Or(checkAbsences(&current.Cluster, item.Configuration, members),
		checkRestoration(&current.Cluster, &item.Cluster, s.getNewestState()))
}

func (s *Submitter) getNewestState() consensus.Predecessor {
	return s.schedule.Decisions.GetPredecessor(s.schedule.Decisions.NewestDecided + 1)
}

// UpdateResult follows the tracker's newest timely slot, from which all later ones derive.
func (s *Submitter) UpdateResult() {
	running, state, slot := s.running, s.tracker.newest, s.tracker.newestSlot
	if running == nil {
		return
	}
	stateError := s.checkPresentState(running.item)
	switch committed := s.tracker.Catalog.FindCommitted(running.item.Epoch); {
	case committed != nil && committed.Hash != running.item.Hash:
		s.reportResult(fmt.Errorf("%w: epoch %d is a change through controller %d", model.ErrCommandSuperseded, committed.Epoch, committed.Origin))
	case committed != nil:
		// A removed controller gets no further decisions. Only a new committee is committed before its first one.
		if s.FindUnconfirmedTerm() != nil {
			slot = running.reportedSlot
		} else if !committed.Cluster.IsMember(s.ctx.ID) {
			slot = s.ctx.Slot
		}
		// By then the other controllers have applied the epoch's first slot too.
		if slot > committed.StartSlot+s.schedule.Decisions.GetActionDelay() {
			s.reportResult(nil)
		}
	case state.Hash == running.item.Hash:
		running.announcedSlot, running.lastStage = state.Since, state.Stage
		if s.tracker.GetPending() == nil && !s.tracker.isRefused(state) {
			s.tracker.AddItem(running.item)
		}
	case state.GetEpoch() >= running.item.Epoch || slot < running.lastRequested:
		// The controller has yet to fetch the committed configuration, or a request can still be taken.
	case running.lastStage == model.StagePreparing && stateError != nil:
		s.reportResult(fmt.Errorf("%w: %w", model.ErrRefused, stateError))
	case running.announcedSlot != 0 && s.tracker.refused.Hash == running.item.Hash:
		s.reportResult(fmt.Errorf("%w: controller %d is not in command_sites, and may change only its own key", model.ErrRefused, s.ctx.ID))
	case running.lastStage == model.StageChecking:
		s.reportResult(describeFailedCheck(&s.tracker.Catalog.GetCurrent().Cluster, &running.item.Cluster))
	case running.announcedSlot != 0 && slot < running.announcedSlot+preparationSlots && s.tracker.raisesVersion(&running.item.ConfigurationContent):
		s.reportResult(fmt.Errorf("%w: not all members have confirmed protocol_version=%d; upgrade those whose status or metrics show a lower max_protocol_version", model.ErrRefused, running.item.ProtocolVersion))
	case running.announcedSlot != 0 && slot < running.announcedSlot+preparationSlots:
		s.reportResult(fmt.Errorf("%w: the change was abandoned, because no more than max_faults controllers stored its configuration; "+
			"their disks may be full or failed, or this controller was unreachable. "+
			"A new inhibit of a feeder that it removes has the same effect", model.ErrCommandExpired))
	case running.announcedSlot != 0:
		s.reportResult(fmt.Errorf("%w: the change was abandoned, because not all running controllers were ready for it within %v plus the time of its download; "+
			"a link may lose its chunks, a build may be too old, or a site may lack the private key of its new public_key",
			model.ErrCommandExpired, preparationSlots*model.SlotDuration))
	case state.Stage.IsPending():
		s.reportResult(describeRival(state.Origin))
	case slot >= running.lastSlot:
		s.reportResult(fmt.Errorf("%w: no slot has taken the change within %v", model.ErrCommandExpired, requestSlots*model.SlotDuration))
	}
}

func (s *Submitter) reportResult(err error) {
	event := model.Event{Kind: model.EventCommandDone, Slot: s.tracker.newestSlot, CommandID: s.commandID, CommandError: err}
	if err != nil {
		event.Kind = model.EventCommandFailed
	} else {
		event.Configuration = s.tracker.Catalog.FindCommitted(s.running.item.Epoch).Configuration
	}
	s.running = nil
	s.ctx.Emit(event)
}
