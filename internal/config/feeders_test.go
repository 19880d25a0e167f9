package config

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/csvtable"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const (
	feederHeader   = "site,feeder,nominal_kw,priority\n"
	exampleFeeders = feederHeader +
		"controller-1,Mill Road,7400,2\ncontroller-0,F1,3000,1\ncontroller-1,Hospital,1200,exempt\n"
	exampleFeederBlock = "site;point;feeder;nominal_kw;priority\n" +
		"0;0;F1;3000;1\n1;0;Mill Road;7400;2\n1;1;Hospital;1200;exempt\n"
)

func loadFeederText(t testing.TB, config *Config, content string) (*Config, error) {
	edited, _, err := LoadFeeders(writeTemporaryFile(t, content), config, csvtable.Format{})
	return edited, err
}

func newFeederConfig(t testing.TB) *Config {
	config, err := loadFeederText(t, newLoopbackConfig(t, 7).Normalize(), exampleFeeders)
	testutil.RequireNoError(t, err)
	return config
}

func requireFeederRoundTrip(t testing.TB, config *Config) {
	content, err := FormatClusterFile(config)
	testutil.RequireNoError(t, err)
	fromFile, err := ParseEdited(content)
	testutil.RequireNoError(t, err)
	record, err := catalog.ParseRecord(encodeRecord(config))
	testutil.RequireNoError(t, err)
	fromRecord, err := Decode(record)
	testutil.RequireNoError(t, err)
	for _, restored := range []*Config{fromFile, fromRecord} {
		if !reflect.DeepEqual(restored.listFeeders(), config.listFeeders()) {
			t.Fatalf("feeders=%.300q, expected %.300q", restored.formatFeederBlock(), config.formatFeederBlock())
		}
	}
}

func TestFeederTableSpellingsAreEquivalent(t *testing.T) {
	for _, content := range []string{
		exampleFeeders,
		"\ufeffFeeder list\r\n\r\nPriority;Substation;Circuit;Load (MW);Notes\r\n2;Controller 1;Mill Road;7,4;\r\n" +
			"1;CONTROLLER-0; F1 ;3;new\r\n;;;;\r\nExempt;controller_1;Hospital;1,2\r\nTotal;;;11,6\r\n",
	} {
		config, err := loadFeederText(t, newLoopbackConfig(t, 7).Normalize(), content)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "table", config.formatFeederBlock(), exampleFeederBlock)
		requireFeederRoundTrip(t, config)
	}
}

func TestFeederTableReportsAllErrorsInOneRun(t *testing.T) {
	_, err := loadFeederText(t, newLoopbackConfig(t, 7), exampleFeeders+"Nowhere,F1,-5,0\ncontroller-1,MILL ROAD,10,1\n"+
		"controller-2,,10,1\ncontroller-2,F2,10,\ncontroller-2,F3,7,400,1\ncontroller-2,F4,7.400,1\ncontroller-2,..,1,1\n")
	for _, expected := range []string{
		`line 5: site="Nowhere"`, `priority="0", expected 1 to 255 or exempt`, `nominal_kw="-5"`,
		`line 6: feeder="MILL ROAD", duplicates line 2`, `line 7: feeder=""`, `line 8: priority=""`, "line 9: 5 fields",
		`line 10: nominal_kw="7.400"`, "--decimal-mark", `line 11: feeder=".."`,
	} {
		requireErrorText(t, err, expected)
	}
}

func TestFeederTableRefusesAColumnOfExemptions(t *testing.T) {
	const table = "site,feeder,nominal_kw,priority,Exempt?\ncontroller-1,Hospital,10,1,yes\n"
	_, err := loadFeederText(t, newLoopbackConfig(t, 7), table)
	requireErrorText(t, err, "give those feeders the priority exempt")
}

func generateFeederTable(siteCount, feedersPerSite int, namePrefix string) string {
	var content strings.Builder
	content.WriteString(feederHeader)
	for index := range siteCount * feedersPerSite {
		fmt.Fprintf(&content, "controller-%d,%s%d,%d,%d\n", index%siteCount, namePrefix, index, 2000+index%9973, 1+index%3)
	}
	return content.String()
}

func TestFeederTableLimits(t *testing.T) {
	config := newLoopbackConfig(t, 1000)
	for _, test := range [][2]string{
		{feederHeader, "no feeders"},
		{feederHeader + "controller-0,F1,5,exempt\n", "not exempt sum to 0 kW"},
		{"controller-0,F9,5,1\n" + exampleFeeders, "line 1 is a data row above the header"},
		{generateFeederTable(1, 251, "F"), "line 252: too many rows"},
		{generateFeederTable(1000, 101, "F"), "line 100002: too many rows"},
		{generateFeederTable(1000, 32, strings.Repeat("F", 120)), "shorten the feeders' names"},
		{exampleFeeders + strings.Repeat("x,y,z,1\n", 5000), "stopped after 1000 invalid rows"},
	} {
		_, err := loadFeederText(t, config, test[0])
		requireErrorText(t, err, test[1])
	}
}

func TestUpdatedFeederTableKeepsPoints(t *testing.T) {
	current := newFeederConfig(t)
	_, err := loadFeederText(t, current,
		feederHeader+"controller-1,Airport,900,3\ncontroller-1,Hospital,1200,exempt\ncontroller-0,F1,3100,1\n")
	requireErrorText(t, err, `line 2: feeder "Airport" is new, and "Mill Road" of the same site is missing`)
	edited, err := loadFeederText(t, current,
		"point,"+feederHeader+"2,controller-1,Airport,900,3\n,controller-1,Hospital,1200,exempt\n,controller-0,F1,3100,1\n")
	testutil.RequireNoError(t, err)
	next, err := BuildSuccessor(current, edited)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "changes", fmt.Sprint(Diff(current, next)), `[`+
		`controllers[0].feeders."F1" (controller-0): {point: 0, nominal_kw: 3000, priority: 1} -> `+
		`{point: 0, nominal_kw: 3100, priority: 1} `+
		`controllers[1].feeders."Airport" (controller-1): added {point: 2, nominal_kw: 900, priority: 3} `+
		`controllers[1].feeders."Mill Road" (controller-1): removed {point: 0, nominal_kw: 7400, priority: 2}]`)
	_, err = loadFeederText(t, current, "point,"+feederHeader+"1,controller-1,Airport,900,3\n,controller-1,Hospital,1,exempt\n")
	requireErrorText(t, err, "line 2: point=1 belongs to the feeder in line 3")
}

func TestAddedFeederGetsThePointAboveTheHighest(t *testing.T) {
	edited, err := loadFeederText(t, newFeederConfig(t),
		feederHeader+"controller-1,Airport,900,3\ncontroller-1,Hospital,1200,exempt\ncontroller-1,Mill Road,7400,2\n")
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "point of Airport", edited.Cluster.Policy.Feeders[2], model.Feeder{Site: 1, Point: 2, Priority: 3, NominalKilowatts: 900})
}

func TestFeederThatReturnsHasItsFormerPoint(t *testing.T) {
	first := newFeederConfig(t)
	current, err := loadFeederText(t, first, feederHeader+"controller-0,F1,3000,1\n")
	testutil.RequireNoError(t, err)
	path := writeTemporaryFile(t, feederHeader+"controller-1,Airport,900,3\ncontroller-1,Hospital,1200,exempt\ncontroller-1,mill road,7400,2\n")
	edited, _, err := LoadFeeders(path, current, csvtable.Format{}, Diff(first, current)...)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "names by point", edited.FeederNames, []string{"mill road", "Hospital", "Airport"})
}

// N881
func TestNewFeederNeedsItsPointIfEarlierChangesAreUnknown(t *testing.T) {
	current, rows := newFeederConfig(t), "controller-1,Hospital,1200,exempt,\ncontroller-1,Mill Road,7400,2,\ncontroller-1,Airport,900,3,"
	const header = "site,feeder,nominal_kw,priority,point\n"
	_, _, err := LoadFeeders(writeTemporaryFile(t, header+rows), current, csvtable.Format{}, UnknownChanges)
	requireErrorText(t, err, `line 4: feeder "Airport" is new`)
	_, _, err = LoadFeeders(writeTemporaryFile(t, header+rows+"7"), current, csvtable.Format{}, UnknownChanges)
	testutil.RequireNoError(t, err)
}

func TestInventoryRemovesFeedersWithTheirSite(t *testing.T) {
	current, inventory := newFeederConfig(t), "name,address,zone\n"
	for _, controller := range current.Controllers[1:] {
		inventory += fmt.Sprintf("%s,%s,%s\n", controller.Name, controller.Address, controller.Zone)
	}
	edited, _, err := LoadUpdatedInventory(writeTemporaryFile(t, inventory), current, InventoryOptions{})
	testutil.RequireNoError(t, err)
	next, err := BuildSuccessor(current, edited)
	testutil.RequireNoError(t, err)
	content, err := FormatClusterFile(next)
	testutil.RequireNoError(t, err)
	shown, err := ParseEdited(content)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "feeders", shown.FeederNames, []string{"Mill Road", "Hospital"})
	testutil.RequireEqual(t, "difference from the shown file", len(Diff(next, shown)), 0)
	later, err := BuildSuccessor(next, shown)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "keeps the merit order", next.HasSameFeeders(current) && later.HasSameFeeders(current), true)
	shown.FeederNames = []string{"Mill Lane", "Hospital"}
	later, err = BuildSuccessor(next, shown)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "feeders after a change of the table", later.FeederNames, shown.FeederNames)
}

func TestOfflineChangeKeepsTheFeederTable(t *testing.T) {
	current := newFeederConfig(t)
	for _, edit := range [][2]string{{"Mill Road", "Mill Lane"}, {"exempt", "4"}} {
		edited := new(*current)
		testutil.RequireNoError(t, edited.parseFeederBlock(strings.Replace(current.formatFeederBlock(), edit[0], edit[1], 1)))
		_, _, err := BuildOfflineSuccessor(&model.Configuration{Epoch: 1, ConfigurationContent: Encode(current)}, edited)
		requireErrorText(t, err, "can change the feeder table")
	}
}

func TestEmptyFeederTableIsOmitted(t *testing.T) {
	config := newLoopbackConfig(t, 7).Normalize()
	content, err := FormatClusterFile(config)
	testutil.RequireNoError(t, err)
	if text := string(content) + string(encodeRecord(config)); strings.Contains(strings.ToLower(text), "feeder") {
		t.Errorf("cluster file and record=%q, expected no key for feeders", text)
	}
}

func FuzzFeederBlockRoundTrip(f *testing.F) {
	f.Add(exampleFeederBlock)
	f.Add(feederHeader + "2,\"a;b, \"\"c\"\" #: 😀\",1.5 MW,1\n2,Total,0,exempt\n")
	f.Fuzz(func(t *testing.T, block string) {
		if config := newLoopbackConfig(t, 7).Normalize(); config.parseFeederBlock(block) == nil && config.Validate() == nil {
			requireFeederRoundTrip(t, config)
		}
	})
}

func BenchmarkLargestFeederTable(b *testing.B) {
	config := newLoopbackConfig(b, model.MaxControllers).Normalize()
	path := writeTemporaryFile(b, generateFeederTable(model.MaxControllers, 10, "NORTH-11KV-"))
	loaded, _, err := LoadFeeders(path, config, csvtable.Format{})
	testutil.RequireNoError(b, err)
	content, err := FormatClusterFile(loaded)
	testutil.RequireNoError(b, err)
	b.Logf("cluster file: %d bytes; stored: %d bytes", len(content), len(encodeRecord(loaded)))
	for name, run := range map[string]func(){
		"read CSV":           func() { _, _, _ = LoadFeeders(path, config, csvtable.Format{}) },
		"parse cluster file": func() { _, _ = ParseEdited(content) },
		"diff":               func() { Diff(loaded, loaded) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
		})
	}
}
