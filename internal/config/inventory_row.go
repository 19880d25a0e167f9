package config

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/mistral-grid/gridpact/internal/csvtable"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/sitekey"
)

// Indexes of inventoryColumns.
const (
	columnName = iota
	columnAddress
	columnZone
	columnPort
	columnID
	columnAcceptor
	columnLinkClass
	columnRate
	columnDelay
	columnJitter
	columnLoss
	columnBudget
	columnOverhead
	columnMetered
	columnEdge
	columnCPUFactor
	columnSheddable
	columnProposalCap
	columnPublicKey
	columnGroups
)

var (
	rateUnits = csvtable.Units{"bits": 1e-3, "bps": 1e-3, "kbits": 1, "kbps": 1, "mbits": 1e3, "mbps": 1e3, "gbits": 1e6, "gbps": 1e6}
	timeUnits = csvtable.Units{"ms": 1, "s": 1e3}

	inventoryColumns = []csvtable.Column{
		columnName:        {Name: "name", Aliases: []string{"substation", "substation name", "site", "site name", "station", "station name", "controller name"}},
		columnAddress:     {Name: "address", IsData: isAddress, Aliases: []string{"ip", "ip address", "ip addr", "ipv4", "ipv4 address", "ipv6", "ipv6 address", "host"}},
		columnZone:        {Name: "zone", Aliases: []string{"zone name", "region", "region name", "area", "district"}},
		columnPublicKey:   {Name: "public_key", Optional: true},
		columnGroups:      {Name: "groups", Optional: true, Aliases: []string{"load group", "load groups"}},
		columnPort:        {Name: "port", Optional: true, Aliases: []string{"udp port"}},
		columnID:          {Name: "id", Optional: true, Aliases: []string{"controller id"}},
		columnAcceptor:    {Name: "acceptor", Optional: true, Aliases: []string{"is acceptor", "committee"}},
		columnLinkClass:   {Name: "link", Optional: true, Aliases: []string{"link class", "link type"}},
		columnRate:        {Name: "rate_kbit_s", Optional: true, Aliases: []string{"rate", "link rate", "bandwidth"}, Units: rateUnits, CanHaveThousands: true},
		columnDelay:       {Name: "delay_ms", Optional: true, Aliases: []string{"delay", "one-way delay"}, Units: timeUnits},
		columnJitter:      {Name: "jitter_ms", Optional: true, Aliases: []string{"jitter"}, Units: timeUnits},
		columnLoss:        {Name: "loss_percent", Optional: true, Aliases: []string{"loss", "packet loss"}, Units: csvtable.Units{"percent": 1}},
		columnBudget:      {Name: "budget_per_slot", Optional: true},
		columnOverhead:    {Name: "overhead_bytes", Optional: true, Aliases: []string{"overhead"}, Units: csvtable.Units{"bytes": 1, "b": 1}},
		columnMetered:     {Name: "metered", Optional: true, Aliases: []string{"metered link", "is metered"}},
		columnEdge:        {Name: "edge", Optional: true, Aliases: []string{"edge site", "is edge", "behind nat"}},
		columnCPUFactor:   {Name: "cpu_factor", Optional: true},
		columnSheddable:   {Name: "sheddable_kw", Optional: true, Aliases: []string{"sheddable", "sheddable load"}, Units: csvtable.PowerUnits, HasThousands: true},
		columnProposalCap: {Name: "proposal_cap_kw", Optional: true, Aliases: []string{"proposal cap"}, Units: csvtable.PowerUnits, HasThousands: true},
	}

	booleans = map[string]bool{"yes": true, "y": true, "true": true, "1": true, "x": true, "no": false, "n": false, "false": false, "0": false}
)

// inventoryRow is one controller of an inventory. A nil field stands for an empty cell.
type inventoryRow struct {
	Controller
	line                            int
	id                              *int
	isAcceptor                      *bool
	linkClass                       string
	link                            linkDocument
	sheddableKilowatts, proposalCap *uint32
	groups                          []string
	hasDefaultPort                  bool
	// isRemoved marks the row that stands for a site which an updated inventory does not list.
	isRemoved bool
}

// cellParser reads the optional cells of a row, and keeps the first error.
type cellParser struct {
	row     csvtable.Row
	failure error
}

func parseCell[Value any](parser *cellParser, column int, parse func() (Value, error)) *Value {
	if parser.row.Fields[column] == "" {
		return nil
	}
	value, err := parse()
	parser.failure = cmp.Or(parser.failure, err)
	return &value
}

// parseNumber leaves the range to model.Link.Validate.
func (p *cellParser) parseNumber(column int) *float64 {
	return parseCell(p, column, func() (float64, error) { return p.row.ParseNumber(column, math.Inf(-1), math.Inf(1)) })
}

func (p *cellParser) parseInteger(column, low, high int) *int {
	return parseCell(p, column, func() (int, error) { return p.row.ParseInteger(column, low, high) })
}

// parseKilowatts rounds to a whole kW.
func (p *cellParser) parseKilowatts(column int) *uint32 {
	return parseCell(p, column, func() (uint32, error) {
		kilowatts, err := p.row.ParseRounded(column, 0, model.MaxKilowatts)
		return uint32(kilowatts), err
	})
}

func (p *cellParser) parseBoolean(column int) *bool {
	return parseCell(p, column, func() (bool, error) {
		value, found := booleans[strings.ToLower(p.row.Fields[column])]
		if !found {
			return false, p.row.WrapError(column, errors.New("expected yes, no or nothing"))
		}
		return value, nil
	})
}

func (p *cellParser) parsePublicKey(column int) sitekey.PublicKey {
	key, err := sitekey.ParsePublicKey(p.row.Fields[column])
	if err != nil {
		p.failure = cmp.Or(p.failure, fmt.Errorf("public_key: %w", err))
	}
	return key
}

const idRemedy = "ids run from 0 without gaps; rename the column if it holds other identifiers"

func parseInventoryRow(row csvtable.Row, defaultPort int) (inventoryRow, error) {
	if err := checkEncoding(row); err != nil {
		return inventoryRow{}, err
	}
	parser := &cellParser{row: row}
	id := parser.parseInteger(columnID, 0, model.MaxControllers-1)
	if parser.failure != nil {
		return inventoryRow{}, fmt.Errorf("%w: %s", parser.failure, idRemedy)
	}
	address, addressError := parseInventoryAddress(row.Fields[columnAddress], parser.parseInteger(columnPort, 1, math.MaxUint16), defaultPort)
	parsed := inventoryRow{
		Controller: Controller{Name: norm.NFC.String(row.Fields[columnName]), Address: address, Zone: norm.NFC.String(row.Fields[columnZone])},
		line:       row.Line, id: id, isAcceptor: parser.parseBoolean(columnAcceptor), linkClass: norm.NFC.String(row.Fields[columnLinkClass]),
		link: linkDocument{
			parser.parseNumber(columnRate), parser.parseNumber(columnDelay), parser.parseNumber(columnJitter), parser.parseNumber(columnLoss),
			parser.parseInteger(columnBudget, model.MinBudgetPerSlot, math.MaxInt32), parser.parseInteger(columnOverhead, 0, model.MaxOverheadBytes),
			parser.parseBoolean(columnMetered), parser.parseBoolean(columnEdge), parser.parseNumber(columnCPUFactor),
		},
		sheddableKilowatts: parser.parseKilowatts(columnSheddable), proposalCap: parser.parseKilowatts(columnProposalCap),
	}
	parsed.PublicKey = parser.parsePublicKey(columnPublicKey)
	groups, groupError := parseGroupCell(row.Fields[columnGroups])
	parsed.groups = groups
	_, hostError := netip.ParseAddr(row.Fields[columnAddress])
	parsed.hasDefaultPort = (hostError == nil || row.Fields[columnAddress] == "") && row.Fields[columnPort] == ""
	return parsed, cmp.Or(parser.failure, addressError, groupError)
}

func isAddress(text string) bool {
	_, err := parseInventoryAddress(text, nil, DefaultBasePort)
	return err == nil && text != ""
}

// parseInventoryAddress gives an address without a port the one of the port column, or else defaultPort.
// Without text, the result has only that port.
func parseInventoryAddress(text string, port *int, defaultPort int) (netip.AddrPort, error) {
	if text == "" {
		return netip.AddrPortFrom(netip.Addr{}, uint16(getValueOr(port, defaultPort))), nil
	}
	if _, err := netip.ParseAddr(text); err == nil {
		text = net.JoinHostPort(text, strconv.Itoa(getValueOr(port, defaultPort)))
	}
	address, err := parseAddress(text)
	switch {
	case err != nil:
	case port != nil && *port != int(address.Port()):
		err = fmt.Errorf("port=%d contradicts address=%s", *port, address)
	case address.Addr().Is6() && address.Addr().IsLinkLocalUnicast():
		err = fmt.Errorf("address=%s is link-local, expected one that a controller can bind without naming an interface", address)
	}
	return address, err
}
