package config

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const maxInventoryBytes = 8 << 20

// LoadInventory reads a CSV file with the columns name, address and zone, and
// optionally port. Rows become controllers 0, 1, and so on. An address
// without a port gets defaultPort.
func LoadInventory(path string, defaultPort int) ([]Controller, error) {
	content, _, err := readBoundedFile(path, maxInventoryBytes)
	if err != nil {
		return nil, err
	}
	controllers, err := parseInventory(content, defaultPort)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return controllers, nil
}

// inventoryTable is a CSV reader positioned after the header row.
type inventoryTable struct {
	*csv.Reader
	columnIndices map[string]int
}

// findHeader returns the table under the first separator that yields a header row.
func findHeader(text string) (*inventoryTable, error) {
	const maxRowsBeforeHeader = 100
	for _, separator := range ",;\t|" {
		reader := csv.NewReader(strings.NewReader(text))
		reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
		for range maxRowsBeforeHeader {
			// A row that does not parse is a title line, or belongs to another separator.
			cells, _ := reader.Read()
			table, duplicate := inventoryTable{reader, map[string]int{}}, ""
			for index, cell := range cells {
				switch column := strings.ToLower(strings.TrimSpace(cell)); column {
				case "name", "address", "zone", "port":
					if _, found := table.columnIndices[column]; found {
						duplicate = column
					}
					table.columnIndices[column] = index
				}
			}
			if table.getCell(cells, "name") == "" || table.getCell(cells, "address") == "" || table.getCell(cells, "zone") == "" {
				continue
			}
			if duplicate != "" {
				return nil, fmt.Errorf("%s: column %q appears twice", table.formatRow(), duplicate)
			}
			return &table, nil
		}
	}
	return nil, errors.New("no header row found: expected a row with the columns name, address and zone")
}

func (t *inventoryTable) getCell(cells []string, column string) string {
	if index, found := t.columnIndices[column]; found && index < len(cells) {
		return strings.TrimSpace(cells[index])
	}
	return ""
}

// formatRow names the row that was read last.
func (t *inventoryTable) formatRow() string {
	line, _ := t.FieldPos(0)
	return fmt.Sprint("row ", line)
}

func (t *inventoryTable) parseController(cells []string, defaultPort int) (Controller, error) {
	addressText, port := t.getCell(cells, "address"), t.getCell(cells, "port")
	if _, err := netip.ParseAddr(addressText); err == nil {
		addressText = net.JoinHostPort(addressText, cmp.Or(port, strconv.Itoa(defaultPort)))
	}
	address, err := parseAddress(addressText)
	if err == nil && port != "" && port != strconv.Itoa(int(address.Port())) {
		err = fmt.Errorf("port=%.16q contradicts address=%s", port, address)
	}
	return Controller{Name: t.getCell(cells, "name"), Address: address, Zone: t.getCell(cells, "zone")}, err
}

func parseInventory(content []byte, defaultPort int) ([]Controller, error) {
	content, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return nil, err
	}
	table, err := findHeader(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content)))
	if err != nil {
		return nil, err
	}
	var controllers []Controller
	var rows []string
	zoneSpellings := map[string]string{}
	for len(controllers) <= model.MaxControllers {
		cells, err := table.Read()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, err
		}
		if strings.TrimSpace(strings.Join(cells, "")) == "" {
			continue
		}
		controller, err := table.parseController(cells, defaultPort)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", table.formatRow(), err)
		}
		// Zones that differ only in letter case are one zone, spelled as in its first row.
		zoneKey := strings.ToLower(controller.Zone)
		zoneSpellings[zoneKey] = cmp.Or(zoneSpellings[zoneKey], controller.Zone)
		controller.Zone = zoneSpellings[zoneKey]
		controllers, rows = append(controllers, controller), append(rows, table.formatRow())
	}
	if len(controllers) < model.MinControllers || len(controllers) > model.MaxControllers {
		return nil, fmt.Errorf("read %d controller rows, expected %d to %d", len(controllers), model.MinControllers, model.MaxControllers)
	}
	return controllers, validateControllers(controllers, func(id int) string { return rows[id] })
}
