package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/csvtable"
	"github.com/mistral-grid/gridpact/internal/numeral"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const maxProposalFileBytes = 64 << 20

var proposalColumns = []csvtable.Column{
	{Name: "slot", Aliases: []string{"slot index", "slot number"}},
	{Name: "controller", Aliases: []string{"controller id", "proposer"}},
	{Name: "setpoint_kw", Aliases: []string{"setpoint", "proposal"}, Units: csvtable.PowerUnits},
}

// proposalRow is compact, because a file can have millions.
type proposalRow struct {
	slot, line int32
	proposal   model.Proposal
}

func (p *Proposals) readFile(path string, controllerCount int) error {
	_, err := csvtable.ReadFile(path, maxProposalFileBytes, csvtable.Format{DecimalMark: p.DecimalMark}, proposalColumns, func(row csvtable.Row) error {
		slot, slotError := row.ParseInteger(0, 0, MaxSlots)
		id, idError := row.ParseInteger(1, 0, controllerCount-1)
		kilowatts, kilowattsError := row.ParseInteger(2, 0, model.DefaultMaxSetpointKilowatts)
		if err := cmp.Or(slotError, idError, kilowattsError); err != nil {
			return err
		}
		p.rows = append(p.rows, proposalRow{int32(slot), int32(row.Line), model.Proposal{Kilowatts: uint32(kilowatts), Proposer: model.NodeID(id), Present: true}})
		return nil
	})
	if errors.Is(err, numeral.ErrAmbiguous) {
		return fmt.Errorf(`%w: remove it, or set proposals.decimal_mark to "." or ","`, err)
	} else if err != nil {
		return err
	}
	slices.SortFunc(p.rows, func(a, b proposalRow) int {
		return cmp.Or(cmp.Compare(a.slot, b.slot), cmp.Compare(a.proposal.Proposer, b.proposal.Proposer), cmp.Compare(a.line, b.line))
	})
	for index := 1; index < len(p.rows); index++ {
		if first, row := p.rows[index-1], p.rows[index]; row.slot == first.slot && row.proposal.Proposer == first.proposal.Proposer {
			return fmt.Errorf("%s: line %d: slot=%d controller=%d already has a proposal in line %d", path, row.line, row.slot, row.proposal.Proposer, first.line)
		}
	}
	return nil
}

func (p *Proposals) appendFileProposals(proposals []model.Proposal, slot int) []model.Proposal {
	index, _ := slices.BinarySearchFunc(p.rows, slot, func(row proposalRow, slot int) int { return cmp.Compare(int(row.slot), slot) })
	for ; index < len(p.rows) && int(p.rows[index].slot) == slot; index++ {
		proposals = append(proposals, p.rows[index].proposal)
	}
	return proposals
}
