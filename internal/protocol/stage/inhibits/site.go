package inhibits

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/register"
)

// This file holds a site's part: the operator's commands, and the requests to the acceptors.

const (
	// readTimeoutSlots and writeTimeoutSlots, plus the action delay, pass before a site asks another acceptor.
	readTimeoutSlots, writeTimeoutSlots = 1, 4
	// The timeout doubles after each attemptsPerDoubling attempts, up to maxTimeoutDoublings times.
	attemptsPerDoubling, maxTimeoutDoublings = 4, 2
	// requestBudgetDivisor limits the requests and the answers at an acceptor to that part of its budget.
	// operatorBudgetDivisor does so for the first write after an operator's command, which is more urgent.
	requestBudgetDivisor, operatorBudgetDivisor = 4, 2
	// overdueReadSlots, plus the action delay and the request period, is the normal duration of a read.
	overdueReadSlots = 8
	// commandWindow lets the commands of one request share a write. A second write would take a further slot.
	commandWindow = 3 * time.Millisecond
)

// siteClient is the state of a site's exchange with the acceptors.
type siteClient struct {
	site *register.Site
	// epoch and rows are those of the configuration in force.
	epoch uint32
	rows  model.FeederTable

	publish   func(model.FeederInhibits)
	published model.FeederInhibits
	// hasEverRead is set once the process can have given commands. unreadSince is the first slot of the present read,
	// or 0.
	hasEverRead bool
	unreadSince model.Slot

	// attemptCount counts the requests since the last answer. retrySlot is the first slot for the next one.
	attemptCount int
	retrySlot    model.Slot
	// isOperatorWaiting lets the next write leave in the operators' turn, which is usually every slot.
	isOperatorWaiting bool
}

// AdoptConfiguration follows a change of the configuration in force.
func (i *Inhibits) AdoptConfiguration() {
	current := i.configurations.GetConfiguration()
	i.client.epoch, i.client.rows = current.Epoch, register.SelectSiteRows(current.Cluster.Policy.Feeders, i.ctx.ID)
	i.client.publishInhibits()
}

// GetInhibits returns those in force.
func (i *Inhibits) GetInhibits() model.FeederInhibits { return i.client.published }

// IsReadOverdue reports whether the site gets decisions, but has given no command for longer than a read takes.
func (i *Inhibits) IsReadOverdue() bool {
	since := i.client.unreadSince
	normalSlots := overdueReadSlots + i.schedule.Decisions.GetActionDelay() + i.getRequestPeriod(requestBudgetDivisor)
	return since != 0 && i.ctx.Slot > since+normalSlots
}

func (c *siteClient) publishInhibits() {
	var inhibits model.FeederInhibits
	states, hasRead := c.site.GetStates(c.rows), c.site.HasRead(c.epoch)
	c.hasEverRead = c.hasEverRead || hasRead
	// Before the first read, no feeder has a command to withdraw, and an inhibit would make it skip the present event.
	isWithheld := func(state register.State) bool {
		return state == register.Inhibited || state == register.Unknown && c.hasEverRead
	}
	inhibits.IsSiteInhibited = len(c.rows) > 0 && isWithheld(states.Site)
	for index, row := range c.rows {
		// Under an inhibit of the site, the operator must see which feeders have their own.
		state := states.GetFeeder(index)
		if state == register.Inhibited || isWithheld(state) && !inhibits.IsSiteInhibited {
			inhibits.Points = append(inhibits.Points, row.Point)
		}
	}
	switch {
	case len(c.rows) == 0:
	case !hasRead:
		inhibits.Knowledge = model.InhibitsUnread
	case states.Site == register.Unknown || slices.Contains(states.Feeders, register.Unknown):
		inhibits.Knowledge = model.InhibitsLost
	}
	if inhibits.Knowledge != model.InhibitsUnread {
		c.unreadSince = 0
	}
	if !reflect.DeepEqual(inhibits, c.published) {
		c.published = inhibits
		c.publish(inhibits)
	}
}

func (i *Inhibits) observeAtSite() {
	c := &i.client
	c.site.ObserveDecision(register.Observation{
		Slot: i.decided.slot, Epoch: c.epoch, Reference: i.decided.reference, Rows: c.rows,
	})
	if len(c.rows) == 0 || c.published.Knowledge != model.InhibitsUnread && !c.site.NeedsAnswer() {
		return
	}
	if c.unreadSince == 0 {
		c.unreadSince = i.decided.slot
	}
	c.publishInhibits()
	i.sendOperatorWrite()
}

// ApplyChange puts an operator's command into force. An error wraps model.ErrRefused or model.ErrUndeliverable.
func (i *Inhibits) ApplyChange(change model.InhibitChange) (model.InhibitTicket, error) {
	c := &i.client
	resolved := register.Change{IsForSite: change.IsForSite, IsOn: change.IsOn, ConfirmsLoss: change.ConfirmsLoss}
	index := slices.IndexFunc(c.rows, func(row model.Feeder) bool {
		return change.IsForSite || row.Point == change.Point
	})
	if index < 0 {
		return model.InhibitTicket{}, fmt.Errorf("%w: point=%d, expected that of a feeder of this site",
			model.ErrRefused, change.Point)
	}
	resolved.ID = c.rows[index].GetID()
	if !c.site.HasRead(c.epoch) {
		resolved.Tag = 1 + i.ctx.Random.Uint32N(math.MaxUint32)
	}
	ticket, err := c.site.ApplyChange(c.epoch, resolved)
	if err != nil {
		return ticket, err
	}
	c.publishInhibits()
	c.isOperatorWaiting = c.site.NeedsAnswer()
	if c.isOperatorWaiting && !i.HasTimer(timerCommands, 0) {
		i.SetTimer(timerCommands, 0, i.ctx.Now+commandWindow)
	}
	i.offerFiles()
	return ticket, nil
}

// GetOutcome confirms nothing at a site without recent decisions, whose feeders can belong to another site by now.
func (i *Inhibits) GetOutcome(ticket model.InhibitTicket) model.InhibitOutcome {
	outcome := i.client.site.GetOutcome(ticket, i.files[model.FileInhibits].syncedVersion)
	if outcome == model.InhibitConfirmed && i.schedule.IsStalled() {
		return model.InhibitUnregistered
	}
	return outcome
}

func (i *Inhibits) sendOperatorWrite() {
	if c := &i.client; c.isOperatorWaiting && c.site.HasUnsentChange() && i.isOwnTurn(operatorBudgetDivisor) {
		c.isOperatorWaiting = false
		i.sendRequest()
	}
}

// getRequestPeriod returns the number of slots over which the sites spread their requests, because all of them can need
// an answer at once: after a restart of the cluster, a reset, or a command to all sites.
func (i *Inhibits) getRequestPeriod(budgetDivisor int) model.Slot {
	topology, requestsPerSlot := i.schedule.Topology, 0
	for _, id := range topology.Committee {
		requestsPerSlot += topology.Cluster.GetLink(id).GetCapacity() / budgetDivisor
	}
	return model.Slot(1 + topology.Cluster.GetSize()/max(requestsPerSlot, 1))
}

// isOwnTurn reports whether the present slot is the site's in that period.
func (i *Inhibits) isOwnTurn(budgetDivisor int) bool {
	// Consecutive IDs ask different acceptors, so they share a turn.
	turn := model.Slot(int(i.ctx.ID) / len(i.schedule.Topology.Committee))
	return (i.ctx.Slot+turn)%i.getRequestPeriod(budgetDivisor) == 0
}

func (i *Inhibits) sendDueRequest() {
	c := &i.client
	if !c.site.NeedsAnswer() || i.schedule.IsStalled() {
		return
	}
	if i.ctx.Slot >= c.retrySlot && i.isOwnTurn(requestBudgetDivisor) {
		i.sendRequest()
	}
}

func (i *Inhibits) sendRequest() {
	c, request := &i.client, i.client.site.NewRequest()
	if !i.ctx.Send(i.selectAcceptor(), budget.Recovery, (*wire.InhibitRequest)(&request)) {
		return
	}
	timeoutSlots := readTimeoutSlots + i.schedule.Decisions.GetActionDelay()
	if request.Write.Slot != 0 {
		timeoutSlots += writeTimeoutSlots - readTimeoutSlots
	}
	c.retrySlot = i.ctx.Slot + timeoutSlots<<min(c.attemptCount/attemptsPerDoubling, maxTimeoutDoublings)
	c.attemptCount++
}

// selectAcceptor returns the receiver of the site's next request. Each attempt takes another one.
func (i *Inhibits) selectAcceptor() model.NodeID {
	acceptors, preferredCount := i.listAcceptors()
	switch attempt := i.client.attemptCount; {
	case attempt == 0 && i.isAcceptor() && i.findReadable() != nil:
		return i.ctx.ID
	case attempt == 0:
		return acceptors[int(i.ctx.ID)%preferredCount]
	default:
		return acceptors[(int(i.ctx.ID)%preferredCount+attempt)%len(acceptors)]
	}
}

func (i *Inhibits) handleAnswer(answer register.Answer) {
	c := &i.client
	hadRead := c.site.HasRead(c.epoch)
	c.site.HandleAnswer(answer)
	if !c.site.NeedsAnswer() || hadRead != c.site.HasRead(c.epoch) {
		c.attemptCount, c.retrySlot = 0, 0
	}
	c.publishInhibits()
	i.sendOperatorWrite()
}
