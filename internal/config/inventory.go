package config

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/mistral-grid/gridpact/internal/csvtable"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// LoadInventory reads a CSV file with the columns name, address and zone, and
// optionally port. Rows become controllers 0, 1, and so on. An address
// without a port gets defaultPort.
func LoadInventory(path string, defaultPort int) ([]Controller, error) {
	columns := []csvtable.Column{
		{Name: "name"},
		{Name: "address", Aliases: []string{"ip", "ip address"}},
		{Name: "zone"},
		{Name: "port", Optional: true},
	}
	var controllers []Controller
	var lines []int
	zoneSpellings := map[string]string{}
	err := csvtable.ReadFile(path, columns, func(row csvtable.Row) error {
		if len(controllers) == model.MaxControllers {
			return fmt.Errorf("expected at most %d controllers", model.MaxControllers)
		}
		name, zone := row.Fields[0], row.Fields[2]
		if strings.ContainsRune(name+zone, utf8.RuneError) {
			return fmt.Errorf("name=%.64q or zone=%.64q is not UTF-8: save the file as CSV UTF-8", name, zone)
		}
		address, err := parseInventoryAddress(row.Fields[1], row.Fields[3], defaultPort)
		// Zones that differ only in letter case are one zone, spelled as in its first row.
		zoneKey := strings.ToLower(zone)
		zoneSpellings[zoneKey] = cmp.Or(zoneSpellings[zoneKey], zone)
		controllers = append(controllers, Controller{Name: name, Address: address, Zone: zoneSpellings[zoneKey]})
		lines = append(lines, row.Line)
		return err
	})
	if err != nil {
		return nil, err
	}
	if len(controllers) < model.MinControllers {
		return nil, fmt.Errorf("%s: %d controllers, expected at least %d", path, len(controllers), model.MinControllers)
	}
	if err := validateControllers(controllers, func(id int) string { return fmt.Sprint("line ", lines[id]) }); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return controllers, nil
}

func parseInventoryAddress(text, port string, defaultPort int) (netip.AddrPort, error) {
	if _, err := netip.ParseAddr(text); err == nil {
		text = net.JoinHostPort(text, cmp.Or(port, strconv.Itoa(defaultPort)))
	}
	address, err := parseAddress(text)
	if err == nil && port != "" && port != strconv.Itoa(int(address.Port())) {
		err = fmt.Errorf("port=%.16q contradicts address=%s", port, address)
	}
	return address, err
}
