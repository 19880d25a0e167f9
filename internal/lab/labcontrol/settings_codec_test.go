package labcontrol

import (
	"bytes"
	"net/netip"
	"reflect"
	"testing"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/sitekey"
)

func TestSettingsSurviveARoundTrip(t *testing.T) {
	controllers := []config.Controller{
		{Name: `a,"b"`, Zone: " north", Address: netip.MustParseAddrPort("127.0.0.1:1")},
		{},
		{Name: "c", Address: netip.MustParseAddrPort("[::1]:2"), PublicKey: sitekey.NewPrivateKey([32]byte{1}).Public},
	}
	uniform, mixed := config.New(controllers, 1), config.New(controllers, 1)
	mixed.Cluster.Links = []model.Link{{BudgetPerSlot: 64}, {BudgetPerSlot: 32}, {BudgetPerSlot: 64}}
	for _, expected := range []Settings{{Seed: 1}, {Seed: 2, Config: uniform}, {Seed: 3, Config: mixed}} {
		var encoded bytes.Buffer
		if err := writeSettings(&encoded, expected); err != nil {
			t.Fatal(err)
		}
		if _, err := readSettings(bytes.NewReader(encoded.Bytes()[:encoded.Len()-2])); err == nil {
			t.Errorf("seed=%d: truncated settings were accepted", expected.Seed)
		}
		if actual, err := readSettings(&encoded); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("settings=%+v error=%v, expected %+v", actual, err, expected)
		}
	}
}
