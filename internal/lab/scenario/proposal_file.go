package scenario

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"

	"github.com/mistral-grid/gridpact/internal/csvtable"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

var proposalColumns = []csvtable.Column{{Name: "slot"}, {Name: "controller"}, {Name: "setpoint_kw"}}

// integerPattern accepts one or two zero decimals. Three would be ambiguous: 1.000 is 1 or 1000.
var integerPattern = regexp.MustCompile(`^([+-]?[0-9]{1,15})(?:[.,]00?)?$`)

func readProposalFile(path string, controllerCount int) (map[int][]model.Proposal, error) {
	rowsBySlot := map[int][]model.Proposal{}
	firstLines := map[[2]int]int{}
	err := csvtable.ReadFile(path, proposalColumns, func(row csvtable.Row) error {
		slot, slotError := parseInteger(row, 0, MaxSlots)
		id, idError := parseInteger(row, 1, controllerCount-1)
		kilowatts, kilowattsError := parseInteger(row, 2, model.DefaultMaxSetpointKilowatts)
		if err := cmp.Or(slotError, idError, kilowattsError); err != nil {
			return err
		}
		if line, repeated := firstLines[[2]int{slot, id}]; repeated {
			return fmt.Errorf("slot=%d controller=%d already has a proposal in line %d", slot, id, line)
		}
		firstLines[[2]int{slot, id}] = row.Line
		rowsBySlot[slot] = append(rowsBySlot[slot], model.Proposal{Kilowatts: uint32(kilowatts), Proposer: model.NodeID(id), Present: true})
		return nil
	})
	return rowsBySlot, err
}

func parseInteger(row csvtable.Row, column, high int) (int, error) {
	name, match := proposalColumns[column].Name, integerPattern.FindStringSubmatch(row.Fields[column])
	if match == nil {
		return 0, fmt.Errorf("%s=%.40q, expected an integer without thousands separators, exponent or unit", name, row.Fields[column])
	}
	value, err := strconv.Atoi(match[1])
	return value, cmp.Or(err, checkRange(name, value, 0, high))
}
