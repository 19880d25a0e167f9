package epochs

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestPreparationTimesOutAtACertifierThatCannotStartTheEpoch(t *testing.T) {
	const size = 7
	// The certifier either lacks the configuration, or is removed by it.
	for _, hasConfiguration := range []bool{false, true} {
		topology := overlay.NewTopology(model.NewCluster(size, 1, 2))
		ctx := componenttest.New(topology, topology.Cluster.ListMembers()[size-1]).Context
		tracker := NewTracker(ctx, catalog.New(ctx.ID, topology, nil, nil), model.ProtocolVersion)
		next := *tracker.Catalog.GetCurrent().Configuration
		next.Epoch, next.Cluster.Removed = 2, []model.NodeID{ctx.ID}
		item := catalog.NewItem(next)
		if hasConfiguration {
			tracker.Catalog.AddItem(item)
		}
		anchor := &decisions.Entry{Record: model.SlotRecord{Slot: ctx.Slot}, IsTimely: true}
		for age, expected := range map[model.Slot]model.EpochStage{preparationSlots - 1: model.StagePreparing, preparationSlots: model.StageStable, -1: model.StageStable} {
			anchor.Value.Epoch = model.EpochState{Stage: model.StagePreparing, Hash: item.Hash, Since: ctx.Slot - age}
			draft := *topology.Initial
			state := NewTransitions(tracker).ConcludeRound(anchor, ctx.Slot+1, knowledge.Readiness{SyncedHolders: roster.Set{0, 1, 2}}, size, topology.Initial, &draft)
			testutil.RequireEqual(t, "stage", state.Stage, expected)
			testutil.RequireEqual(t, "certifier is listed", draft.Lists(ctx.ID), !hasConfiguration || expected == model.StageStable)
		}
	}
}

func TestUnknownEpochOfThePredecessorHasNoCluster(t *testing.T) {
	topology := overlay.NewTopology(model.NewCluster(7, 1, 2))
	ctx := componenttest.New(topology, 0).Context
	tracker := NewTracker(ctx, catalog.New(0, topology, nil, nil), model.ProtocolVersion)
	var items []*catalog.Item
	for index, confirmationCount := range []int{2, 1, 1} {
		next := *tracker.Catalog.GetCurrent().Configuration
		next.Epoch, next.Cluster.Policy.ConfirmationCount = uint32(2+index), confirmationCount
		items = append(items, catalog.NewItem(next).BuildCommitted(ctx.Slot))
	}
	tracker.AddItem(items[2])
	for index, expected := range map[int]*model.Cluster{0: nil, 2: &items[2].Cluster} {
		selection := NewTransitions(tracker).SelectEpoch(ctx.Slot+1, consensus.Predecessor{Value: model.Value{Epoch: getStartingState(items[index])}}, roster.UnknownID)
		testutil.RequireEqual(t, "PredecessorCluster", selection.PredecessorCluster, expected)
	}
}

func TestCoordinatorRejectsADraftedEpochThatRestoresALaterRise(t *testing.T) {
	cluster := model.NewCluster(7, 1, 2)
	cluster.Policy.RestoresOnlyOnRelease = true
	topology := overlay.NewTopology(cluster)
	ctx := componenttest.New(topology, 0).Context
	tracker := NewTracker(ctx, catalog.New(0, topology, nil, nil), model.ProtocolVersion)
	next := *tracker.Catalog.GetCurrent().Configuration
	next.Epoch, next.Cluster.Policy.IsShadow = 2, true
	item := catalog.NewItem(next)
	tracker.Catalog.AddItem(item)
	draft := &wire.Draft{
		Slot: ctx.Slot + 1, ID: 1, BaseEpoch: model.EpochState{Stage: model.StagePreparing, Hash: item.Hash},
		NextEpoch: model.EpochState{ChangeCount: 1, Stage: model.StageStarting, Hash: item.Hash},
	}
	transitions := NewTransitions(tracker)
	transitions.HandleDraft(draft)
	for kilowatts, expected := range map[uint32]model.EpochStage{0: model.StageStarting, 700: model.StagePreparing} {
		predecessor := model.Value{Epoch: draft.BaseEpoch, Output: model.OutputState{Present: true, Kilowatts: kilowatts}}
		selection := transitions.SelectEpoch(draft.Slot, consensus.Predecessor{Slot: ctx.Slot, Value: predecessor}, draft.ID)
		testutil.RequireEqual(t, "stage", selection.State.Stage, expected)
		testutil.RequireEqual(t, "IsDraftUsable", selection.IsDraftUsable, kilowatts == 0)
	}
}

func TestRemovedMemberCountsOnlyInTheScheduledStartSlot(t *testing.T) {
	const removedID = 6
	topology := overlay.NewTopology(model.NewCluster(7, 1, 2))
	ctx := componenttest.New(topology, 0).Context
	tracker := NewTracker(ctx, catalog.New(0, topology, nil, nil), model.ProtocolVersion)
	tracker.AddItem(tracker.Catalog.GetCurrent().BuildCommitted(0))
	next, startSlot := *tracker.Catalog.GetCurrent().Configuration, ctx.Slot+8
	next.Epoch, next.Term, next.Cluster.Removed = 2, 1, []model.NodeID{removedID}
	item := catalog.NewItem(next).BuildCommitted(startSlot)
	tracker.AddItem(item)
	scheduled := model.Value{Epoch: model.EpochState{Stage: model.StageScheduled, Hash: item.Hash, Since: startSlot}}
	for slot, expected := range map[model.Slot]bool{startSlot: true, startSlot + 4: false} {
		predecessor := consensus.Predecessor{Slot: startSlot - 1, Value: scheduled}
		selection := NewTransitions(tracker).SelectEpoch(slot, predecessor, roster.UnknownID)
		testutil.RequireEqual(t, "stage", selection.State.Stage, model.StageStarting)
		testutil.RequireEqual(t, "admits the removed member", selection.Cluster.IsMember(removedID), expected)
	}
}
