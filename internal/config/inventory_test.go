package config

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/csvtable"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func newInventoryOptions() InventoryOptions {
	return InventoryOptions{MaxFaults: 1, DefaultPort: DefaultBasePort, SiteDefaults: SiteDefaults{Link: model.GetReferenceLink()}}
}

func TestInventoryFormsReadAlike(t *testing.T) {
	expected := []Controller{
		{Name: "Sud, Ünter", Address: netip.MustParseAddrPort("10.0.0.1:12000"), Zone: "Rhône"},
		{Name: "b", Address: netip.MustParseAddrPort("10.0.0.2:13000"), Zone: "South"},
		{Name: "c", Address: netip.MustParseAddrPort("10.0.0.3:12000"), Zone: "Rhône"},
	}
	for _, test := range []struct{ content, encoding, expectedWarnings string }{
		{"name,address,zone\n\"Sud, Ünter\",10.0.0.1:12000,Rhône\nb,10.0.0.2:13000,South\nc,10.0.0.3,Rho\u0302ne\n", "", "[]"},
		{
			"\ufeffSubstations;;;\r\n;;;\r\nRegion;Substation Name;IP Address;Notes\r\n-;(text);(IPv4);\r\nRhône;Sud, Ünter; 10.0.0.1 ;x\r\n;;;\r\n" +
				"South;b;10.0.0.2:13000;\r\nRHÔNE;c;10.0.0.3;\r\nTotal;3;;\r\n",
			"", `[ignored the columns ["Notes"] ignored the totals in lines [9]]`,
		},
		{"name\taddress\tport\tzone\nSud, \xdcnter\t10.0.0.1\t\tRh\xf4ne\nb\t10.0.0.2\t13 000\tSouth\nc\t10.0.0.3:12000\t012000\tRhone", "windows-1252", `[line 4: read zone "Rhone" as "Rhône"]`},
		{"ID|name|address|zone|region\n2|c|10.0.0.3|Rhône|x\n00|Sud, Ünter|10.0.0.1|Rhône|y\n1|b|10.0.0.2:13000|South|z\n", "", `[ignored the columns ["region"]]`},
	} {
		options := newInventoryOptions()
		options.Format.Encoding = test.encoding
		config, warnings, err := LoadInventory(writeTemporaryFile(t, test.content), options)
		testutil.RequireNoError(t, err)
		if !slices.Equal(config.Controllers, expected) || fmt.Sprint(warnings) != test.expectedWarnings {
			t.Errorf("content=%q: controllers=%v warnings=%v, expected %v and %s", test.content, config.Controllers, warnings, expected, test.expectedWarnings)
		}
	}
}

func TestInventorySetsLinksLoadsAndCommittee(t *testing.T) {
	const content = `Site;IP;Area;Acceptor;Link type;Bandwidth;Delay (ms);Jitter (ms);Loss %;budget_per_slot;Sheddable load;Proposal cap (kW)
;;;;;Mbit/s;;;;;MW;
Aston;10.1.0.2;North;yes;;;;;;;12;
Aston Cross;10.1.1.2;North;x;;2,048;;;;;8,5;
Bexley;10.2.0.2;South;TRUE;;;;;;;30;40.000
Corby;10.3.0.2;East;1;;;;;;;;
Derby;10.4.0.2;West;;channel;64 kbit/s;9;;;16;1,5;0
Epsom;10.5.0.2:13000;South;Y;lte;;30;25;1,5%;;4;
`
	expected, options := loadExample(t), newInventoryOptions()
	options.Link, options.Format = expected.Cluster.Link, csvtable.Format{DecimalMark: ","}
	actual, warnings, err := LoadInventory(writeTemporaryFile(t, content), options)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "warnings", fmt.Sprint(warnings), "[line 6: sheddable_kw is empty; this and any other such site sheds nothing]")
	slices.Sort(expected.Cluster.Committee)
	for _, change := range Diff(expected, actual) {
		if !slices.Contains([]string{"cluster_id", "max_setpoint_kw", "trunk_kbit_s", "acceptor_timeout_ms"}, change.Key) &&
			!strings.HasPrefix(change.Key, "policy.") {
			t.Errorf("unexpected difference from %s: %v", examplePath, change)
		}
	}
}

func TestLoadsInACommaSeparatedFile(t *testing.T) {
	for cell, expected := range map[string]string{`"12,000"`: "[12000 1 1]", "1234.56": "[1235 1 1]", "1.250 MW": "[1250 1 1]", "12.000": "--decimal-mark"} {
		config, _, err := LoadInventory(writeTemporaryFile(t, "name,address,zone,sheddable_kw\na,::1,z,"+cell+"\nb,[::1]:1,z,1\nc,[::1]:2,z,1\n"), newInventoryOptions())
		if err != nil {
			requireErrorText(t, err, expected)
		} else {
			testutil.RequireEqual(t, cell, fmt.Sprint(config.Cluster.Policy.SheddableKilowatts), expected)
		}
	}
}

func TestLaterRowsInheritTheirLinkClass(t *testing.T) {
	const content = "name,address,zone,link,delay_ms,jitter_ms\na,10.0.0.1,z,LTE,30,25\nb,10.0.0.2,z,lte,,\nc,10.0.0.3,z,lte,40,\nd,10.0.0.4,z,fibre,,\n"
	config, warnings, err := LoadInventory(writeTemporaryFile(t, content), newInventoryOptions())
	testutil.RequireNoError(t, err)
	var links []string
	for id, entry := range newDocument(config).Controllers {
		links = append(links, fmt.Sprint(entry.LinkClass, "/", config.Cluster.Links[id].Delay, "/", config.Cluster.Links[id].Jitter))
	}
	testutil.RequireEqual(t, "links", fmt.Sprint(links), "[LTE/30ms/25ms LTE/30ms/25ms 1000k_40ms/40ms/25ms /5ms/2ms]")
	if len(warnings) != 1 || !strings.Contains(warnings[0], `line 5: link "fibre" has no`) {
		t.Errorf("warnings=%q, expected one about line 5", warnings)
	}
}

func TestBadInventoryRowIsNamed(t *testing.T) {
	for row, expected := range map[string]string{
		"A;10.0.0.3;z":           `line 6: name="A" duplicates line 3`,
		"c;10.0.0.2:12000;z":     "line 6: address=10.0.0.2:12000 duplicates line 5",
		"c;10.0.0.300;z":         `line 6: address="10.0.0.300"`,
		"c;10.0.0.3:0;z":         "line 6: address=10.0.0.3:0",
		"c;fe80::1;z":            "line 6: address=[fe80::1]:12000 is link-local",
		"c;10.0.0.3:1;z;2":       "line 6: port=2 contradicts",
		"c;10.0.0.3;":            `line 6: zone=""`,
		"caf\xe9;10.0.0.3;z":     "--encoding windows-1252",
		"\"c\nd\";10.0.0.3;z":    "without control characters",
		"":                       "2 controllers, expected at least 3",
		"c;10.0.0.3;z;;2":        "line 3: id is empty",
		"c;10.0.0.3;z;;SS-7":     `line 6: id="SS-7", expected an integer: ids run from 0`,
		"c;10.0.0.3;z;;;yes":     "marks 1 controllers, expected 3 for max_faults=1",
		"c;10.0.0.3;z;;;maybe":   `line 6: acceptor="maybe"`,
		"c;10.0.0.3;z;;;;101":    "line 6: delay_ms=101, expected 0 to 100",
		"c;10.0.0.3;z;;;;;-1":    `line 6: sheddable_kw="-1", expected 0 to`,
		"c;10.0.0.3;z;;;;;1.500": "--decimal-mark",
	} {
		content := "Title\nname;address;zone;port;id;acceptor;delay_ms;sheddable_kw\na;10.0.0.1;z\n\nb;10.0.0.2;z\n" + row
		_, _, err := LoadInventory(writeTemporaryFile(t, content), newInventoryOptions())
		requireErrorText(t, err, expected)
	}
	for ids, expected := range map[[3]int]string{{1, 2, 3}: "line 4: id=3, expected 0 to 2", {1, 0, 1}: "line 4: id=1 duplicates line 2"} {
		content := fmt.Sprintf("id,name,address,zone\n%d,a,10.0.0.1,z\n%d,b,10.0.0.2,z\n%d,c,10.0.0.3,z\n", ids[0], ids[1], ids[2])
		_, _, err := LoadInventory(writeTemporaryFile(t, content), newInventoryOptions())
		requireErrorText(t, err, expected)
	}
}

func FuzzInventory(f *testing.F) {
	f.Add("id;name;address;zone;link;rate;sheddable_kw;acceptor\n;;;;;kbit/s\n1;a;10.0.0.1;z;l;64;1,5;x\n0;b;10.0.0.2;Z;L;;;x\n2;c;10.0.0.3;y;;;;x\nTotal;;\n")
	f.Fuzz(func(t *testing.T, content string) {
		config, _, err := LoadInventory(writeTemporaryFile(t, content), newInventoryOptions())
		if err == nil && config.Validate() == nil {
			requireRoundTrip(t, config)
		}
	})
}

func TestNoRowIsTakenForATitleOrANote(t *testing.T) {
	const header, rows = "name,address,zone,note\n", "Derby,10.0.0.4,South\nEpsom,10.0.0.5,South\nFulham,10.0.0.6,West\n"
	for content, expected := range map[string]string{
		"Sites,2027\n" + header + "Aston,10.0.0.1,North,\"two\nlines\"\n" + rows:                                           "<nil>",
		"name,address,gateway,zone\nAston,\"10.0.0.1\n\",10.0.0.254,North\nDerby,10.0.0.4,,South\nFulham,10.0.0.6,,West\n": "<nil>",

		"Sites\nAston,10.0.0.1:7000,North\n" + header + rows:                                   "line 2 is a data row above the header",
		header + "\"Aston, B\",10.0.0.1,North,\"old\nBexley,10.0.0.2,North,rack 19\"\n" + rows: "line 2: a quoted field includes the next rows",
	} {
		options := InventoryOptions{DefaultPort: 7000, SiteDefaults: SiteDefaults{Link: model.NewCluster(3, 1, 1).Link}}
		if _, _, err := LoadInventory(writeTemporaryFile(t, content), options); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("content=%q: error=%v, expected %s", content, err, expected)
		}
	}
}

func TestStrayQuotesBeforeTheAddressHideNoRow(t *testing.T) {
	const header, rows = "notes,name,remarks,address,zone\n", ",Derby,,10.0.0.4,South\n,Epsom,,10.0.0.5,South\n,Fulham,,10.0.0.6,West\n"
	const refusal = "line 2: a quoted field includes the next rows"
	for firstRows, expected := range map[string]string{
		"\",Aston,,10.0.0.1,North\n\",Bexley,,10.0.0.2,North\n":           refusal,
		"\"old,Aston,,10.0.0.1,North\nrack 19\",Bexley,,10.0.0.2,North\n": refusal,
		",Aston,\",10.0.0.1,North\n,Bexley,\",10.0.0.2,North\n":           refusal,
		"\"one line\n\",Aston,,10.0.0.1,North\n":                          "<nil>",
		",Aston,,\"10.0.0.1\n\",North\n":                                  "<nil>",
	} {
		for _, separator := range []string{",", ";", "\t"} {
			content := strings.ReplaceAll(header+firstRows+rows, ",", separator)
			options := InventoryOptions{DefaultPort: 7000, SiteDefaults: SiteDefaults{Link: model.GetReferenceLink()}}
			if _, _, err := LoadInventory(writeTemporaryFile(t, content), options); !strings.Contains(fmt.Sprint(err), expected) {
				t.Errorf("content=%q: error=%v, expected %s", content, err, expected)
			}
		}
	}
}

func TestUnquotedThousandsSeparatorIsRefusedIfRowsOmitFields(t *testing.T) {
	for rows, isRefused := range map[string]bool{
		"\na,::1,z,12,500\nb,[::1]:1,z,1\n":          true,
		"\na,::1,z,1\nb,[::1]:1,z,12,500 kW\n":       true,
		"\na,::1,z,\"500\",\"800\"\nb,[::1]:1,z,1\n": false,
		"\na,::1,z,500, 800\nb,[::1]:1,z,1\n":        false,
		",\na,::1,z,500,800\nb,[::1]:1,z,1,\n":       true,
		",\na,::1,z,1,12,500\nb,[::1]:1,z,1,\n":      true,
		"\na,::1,z,12,5000\nb,[::1]:1,z,1\n":         false,
		"\na,::1,z,12,500\nb,[::1]:1,z,1,\n":         true,
	} {
		_, _, err := LoadInventory(writeTemporaryFile(t, "name,address,zone,sheddable_kw,proposal_cap_kw"+rows+"c,[::1]:2,z,1,\n"), newInventoryOptions())
		if (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), "one number or two fields") {
			t.Errorf("rows=%q: error=%v, expected isRefused=%v", rows, err, isRefused)
		}
	}
}

func TestUnquotedThousandsSeparatorInARateIsRefusedIfRowsOmitFields(t *testing.T) {
	// The columns and the rows a and b follow "name,address,zone,rate_kbit_s". Row c repeats b.
	for _, test := range []struct {
		columns, first, others string
		isRefused              bool
	}{
		{"sheddable_kw,proposal_cap_kw", "155,520,9000", "2000,1", true},
		{"sheddable_kw,notes", "155,520,9000", "2000,1", true},
		{"sheddable_kw", "155,520", "2000", true},
		{"delay_ms,sheddable_kw,proposal_cap_kw", "155,520,5,9000", "2000,5,1", true},
		{"sheddable_kw,proposal_cap_kw", `"155,520",9000`, "2000,1", false},
		{"sheddable_kw,proposal_cap_kw", "155,520,9000", "2000,1,", false},
		{"sheddable_kw,proposal_cap_kw", "512,800", "2000,1", true},
		{"sheddable_kw,proposal_cap_kw", "512,800,9000", "256,700", true},
		{"delay_ms,sheddable_kw", "512,100", "2000", true},
		{"budget_per_slot", "512,128", "2000", true},
		{"budget_per_slot", "512,128", "2000,", false},
		{"sheddable_kw,proposal_cap_kw", "2000,500,800", "2000,1,1", false},
		{"sheddable_kw,proposal_cap_kw", "2000,12,500", "2000,9,250", true},
		{"budget_per_slot,sheddable_kw,proposal_cap_kw", "512,128,9000,5000", "2000,64,1", true},
	} {
		content := fmt.Sprintf("name,address,zone,rate_kbit_s,%s\na,::1,z,%s\nb,[::1]:1,z,%s\nc,[::1]:2,z,%[3]s\n", test.columns, test.first, test.others)
		_, _, err := LoadInventory(writeTemporaryFile(t, content), newInventoryOptions())
		if (err != nil) != test.isRefused || test.isRefused && !strings.Contains(err.Error(), "one number or two fields") {
			t.Errorf("content=%q: error=%v, expected isRefused=%v", content, err, test.isRefused)
		} else if test.isRefused {
			requireErrorText(t, err, `line 2: "`)
		}
	}
}

func TestStrictFormatReadsAnAmbiguousNumberAsTwoFields(t *testing.T) {
	path := writeTemporaryFile(t, "name,address,zone,rate_kbit_s,sheddable_kw,proposal_cap_kw\n"+
		"a,::1,z,155,520,9000\nb,[::1]:1,z,2000,1,1\nc,[::1]:2,z,2000,1\n")
	options := newInventoryOptions()
	_, _, err := LoadInventory(path, options)
	requireErrorText(t, err, `line 2: "155,520" can be one number or two fields, from the column rate_kbit_s on, because line 4`)
	requireErrorText(t, err, "--strict-csv")
	options.Format.IsStrict = true
	config, _, err := LoadInventory(path, options)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "load", config.Cluster.Policy.SheddableKilowatts[0], 520)
}

func TestAddressErrorsNameTheCause(t *testing.T) {
	for address, expected := range map[string]string{
		"010.001.000.002": "leading zeros", "10.1.0.02:12000": "leading zeros", "10.1.0.2/24": "prefix length",
		"fd00::2/64": "prefix length", "http://10.1.0.2": "URL", "aston.example:12000": "host name",
		"10.1.0.256": "four numbers", "10.1.0": "four numbers", "10.1.0.2:70000": "port from 1 to 65535",
	} {
		_, _, err := LoadInventory(writeTemporaryFile(t, "name,address,zone\na,"+address+",z\n"), newInventoryOptions())
		requireErrorText(t, err, expected)
	}
}

func TestInventoryMarksMeteredLinks(t *testing.T) {
	const content = "name,address,zone,Metered\nA,10.1.0.2,N,\nB,10.2.0.2,S,Yes\nC,10.3.0.2,E,no\n"
	config, _, err := LoadInventory(writeTemporaryFile(t, content), newInventoryOptions())
	testutil.RequireNoError(t, err)
	var actual []bool
	for _, id := range config.Cluster.ListMembers() {
		actual = append(actual, config.Cluster.GetLink(id).IsMetered)
	}
	testutil.RequireEqual(t, "metered links", actual, []bool{false, true, false})
	requireRoundTrip(t, config)
}
