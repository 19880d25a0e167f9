package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/mistral-grid/gridpact/internal/numeral"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Pattern is the kind of a proposal workload.
type Pattern string

// Patterns.
const (
	// PatternAll: every controller proposes a fresh value in each slot.
	PatternAll Pattern = "all"
	// PatternZipf: PerSlot draws of a controller; a controller that is drawn again proposes once.
	PatternZipf Pattern = "zipf"
	// PatternSingle: one random controller proposes in each slot.
	PatternSingle Pattern = "single"
	// PatternStanding: one fixed controller proposes MaxKilowatts, and all others fresh lower values.
	PatternStanding Pattern = "standing"
	// PatternStages: PerSlot fixed controllers hold standing proposals of one common value, which walks among StageCount values.
	PatternStages Pattern = "stages"
	// PatternEmergency: PerSlot fixed controllers alternate between asking for 0 and asking for load to be shed.
	PatternEmergency Pattern = "emergency"
	// PatternFile: the rows of a CSV file.
	PatternFile Pattern = "file"
)

const (
	defaultMaxKilowatts = 1_000_000
	defaultZipfExponent = 1.2
	// maxProposalSlotCount, 24 hours, is the limit of the HTTP API and the default of PatternStages.
	maxProposalSlotCount = 24 * 3600 * 4
)

// Proposals describes the workload.
type Proposals struct {
	Pattern      Pattern  `yaml:"pattern"`
	PerSlot      int      `yaml:"per_slot,omitempty"`
	ZipfExponent *float64 `yaml:"zipf_exponent,omitempty"`
	MinKilowatts int      `yaml:"min_kw"`
	MaxKilowatts int      `yaml:"max_kw"`
	// Controller holds the standing proposal. If nil, it is drawn from the seed.
	Controller    *int    `yaml:"controller,omitempty"`
	Path          string  `yaml:"path,omitempty"`
	StageCount    int     `yaml:"stage_count,omitempty"`
	MeanHoldSlots float64 `yaml:"mean_hold_slots,omitempty"`
	// OthersProposeZero gives the other controllers of PatternStages a standing proposal of 0 kW.
	OthersProposeZero bool `yaml:"others_propose_zero,omitempty"`
	// SlotCount is the number of slots for which each proposal stands, or 0 for the pattern's default.
	SlotCount int `yaml:"slot_count,omitempty"`
	// HoldsUntilLowered submits the proposals as a Modbus master does.
	HoldsUntilLowered bool `yaml:"hold_until_lowered,omitempty"`
	// If GapSlots is not 0, that many slots without a submission follow each ActiveSlots slots.
	ActiveSlots int `yaml:"active_slots,omitempty"`
	GapSlots    int `yaml:"gap_slots,omitempty"`
	// The sites of PatternEmergency lag by 0 to StaggerSlots. Each writes again every RepeatSlots or, if that is 0, only when an event starts or ends.
	Trend        Trend `yaml:"trend,omitempty"`
	StaggerSlots int   `yaml:"stagger_slots,omitempty"`
	RepeatSlots  int   `yaml:"repeat_slots,omitempty"`

	// DecimalMark resolves numbers such as 1.500 in the file of PatternFile.
	DecimalMark numeral.DecimalMark `yaml:"decimal_mark,omitempty"`

	// rows holds the file of PatternFile, by slot and proposer.
	rows []proposalRow
}

func (p *Proposals) validate(controllerCount int) error {
	switch {
	case !slices.Contains([]Pattern{PatternAll, PatternZipf, PatternSingle, PatternStanding, PatternStages, PatternEmergency, PatternFile}, p.Pattern):
		return fmt.Errorf("pattern=%q, expected all, zipf, single, standing, stages, emergency or file", p.Pattern)
	case (p.Path != "") != (p.Pattern == PatternFile):
		return errors.New("path is required with pattern=file, and applies to no other pattern")
	case (p.StageCount != 0 || p.MeanHoldSlots != 0) && p.Pattern != PatternStages:
		return errors.New("stage_count and mean_hold_slots apply only to pattern=stages")
	case p.OthersProposeZero && p.Pattern != PatternStages:
		return errors.New("others_propose_zero applies only to pattern=stages")
	case (p.ActiveSlots == 0) != (p.GapSlots == 0):
		return fmt.Errorf("active_slots=%d and gap_slots=%d, expected both or neither", p.ActiveSlots, p.GapSlots)
	case p.Controller != nil && p.Pattern != PatternStanding:
		return errors.New("controller applies only to pattern=standing")
	case p.Pattern == PatternStanding && p.MinKilowatts == p.MaxKilowatts:
		return fmt.Errorf("min_kw=%d, expected less than max_kw with pattern=standing", p.MinKilowatts)
	}
	minPerSlot := 0
	if p.Pattern == PatternZipf {
		minPerSlot = 1
	}
	var stagesError error
	if p.Pattern == PatternStages {
		stagesError = cmp.Or(checkRange("per_slot", p.PerSlot, 1, controllerCount),
			checkRange("stage_count", p.StageCount, 2, 1000), checkRange("mean_hold_slots", p.MeanHoldSlots, 1, MaxSlots))
	}
	return cmp.Or(
		stagesError,
		p.validateEmergency(controllerCount),
		checkRange("slot_count", p.SlotCount, 0, maxProposalSlotCount),
		checkRange("active_slots", p.ActiveSlots, 0, MaxSlots),
		checkRange("gap_slots", p.GapSlots, 0, MaxSlots),
		checkRange("per_slot", p.PerSlot, minPerSlot, 100_000),
		checkOptionalRange("zipf_exponent", p.ZipfExponent, 0, 100),
		checkRange("max_kw", p.MaxKilowatts, 0, model.DefaultMaxSetpointKilowatts),
		checkRange("min_kw", p.MinKilowatts, 0, p.MaxKilowatts),
		checkOptionalRange("controller", p.Controller, 0, controllerCount-1),
	)
}

// IsStanding reports whether a driver submits a proposal only when it differs from the one that
// stands at the controller, and withdraws it in a gap. Otherwise it submits each one.
func (p *Proposals) IsStanding() bool { return p.Pattern == PatternStages }

// GetRefusedSlotCount returns for how many slots a refused proposal stands unserved.
// The client of a standing pattern repeats it in the next slot.
func (p *Proposals) GetRefusedSlotCount() int64 {
	if p.IsStanding() {
		return 1
	}
	return p.GetSlotCount()
}

// GetSlotCount returns the number of slots for which each submitted proposal stands.
func (p *Proposals) GetSlotCount() int64 {
	if p.IsStanding() {
		return int64(cmp.Or(p.SlotCount, maxProposalSlotCount))
	}
	return int64(cmp.Or(p.SlotCount, 1))
}

// ProposalSource computes the proposals of any slot. It is safe for concurrent use.
type ProposalSource struct {
	scenario *Scenario
	// controllerByRank is a seeded permutation, so that frequent proposers are not all in zone 0.
	controllerByRank  []int
	cumulativeWeights []float64
	stages            stageWalk
}

// NewProposalSource returns the workload for the scenario's current seed.
func (s *Scenario) NewProposalSource() *ProposalSource {
	source := &ProposalSource{scenario: s, controllerByRank: s.NewRandom(streamProposalRanks).Perm(s.Controllers)}
	exponent, total := *cmp.Or(s.Proposals.ZipfExponent, new(defaultZipfExponent)), 0.0
	for rank := range s.Controllers {
		total += math.Pow(float64(rank+1), -exponent)
		source.cumulativeWeights = append(source.cumulativeWeights, total)
	}
	return source
}

// ListProposals returns the proposals of a measured slot, at most one per controller,
// in ascending order of Proposer. It overwrites and returns buffer, which may be nil.
func (p *ProposalSource) ListProposals(slot int, buffer []model.Proposal) []model.Proposal {
	settings, controllerCount := &p.scenario.Proposals, p.scenario.Controllers
	if settings.Pattern != PatternEmergency && settings.GapSlots > 0 && slot%(settings.ActiveSlots+settings.GapSlots) >= settings.ActiveSlots {
		return buffer[:0]
	}
	random, proposals := p.scenario.NewRandom(streamProposals, slot), buffer[:0]
	addProposal := func(id, lowKilowatts, highKilowatts int) {
		kilowatts := lowKilowatts + random.IntN(highKilowatts-lowKilowatts+1)
		proposals = append(proposals, model.Proposal{Kilowatts: uint32(kilowatts), Proposer: model.NodeID(id), Present: true})
	}
	switch settings.Pattern {
	case PatternAll:
		for id := range controllerCount {
			addProposal(id, settings.MinKilowatts, settings.MaxKilowatts)
		}
	case PatternStanding:
		for id := range controllerCount {
			addProposal(id, settings.MinKilowatts, settings.MaxKilowatts-1)
		}
		proposals[*cmp.Or(settings.Controller, &p.controllerByRank[0])].Kilowatts = uint32(settings.MaxKilowatts)
	case PatternSingle:
		addProposal(random.IntN(controllerCount), settings.MinKilowatts, settings.MaxKilowatts)
	case PatternZipf:
		for range settings.PerSlot {
			rank, _ := slices.BinarySearch(p.cumulativeWeights, random.Float64()*p.cumulativeWeights[controllerCount-1])
			addProposal(p.controllerByRank[rank], settings.MinKilowatts, settings.MaxKilowatts)
		}
	case PatternStages:
		kilowatts := p.stages.getKilowatts(p.scenario, slot)
		for rank, id := range p.controllerByRank {
			if rank < settings.PerSlot {
				addProposal(id, kilowatts, kilowatts)
			} else if settings.OthersProposeZero {
				addProposal(id, 0, 0)
			}
		}
	case PatternEmergency:
		proposals = p.appendEmergencyProposals(proposals, slot)
	case PatternFile:
		proposals = settings.appendFileProposals(proposals, slot)
	}
	slices.SortStableFunc(proposals, func(a, b model.Proposal) int { return cmp.Compare(a.Proposer, b.Proposer) })
	return slices.CompactFunc(proposals, func(a, b model.Proposal) bool { return a.Proposer == b.Proposer })
}
