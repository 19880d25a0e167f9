package backendtest

import (
	"cmp"
	"context"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/allocation"
)

// Feeders implements backend.FeederBackend with the real rules of a site. The mutex of its Backend guards it.
type Feeders struct {
	owner          *Backend
	site           *allocation.Site
	names          []string
	slot           model.Slot
	now            time.Duration
	inhibits       model.FeederInhibits
	inhibitSources []model.Source
	commandReads   []model.FeederCommandRead
}

// SetFeeders gives the site a table of only its own feeders. names has the same indexes.
func (b *Backend) SetFeeders(table model.FeederTable, names []string) *Feeders {
	feeders := &Feeders{owner: b, site: allocation.NewSite(table[0].Site), names: names}
	feeders.site.AdoptOrder(allocation.NewMeritOrder(table), model.DefaultBreakerTimeout)
	b.feeders.Store(feeders)
	return feeders
}

// SetExampleFeeders gives the site feeders with the priorities 1 and 2 at points 0 and 1, and an exempt one at point 21.
func (b *Backend) SetExampleFeeders() *Feeders {
	return b.SetFeeders(model.FeederTable{
		{Point: 0, Priority: 1, NominalKilowatts: 8000}, {Point: 1, Priority: 2, NominalKilowatts: 5000},
		{Point: 21, Priority: model.PriorityExempt, NominalKilowatts: 1200},
	}, []string{"Mill Road", "T1/F2 50%", "Hospital"})
}

// GetFeederBackend implements backend.Backend.
func (b *Backend) GetFeederBackend() backend.FeederBackend {
	if feeders := b.feeders.Load(); feeders != nil {
		return feeders
	}
	return nil
}

// ApplyWindow advances the site's time by elapsed, and applies a window of the first feederCount feeders.
func (f *Feeders) ApplyWindow(elapsed time.Duration, feederCount int) (report allocation.Report) {
	f.owner.UpdateState(func(*State) {
		f.slot, f.now = f.slot+1, f.now+elapsed
		decision := allocation.Decision{Slot: f.slot, OutputKilowatts: uint32(feederCount)}
		decision.Count, decision.RiseCount = feederCount, feederCount
		report = f.site.PlanSlot(f.now, decision)
		f.site.ApplySlot(f.now, decision)
	})
	return report
}

// ListInhibitSources returns the source of each call of StartInhibit that has reached the site.
func (f *Feeders) ListInhibitSources() (sources []model.Source) {
	f.owner.UpdateState(func(*State) { sources = append(sources, f.inhibitSources...) })
	return sources
}

// ListFeeders implements backend.FeederBackend.
func (f *Feeders) ListFeeders(context.Context) (list backend.FeederList, err error) {
	f.owner.UpdateState(func(state *State) {
		list.IsSiteInhibited, err = f.inhibits.IsSiteInhibited, state.Error
		for index, status := range f.site.AppendStatuses(nil, f.now) {
			list.Feeders = append(list.Feeders, backend.Feeder{FeederStatus: status, Name: f.names[index]})
		}
	})
	return list, err
}

// RecordReading implements backend.FeederBackend.
func (f *Feeders) RecordReading(
	_ context.Context, _ model.Source, point uint8, reading model.FeederReading,
) (err error) {
	f.owner.UpdateState(func(state *State) {
		if err = state.Error; err == nil {
			err = f.site.RecordReading(f.now, point, reading)
		}
	})
	return err
}

// RecordCommandReads implements backend.FeederBackend.
func (f *Feeders) RecordCommandReads(_ model.Source, reads []model.FeederCommandRead) {
	f.owner.UpdateState(func(*State) { f.commandReads = append(f.commandReads, reads...) })
}

// ListCommandReads returns the concatenated arguments of RecordCommandReads.
func (f *Feeders) ListCommandReads() (reads []model.FeederCommandRead) {
	f.owner.UpdateState(func(*State) { reads = append(reads, f.commandReads...) })
	return reads
}

// StartInhibit implements backend.FeederBackend.
func (f *Feeders) StartInhibit(_ context.Context, inhibit backend.Inhibit, source model.Source) (_ backend.Confirmation, err error) {
	f.owner.UpdateState(func(state *State) {
		if err = cmp.Or(state.Error, state.RequestError); err != nil {
			return
		}
		if f.inhibitSources = append(f.inhibitSources, source); inhibit.IsForSite {
			f.inhibits.IsSiteInhibited = inhibit.IsOn
		} else if err = f.site.RecordReading(f.now, inhibit.Point, model.FeederReading{}); err == nil {
			// The empty reading has only checked the point.
			f.inhibits = f.inhibits.SetPoint(inhibit.Point, inhibit.IsOn)
		}
		f.site.SetInhibits(f.inhibits)
	})
	return backend.NewConfirmation(nil), err
}

// MaxFetchedSites is the number of sites that one call of FetchFeeders reaches.
const MaxFetchedSites = 128

// FetchFeeders implements backend.Backend.
func (b *Backend) FetchFeeders(_ context.Context, _ uint32, sites []model.NodeID) (results []backend.RemoteSite, err error) {
	b.UpdateState(func(state *State) {
		for _, id := range sites[:min(len(sites), MaxFetchedSites)] {
			results = append(results, backend.RemoteSite{ID: id, Page: state.FeederPages[id]})
		}
		err = state.Error
	})
	return results, err
}
