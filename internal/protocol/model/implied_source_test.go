package model_test

import (
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestSiteWithTheDefaultSourcesAlsoHasDNP3(t *testing.T) {
	for _, test := range []struct {
		names              string
		declared           model.SourceSet
		expectedMask       model.SourceSet
		expectedIsWritable bool
	}{
		{"", 0b1110, 1 << 4, true},
		{"", 0b0110, 1 << 4, false},
		{"", 0, 1 << 4, false},
		{"http modbus iec104 uvls", 0b11110, 1 << 5, true},
		{"http modbus iec104 dnp3 uvls", 0b01110, 1 << 4, true},
		{"http dnp3", 0b100, 1 << 2, true},
		{"http modbus", 0b110, 1 << 3, false},
		{"http modbus iec104 a b c d e f g h i j k l m", 0b1110, 0, false},
	} {
		cluster := model.Cluster{Zones: []int{0}}
		cluster.Policy.SourceNames, cluster.Policy.SiteSources = strings.Fields(test.names), []model.SourceSet{test.declared}
		testutil.RequireEqual(t, "mask of http", cluster.FindSource("http"), 2)
		testutil.RequireEqual(t, "mask of dnp3", cluster.FindSource("dnp3"), test.expectedMask)
		testutil.RequireEqual(t, "is writable", cluster.GetSiteSources(0)&test.expectedMask != 0, test.expectedIsWritable)
		for index, name := range cluster.GetSourceNames() {
			testutil.RequireEqual(t, "mask of "+name, cluster.FindSource(name), 2<<index)
		}
	}
}
