package sim

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// inhibitRepairDelay is the time until the operator sets lost inhibits again, and confirms them.
const inhibitRepairDelay = 8 * time.Second

// storedInhibits is the content of the file that the node keeps, with points in place of names.
type storedInhibits struct {
	model.FeederInhibits
	// LostDigest, unless 0, inhibits the whole site.
	LostDigest   uint32
	IsUnverified bool
	Stamps       []model.InhibitStamp
}

// inhibitStore holds the inhibits of a process.
type inhibitStore struct {
	storedInhibits
	// saved is the last content that the disk has accepted, and isSaved whether that is the present one.
	saved   []byte
	isSaved bool
}

// inhibitOperator holds what the operator of a site has set, whatever its controller has stored.
type inhibitOperator struct {
	// sent is the last command, and earlier the inhibits that the operator relies on until isConfirmed.
	sent, earlier model.FeederInhibits
	isConfirmed   bool
	confirmedAt   time.Duration
	// receiver is the process that has accepted sent, or nil if that has ended.
	receiver *process
	// isRepairDue is set, until repairAt, while the controller reports that it can lack inhibits.
	isRepairDue bool
	repairAt    time.Duration
}

func coversPoint(inhibits model.FeederInhibits, point uint8) bool {
	return inhibits.IsSiteInhibited || slices.Contains(inhibits.Points, point)
}

// isInhibited reports whether the operator may rely on an inhibit of point. A restart can end an unconfirmed one.
func (o *inhibitOperator) isInhibited(point uint8) bool {
	return coversPoint(o.sent, point) && (o.isConfirmed || o.receiver != nil || coversPoint(o.earlier, point))
}

// getConfirmationTime returns when the inhibit of point was confirmed, or 0.
func (o *inhibitOperator) getConfirmationTime(point uint8) time.Duration {
	if o.isConfirmed && coversPoint(o.sent, point) {
		return o.confirmedAt
	}
	return 0
}

// loadInhibits inhibits the whole site if the file is unreadable.
func (s *shard) loadInhibits(host *controller) {
	inhibits := &host.process.inhibits
	encoded, err := host.process.writer.store.LoadInhibits()
	if err == nil && encoded != nil {
		err = json.Unmarshal(encoded, &inhibits.storedInhibits)
	}
	if err != nil {
		inhibits.storedInhibits = storedInhibits{LostDigest: 1}
	}
	inhibits.IsUnverified = inhibits.IsUnverified || host.disk.startFault != 0 || err != nil
	host.process.engine.GetInhibitStamps().Restore(inhibits.Stamps, !inhibits.IsUnverified)
	operator := &host.substation.operator
	if operator.receiver = nil; !operator.isConfirmed && operator.sent.Digest != 0 {
		s.recordAllFeeders(host)
	}
	s.applyInhibits(host)
}

func (s *shard) recordAllFeeders(host *controller) {
	for index := range host.substation.Feeders {
		s.recordFeeder(host, &host.substation.Feeders[index])
	}
}

// followInhibitStamps precedes the other effects of an engine call.
func (s *shard) followInhibitStamps(host *controller) {
	if s.output.HasNewInhibitStamps {
		inhibits := &host.process.inhibits
		inhibits.LostDigest = cmp.Or(host.process.engine.GetInhibitStamps().TakeLostDigest(), inhibits.LostDigest)
		s.applyInhibits(host)
	}
}

// applyInhibits passes the inhibits to the engine, and stores them. The caller applies the output.
func (s *shard) applyInhibits(host *controller) {
	inhibits, engine := &host.process.inhibits, host.process.engine
	inForce := inhibits.FeederInhibits
	inForce.IsSiteInhibited = inForce.IsSiteInhibited || inhibits.LostDigest != 0
	inForce.Digest = cmp.Or(inForce.Digest^inhibits.LostDigest, inhibits.LostDigest)
	engine.SetFeederInhibits(host.clock.getInstant(s.now), inForce, &s.output)
	inhibits.Stamps, inhibits.IsUnverified = engine.GetInhibitStamps().List(), !engine.GetInhibitStamps().IsKnown()
	s.saveInhibits(host)
	if operator, isRepairDue := &host.substation.operator, inhibits.LostDigest != 0 || inhibits.IsUnverified; operator.isRepairDue != isRepairDue {
		operator.isRepairDue, operator.repairAt = isRepairDue, s.now+inhibitRepairDelay
		s.recordAllFeeders(host)
	}
}

func (s *shard) saveInhibits(host *controller) {
	inhibits := &host.process.inhibits
	encoded, _ := json.Marshal(inhibits.storedInhibits) // Its types cannot fail.
	if inhibits.isSaved = inhibits.isSaved && bytes.Equal(encoded, inhibits.saved) || host.process.writer.store.SaveInhibits(encoded) == nil; inhibits.isSaved {
		inhibits.saved = encoded
	}
}

// getRequestedInhibits returns the inhibits of the active faults.
func (s *substation) getRequestedInhibits() (requested model.FeederInhibits) {
	for _, fault := range s.faults {
		switch {
		case fault.Action != scenario.ActionInhibit:
		case fault.Point == nil:
			requested.IsSiteInhibited = true
		default:
			requested.Points = append(requested.Points, uint8(*fault.Point))
		}
	}
	if requested.IsSiteInhibited || len(requested.Points) > 0 {
		requested.Digest = max(crc32.ChecksumIEEE(fmt.Append(nil, requested))>>1, 2)
	}
	return requested
}

// updateInhibits acts as the operator and the crew. The operator repeats a command until it is stored and witnessed.
// The crew closes a breaker only under an inhibit, and no inhibit changes until that operation has ended.
func (s *shard) updateInhibits(host *controller) {
	site, running := &host.substation, host.process
	operator, stamps := &site.operator, running.engine.GetInhibitStamps()
	if !running.inhibits.isSaved {
		s.saveInhibits(host)
	}
	if len(site.Feeders) == 0 {
		return
	}
	if operator.receiver == running && running.inhibits.isSaved && stamps.IsReplicated() && !operator.isConfirmed {
		operator.isConfirmed, operator.confirmedAt = true, s.now
	}
	for _, feeder := range site.Feeders {
		closesBreakers := func(fault *scenario.Fault) bool { return fault.ClosesBreakers }
		if feeder.IsOpen && operator.isInhibited(feeder.Point) && slices.ContainsFunc(site.listFaults(scenario.ActionInhibit, feeder.Point), closesBreakers) {
			site.CloseLocally(s.now, site.FindFeeder(feeder.Point))
			s.scheduleGatewayWake(host)
		}
	}
	requested, confirmsLoss := site.getRequestedInhibits(), operator.isRepairDue && s.now >= operator.repairAt
	if operator.sent.Digest != 0 && site.GetNextOperationEnd() != model.Never {
		requested = operator.sent
	}
	// An old disk can have an inhibit that the operator has ended since.
	isOutdated := running.inhibits.Digest != requested.Digest && (requested.Digest == 0 || !operator.isConfirmed)
	isRepeated := !operator.isConfirmed && operator.receiver == nil && requested.Digest != 0
	if requested.Digest == operator.sent.Digest && !isOutdated && !isRepeated && !confirmsLoss {
		return
	}
	s.sendInhibits(host, requested, confirmsLoss)
}

func (s *shard) sendInhibits(host *controller, requested model.FeederInhibits, confirmsLoss bool) {
	site, running := &host.substation, host.process
	operator, earlier := &site.operator, model.FeederInhibits{}
	for _, feeder := range site.Feeders {
		if coversPoint(operator.sent, feeder.Point) && (operator.isConfirmed || coversPoint(operator.earlier, feeder.Point)) {
			earlier.Points = append(earlier.Points, feeder.Point)
		}
	}
	operator.sent, operator.earlier, operator.isConfirmed, operator.receiver = requested, earlier, false, running
	if running.inhibits.FeederInhibits = requested; confirmsLoss {
		running.inhibits.LostDigest = 0
		running.engine.GetInhibitStamps().ConfirmInhibits()
	}
	s.publishAllFeeders(host)
	s.applyInhibits(host)
	s.applyOutput(host)
}
