package node

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// storedFeeder identifies a feeder by its name or its point, so that a change of either keeps its inhibit.
type storedFeeder struct {
	Name        string `json:"name"`
	Point       uint8  `json:"point"`
	IsInhibited bool   `json:"inhibited"`
}

func (s storedFeeder) matchesFeeder(feeder backend.Feeder) bool {
	return s.Name == feeder.Name || s.Point == feeder.Point
}

// inhibitState is stored as JSON. Node.mutex guards it.
type inhibitState struct {
	IsSiteInhibited bool `json:"site"`
	// Feeders has all feeders of the site, from the first inhibit of one on.
	Feeders []storedFeeder `json:"feeders"`
	// loadError is set while the site is inhibited because the stored state is unreadable.
	loadError error
	saves     saveQueue
}

// convertFeeders returns s.Feeders for the table of feeders. If an inhibited feeder
// is gone, each new one is inhibited, because it can be the same under a new name and point.
func (s *inhibitState) convertFeeders(feeders []backend.Feeder) (converted []storedFeeder) {
	isInhibitUnmatched := slices.ContainsFunc(s.Feeders, func(stored storedFeeder) bool {
		return stored.IsInhibited && !slices.ContainsFunc(feeders, stored.matchesFeeder)
	})
	for _, feeder := range feeders {
		isNew, isInhibited := true, false
		for _, stored := range s.Feeders {
			if stored.matchesFeeder(feeder) {
				isNew, isInhibited = false, isInhibited || stored.IsInhibited
			}
		}
		converted = append(converted, storedFeeder{feeder.Name, feeder.Point, isInhibited || isNew && isInhibitUnmatched})
	}
	return converted
}

// applyChange returns the name of the feeder that change concerns, or "" for the site.
func (s *inhibitState) applyChange(feeders []backend.Feeder, change backend.Inhibit) (string, error) {
	if change.IsForSite {
		s.IsSiteInhibited, s.loadError = change.IsOn, nil
		return "", nil
	}
	index := slices.IndexFunc(feeders, func(feeder backend.Feeder) bool { return feeder.Point == change.Point })
	if index < 0 {
		return "", fmt.Errorf("%w: point=%d, expected that of a feeder of this site", model.ErrRefused, change.Point)
	}
	s.Feeders = s.convertFeeders(feeders)
	s.Feeders[index].IsInhibited = change.IsOn
	return feeders[index].Name, nil
}

// loadInhibits inhibits the whole site if it cannot tell which feeders were inhibited.
func (n *Node) loadInhibits() {
	encoded, err := n.store.LoadInhibits()
	if err == nil && encoded != nil {
		err = json.Unmarshal(encoded, &n.inhibits)
	}
	if err != nil {
		n.inhibits = inhibitState{IsSiteInhibited: true, loadError: err}
	}
}

func (n *Node) appendInhibitProblem(problems []model.HostProblem) []model.HostProblem {
	if n.inhibits.loadError == nil {
		return problems
	}
	return append(problems, model.HostProblem{Kind: model.HostProblemInhibits, Reason: fmt.Sprintf(
		"the whole site is inhibited, because its stored inhibits are unreadable: %v. "+
			"Inhibit the feeders again, and then run `gridpact inhibit off`", n.inhibits.loadError)})
}

func (n *Node) listOwnFeeders() []backend.Feeder {
	return n.GetConfiguration().ListFeeders(n.options.ID, nil)
}

// updateInhibits gives the inhibits the names and points of the configuration in force.
func (n *Node) updateInhibits(now model.Instant) {
	if !n.inhibits.IsSiteInhibited && len(n.inhibits.Feeders) == 0 {
		return
	}
	if converted := n.inhibits.convertFeeders(n.listOwnFeeders()); len(n.inhibits.Feeders) > 0 &&
		!slices.Equal(converted, n.inhibits.Feeders) {
		n.inhibits.Feeders = converted
		n.queueInhibitSave() // After a failure, the next start converts the stored entries again.
	}
	n.applyInhibits(now)
}

func (n *Node) queueInhibitSave() <-chan error {
	encoded, _ := json.Marshal(n.inhibits) // Its types cannot fail.
	return n.inhibits.saves.queueSave(func() error { return n.store.SaveInhibits(encoded) })
}

func (n *Node) applyInhibits(now model.Instant) {
	inhibits := model.FeederInhibits{IsSiteInhibited: n.inhibits.IsSiteInhibited}
	for _, feeder := range n.inhibits.Feeders {
		if feeder.IsInhibited {
			inhibits.Points = append(inhibits.Points, feeder.Point)
		}
	}
	n.engine.SetFeederInhibits(now, inhibits, &n.output)
}

// SetInhibit implements backend.FeederBackend. It changes the engine first, so that no disk delays an inhibit.
func (n *Node) SetInhibit(ctx context.Context, change backend.Inhibit, source model.Source) (err error) {
	var feederName string
	var saveResult <-chan error
	stopError := n.callEngine(func(now model.Instant) {
		if feederName, err = n.inhibits.applyChange(n.listOwnFeeders(), change); err == nil {
			n.applyInhibits(now)
			saveResult = n.queueInhibitSave()
		}
	})
	if err = cmp.Or(stopError, err); err != nil {
		return err
	}
	if err = waitForSave(saveResult); err != nil {
		err = fmt.Errorf("%w: the change is in force, but a restart can revert it; repeat the command: %w",
			backend.ErrOutcomeUnknown, err)
	}
	n.auditLog.RecordInhibit(n.readClock().Wall, source, feederName, change.IsOn, err)
	n.waitForAuditSync(ctx)
	return err
}
