package equipment

import (
	"cmp"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// ReadingInterval is the longest time between two reports of a feeder.
const ReadingInterval = 10 * time.Second

const defaultPollMs = 200

// GatewayKind is the way in which a gateway exchanges commands and reports with its controller.
type GatewayKind string

// Kinds of gateways. The zero value means GatewayImmediate.
const (
	// GatewayImmediate gets each command at once, reports each change, and everything after a controller's start.
	GatewayImmediate GatewayKind = "immediate"
	// GatewayEvent is like an IEC 104 master. It differs from GatewayImmediate in that it sends the load and the
	// position one after the other, and sends the changes of an outage afterwards.
	GatewayEvent GatewayKind = "event"
	// GatewayPolling is like an HTTP client. It polls the commands, reports each change, and notices no restart.
	GatewayPolling GatewayKind = "polling"
	// GatewayCyclic is like a Modbus master. Each poll reads all commands and writes all readings.
	GatewayCyclic GatewayKind = "cyclic"
	// GatewayMixed draws one of the others for each site.
	GatewayMixed GatewayKind = "mixed"
)

// ListGatewayKinds returns all kinds. The last is GatewayMixed.
func ListGatewayKinds() []GatewayKind {
	return []GatewayKind{GatewayImmediate, GatewayEvent, GatewayPolling, GatewayCyclic, GatewayMixed}
}

// Controller is what a gateway sees of the site's controller.
type Controller interface {
	CanAnswer() bool
	// ReadCommand returns the present command. Without isAcknowledged, the controller knows only that it has sent it.
	ReadCommand(point uint8, isAcknowledged bool) model.FeederCommand
	// WriteReading reports whether the controller has accepted reading.
	WriteReading(point uint8, reading model.FeederReading) bool
	// RecordFeeder follows each change of a breaker or a load. It only observes.
	RecordFeeder(feeder *Feeder)
}

// Exchange is what has passed between the gateway and the controller for one feeder. A time of 0 means never.
type Exchange struct {
	// ReadCommand is the last command that the gateway has got. It first got that at ReadAt.
	ReadCommand model.FeederCommand
	ReadAt      time.Duration
	// CommandedAt is the last time at which it got any command but model.FeederCommandNone.
	CommandedAt time.Duration
	// PositionReportedAt is when the running controller first got a report that shows the position since
	// Feeder.MovedAt.
	PositionReportedAt time.Duration
	// LoadReportedAt is when it last got the load since the last closing, which was ReportedKilowatts.
	LoadReportedAt    time.Duration
	ReportedKilowatts int32
}

// Outage is a fault of the connection between a gateway and its controller.
type Outage struct{ LosesCommands, LosesReports bool }

// report is a reading on its way to the controller.
type report struct {
	dueAt   time.Duration
	point   uint8
	reading model.FeederReading
	// movedAt is the Feeder.MovedAt of the reading. showsPosition and showsLoad state what it truthfully shows.
	movedAt                  time.Duration
	showsPosition, showsLoad bool
}

// Gateway connects a substation to its controller. Call Update after each other method, and at GetNextWake.
type Gateway struct {
	*Substation
	Outage
	controller Controller
	kind       GatewayKind
	// pollPeriod is 0 for a gateway that gets each command at once.
	pollPeriod, reportDelay time.Duration
	nextPollAt              time.Duration
	// readingsDueAt is the time of the next report of all feeders. It is 0 while the controller lacks a change.
	readingsDueAt time.Duration
	// reports is ascending by report.dueAt.
	reports []report
}

// NewGateway draws the gateway of substation.
func NewGateway(substation *Substation, controller Controller) *Gateway {
	parameters, random := &substation.parameters, substation.random
	gateway := &Gateway{Substation: substation, controller: controller, kind: parameters.Gateway}
	if gateway.kind == GatewayMixed {
		kinds := ListGatewayKinds()
		gateway.kind = kinds[random.IntN(len(kinds)-1)]
	}
	if gateway.kind == GatewayPolling || gateway.kind == GatewayCyclic {
		gateway.pollPeriod = convertMilliseconds(drawUpperHalf(random, cmp.Or(parameters.PollMs, defaultPollMs)))
	}
	gateway.reportDelay = convertMilliseconds(drawUpperHalf(random, parameters.ReportDelayMs))
	return gateway
}

// GetResponseTime bounds the time from a command until the report of the operation, or returns model.Never.
func (g *Gateway) GetResponseTime(feeder *Feeder) time.Duration {
	lacksLoad := feeder.Contact == ContactMissing && feeder.LoadReportedAt == 0
	if !feeder.IsObservable() || lacksLoad || feeder.HasFailed || feeder.Faults != (Faults{}) ||
		g.Outage != (Outage{}) {
		return model.Never
	}
	responseTime := g.pollPeriod + feeder.maxTravelTime + g.reportDelay
	if g.kind == GatewayCyclic {
		responseTime += g.pollPeriod
	}
	if feeder.Contact == ContactMissing {
		responseTime += feeder.meterLag
	}
	return responseTime
}

// HandleControllerStart forgets what an earlier process has been told.
func (g *Gateway) HandleControllerStart() {
	if g.kind != GatewayPolling {
		g.readingsDueAt = 0
	}
	for index := range g.Feeders {
		feeder := &g.Feeders[index]
		feeder.PositionReportedAt, feeder.LoadReportedAt = 0, 0
	}
}

// SetOutage replaces the fault of the connection.
func (g *Gateway) SetOutage(outage Outage) {
	if g.LosesReports && !outage.LosesReports {
		g.readingsDueAt = 0
	}
	g.Outage = outage
}

// HandleCommand follows a change of the controller's command for point.
func (g *Gateway) HandleCommand(now time.Duration, point uint8) {
	feeder := g.FindFeeder(point)
	if feeder != nil && g.pollPeriod == 0 {
		g.readCommand(now, feeder)
	}
}

// GetNextWake returns the time at which Update is due, or model.Never. Update is also due once in each slot.
func (g *Gateway) GetNextWake(now time.Duration) time.Duration {
	wakeAt := g.GetNextOperationEnd()
	if g.pollPeriod > 0 && len(g.Feeders) > 0 {
		wakeAt = min(wakeAt, g.nextPollAt)
	}
	for _, pending := range g.reports {
		if pending.dueAt > now {
			wakeAt = min(wakeAt, pending.dueAt)
			break
		}
	}
	for index := range g.Feeders {
		feeder := &g.Feeders[index]
		wakeAt = min(wakeAt, feeder.getMeterUpdateTime())
		if g.kind != GatewayCyclic && feeder.GetReading() != feeder.sampledReading {
			return now
		}
	}
	return max(wakeAt, now)
}

// Update moves the breakers and the meters until now, and exchanges what is due with the controller.
func (g *Gateway) Update(now time.Duration) {
	for feeder := g.CompleteOperation(now); feeder != nil; feeder = g.CompleteOperation(now) {
		g.controller.RecordFeeder(feeder)
	}
	isPollDue := now >= g.nextPollAt
	if isPollDue {
		g.nextPollAt = now + g.pollPeriod
	}
	isIntervalDue := isPollDue && now >= g.readingsDueAt && g.canReport()
	if isIntervalDue {
		g.readingsDueAt = now + ReadingInterval
	}
	for index := range g.Feeders {
		feeder := &g.Feeders[index]
		feeder.updateMeter(now)
		if isIntervalDue && g.DriftLoad(feeder) {
			g.controller.RecordFeeder(feeder)
		}
		if g.kind == GatewayCyclic && isPollDue || isIntervalDue ||
			g.kind != GatewayCyclic && feeder.GetReading() != feeder.sampledReading {
			g.sampleFeeder(now, feeder, isIntervalDue)
		}
	}
	g.deliverReports(now)
	for index := 0; isPollDue && index < len(g.Feeders); index++ {
		g.readCommand(now, &g.Feeders[index])
	}
}

func (g *Gateway) canReport() bool { return !g.LosesReports && g.controller.CanAnswer() }

// readCommand executes each command that it polls, but only the changes of the commands that the controller sends.
func (g *Gateway) readCommand(now time.Duration, feeder *Feeder) {
	// A poll needs both directions.
	if g.LosesCommands || g.LosesReports && g.pollPeriod > 0 || !g.controller.CanAnswer() {
		return
	}
	command := g.controller.ReadCommand(feeder.Point, !g.LosesReports)
	hasChanged := command != feeder.ReadCommand
	if hasChanged {
		feeder.ReadCommand, feeder.ReadAt = command, now
	}
	if command != model.FeederCommandNone {
		feeder.CommandedAt = now
	}
	if hasChanged || g.pollPeriod > 0 {
		g.ExecuteCommand(now, feeder.Point, command)
	}
}

// sampleFeeder queues the present reading. Unless isComplete, a GatewayEvent omits the part that is unchanged.
func (g *Gateway) sampleFeeder(now time.Duration, feeder *Feeder, isComplete bool) {
	reading, previous := feeder.GetReading(), feeder.sampledReading
	feeder.sampledReading = reading
	if g.kind != GatewayEvent {
		g.queueReport(now, feeder, reading)
		return
	}
	var parts []model.FeederReading
	if reading.HasKilowatts && (isComplete || reading.Kilowatts != previous.Kilowatts) {
		parts = append(parts, model.FeederReading{Kilowatts: reading.Kilowatts, HasKilowatts: true})
	}
	// IEC 104 has no command for an intermediate position.
	if reading.Breaker != model.BreakerUnknown && (isComplete || reading.Breaker != previous.Breaker) {
		parts = append(parts, model.FeederReading{Breaker: reading.Breaker})
	}
	if g.random.IntN(2) == 0 {
		slices.Reverse(parts)
	}
	for _, part := range parts {
		g.queueReport(now, feeder, part)
	}
}

func (g *Gateway) queueReport(now time.Duration, feeder *Feeder, reading model.FeederReading) {
	isMeterCurrent := reading.HasKilowatts && feeder.getMeterUpdateTime() == model.Never
	hasPosition := reading.Breaker != model.BreakerUnknown || feeder.Contact == ContactMissing && isMeterCurrent
	g.reports = append(g.reports, report{
		dueAt: now + g.reportDelay, point: feeder.Point, reading: reading, movedAt: feeder.MovedAt,
		showsPosition: hasPosition && feeder.IsObservable(), showsLoad: isMeterCurrent && !feeder.IsDisconnected(),
	})
}

// deliverReports keeps the reports of a GatewayEvent during an outage. Any other that fails makes a complete report
// due.
func (g *Gateway) deliverReports(now time.Duration) {
	if g.kind == GatewayEvent && g.LosesReports {
		return
	}
	for len(g.reports) > 0 && g.reports[0].dueAt <= now {
		delivered := g.reports[0]
		g.reports = g.reports[1:]
		feeder := g.FindFeeder(delivered.point)
		if feeder == nil {
			continue
		}
		if !g.canReport() || !g.controller.WriteReading(delivered.point, delivered.reading) {
			g.readingsDueAt = 0
			continue
		}
		if delivered.showsPosition && delivered.movedAt == feeder.MovedAt && feeder.PositionReportedAt == 0 {
			feeder.PositionReportedAt = now
		}
		if delivered.showsLoad && (feeder.IsOpen || delivered.movedAt == feeder.MovedAt) {
			feeder.LoadReportedAt, feeder.ReportedKilowatts = now, delivered.reading.Kilowatts
		}
	}
}
