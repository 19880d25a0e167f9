package config

import (
	"net/netip"
	"slices"
	"testing"
)

func TestInventoryFormsReadAlike(t *testing.T) {
	expected := []Controller{
		{"Sud, Ünter", netip.MustParseAddrPort("10.0.0.1:12000"), "North"},
		{"b", netip.MustParseAddrPort("10.0.0.2:13000"), "South"},
		{"c", netip.MustParseAddrPort("10.0.0.3:12000"), "North"},
	}
	for name, content := range map[string]string{
		"clean":       "name,address,zone\n\"Sud, Ünter\",10.0.0.1:12000,North\nb,10.0.0.2:13000,South\nc,10.0.0.3,North\n",
		"spreadsheet": "\ufeffSubstations;;;\r\n;;;\r\nZone;Name;IP Address;Notes\r\nNorth;Sud, Ünter; 10.0.0.1 ;x\r\n;;;\r\nSouth;b;10.0.0.2:13000;\r\nNORTH;c;10.0.0.3;\r\n",
		"port column": "name\taddress\tport\tzone\nSud, Ünter\t10.0.0.1\t\tNorth\nb\t10.0.0.2\t13000\tSouth\nc\t10.0.0.3:12000\t12000\tNorth",
	} {
		if actual, err := LoadInventory(writeTemporaryFile(t, content), DefaultBasePort); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("%s: controllers=%v error=%v, expected %v", name, actual, err, expected)
		}
	}
}

func TestBadInventoryRowIsNamed(t *testing.T) {
	for row, expected := range map[string]string{
		"A,10.0.0.3,z":        `line 6: name="A" duplicates line 3`,
		"c,10.0.0.2:12000,z":  "line 6: address=10.0.0.2:12000 duplicates line 5",
		"c,10.0.0.300,z":      `line 6: address="10.0.0.300"`,
		"c,10.0.0.3:0,z":      "line 6: address=10.0.0.3:0",
		"c,10.0.0.3:1,z,2":    `line 6: port="2" contradicts`,
		"c,10.0.0.3,":         `line 6: zone=""`,
		"caf\xe9,10.0.0.3,z":  "save the file as CSV UTF-8",
		"\"c\nd\",10.0.0.3,z": "without control characters",
		"":                    "2 controllers, expected at least 3",
	} {
		_, err := LoadInventory(writeTemporaryFile(t, "Title\nname,address,zone,port\na,10.0.0.1,z\n\nb,10.0.0.2,z\n"+row), DefaultBasePort)
		requireErrorText(t, err, expected)
	}
}
