package sourcemap

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const primary, standby, refused = "10.0.0.1", "10.0.0.2", "refused"

// describeMaster returns the source name of a Modbus master in slot, with "?" if it is ambiguous.
func describeMaster(m *Map, host string, slot model.Slot, isReleased bool) string {
	client := model.Source{Interface: model.InterfaceModbus, Name: host}
	switch source, err := m.ResolveSource(client, slot, func(model.Slot) bool { return isReleased }); {
	case errors.Is(err, model.ErrRefused):
		return refused
	case source.IsAmbiguous:
		return source.GetDeclaredName() + "?"
	default:
		return source.GetDeclaredName()
	}
}

func TestSettingsSelectTheSource(t *testing.T) {
	for _, test := range []struct {
		rule     string
		writers  []string
		expected [2]string
	}{
		{"", []string{primary}, [2]string{"modbus", refused}},
		{"", []string{primary, standby}, [2]string{"modbus?", "modbus?"}},
		{"", nil, [2]string{"modbus?", "modbus?"}},
		{"modbus=" + primary, nil, [2]string{"modbus", refused}},
		{"modbus=" + primary, []string{primary, standby}, [2]string{"modbus", refused}},
		{"relay=" + primary, []string{primary, standby}, [2]string{"relay", "modbus"}},
		{"relay=" + primary, nil, [2]string{"relay", "modbus?"}},
		{"scada=::ffff:" + primary + ", " + standby, nil, [2]string{"scada", "scada"}},
		{"scada=10.0.0.0/24", nil, [2]string{"scada", "scada"}},
	} {
		var m Map
		if test.rule != "" {
			testutil.RequireNoError(t, m.AddRule(model.InterfaceModbus, test.rule))
		}
		m.SetWriters(model.InterfaceModbus, test.writers)
		actual := [2]string{describeMaster(&m, primary, 0, false), describeMaster(&m, standby, 0, false)}
		testutil.RequireEqual(t, fmt.Sprintf("sources with %+v", test), actual, test.expected)
	}
}

func TestFirstUnmappedWriterOwnsTheSourceWhileItsRequestStands(t *testing.T) {
	const first model.Slot = 100
	for _, test := range []struct {
		request    model.ProposalRequest
		slot       model.Slot
		isReleased bool
		expected   string
	}{
		{model.ProposalRequest{Kilowatts: 5, SlotCount: 4}, first + 2, false, refused},
		{model.ProposalRequest{Kilowatts: 5, SlotCount: 4}, first + 3, false, "modbus?"},
		{model.ProposalRequest{Kilowatts: 5, SlotCount: 4, HoldsUntilLowered: true}, first + 999, false, refused},
		{model.ProposalRequest{Kilowatts: 5, SlotCount: 4, HoldsUntilLowered: true}, first, true, "modbus?"},
		{model.ProposalRequest{SlotCount: 4, HoldsUntilLowered: true}, first, false, refused},
		{model.ProposalRequest{SlotCount: 4, HoldsUntilLowered: true}, first + 3, false, "modbus?"},
		{model.ProposalRequest{}, first - 3, false, "modbus?"},
	} {
		var m Map
		test.request.Source = model.Source{Interface: model.InterfaceModbus, Name: primary}
		m.ObserveWrite(test.request, first)
		actual := [2]string{describeMaster(&m, primary, test.slot, test.isReleased), describeMaster(&m, standby, test.slot, test.isReleased)}
		testutil.RequireEqual(t, fmt.Sprintf("sources after %+v", test), actual, [2]string{"modbus?", test.expected})
	}
}

func TestInvalidRuleNamesItsCause(t *testing.T) {
	for text, expected := range map[string]string{
		"relay": "expected NAME=CLIENT", "=a": "expected NAME=CLIENT", "relay=a,": "expected NAME=CLIENT", "lab=a": "other than lab",
		"http=a": "--http-source", "ems=a": "--http-source", "other=" + primary: `already has the source "relay"`,
	} {
		var m Map
		testutil.RequireNoError(t, errors.Join(m.AddRule(model.InterfaceHTTP, "ems=alice"), m.AddRule(model.InterfaceModbus, "relay=10.0.0.0/8")))
		if err := m.AddRule(model.InterfaceModbus, text); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("rule=%q: error=%v, expected one that contains %q", text, err, expected)
		}
	}
}

func FuzzRule(f *testing.F) {
	f.Add("scada=10.0.0.0/8,fd00::1,alice", primary)
	f.Fuzz(func(t *testing.T, text, client string) {
		var m Map
		err := m.AddRule(model.InterfaceModbus, text)
		name := m.findName(model.Source{Interface: model.InterfaceModbus, Name: client})
		if name != "" && (err != nil || !strings.HasPrefix(text, name+"=")) {
			t.Fatalf("rule=%q error=%v: client=%q has the source %q, expected that of a valid rule", text, err, client, name)
		}
	})
}

func TestMasterOnASecondaryLoopbackAddressWritesOnlyWhileItIsTheFirst(t *testing.T) {
	for first, expected := range map[string][3]string{
		"127.0.0.1": {"modbus", refused, refused}, "127.0.0.2": {refused, "modbus@loopback?", refused},
	} {
		var m Map
		m.SetWriters(model.InterfaceModbus, []string{"127.0.0.1"})
		source, err := m.ResolveSource(model.Source{Interface: model.InterfaceModbus, Name: first}, 0, nil)
		testutil.RequireNoError(t, err)
		m.ObserveWrite(model.ProposalRequest{Source: source, Kilowatts: 5, SlotCount: 4}, 1)
		for index, name := range expected {
			host := fmt.Sprint("127.0.0.", index+1)
			testutil.RequireEqual(t, "source of "+host+" after "+first, describeMaster(&m, host, 1, false), name)
		}
	}
}

func TestReloadGivesNoStandingOrInheritedRequestToAnotherClient(t *testing.T) {
	const first, slotCount = 100, 40
	for _, initialWriters := range [][]string{{primary}, {primary, standby}} {
		var m Map
		m.SetWriters(model.InterfaceModbus, initialWriters)
		m.ObserveWrite(model.ProposalRequest{Source: model.Source{Interface: model.InterfaceModbus, Name: primary}, Kilowatts: 5, SlotCount: slotCount}, first)
		m.SetWriters(model.InterfaceModbus, []string{standby})
		describeMasters := func(slot model.Slot, isReleased bool) [2]string {
			return [2]string{describeMaster(&m, primary, slot, isReleased), describeMaster(&m, standby, slot, isReleased)}
		}
		testutil.RequireEqual(t, "sources while the request stands", describeMasters(first, false), [2]string{"modbus?", refused})
		testutil.RequireEqual(t, "sources after its expiry", describeMasters(first+slotCount, false), [2]string{refused, "modbus?"})
		testutil.RequireEqual(t, "sources after a release", describeMasters(first, true), [2]string{refused, "modbus?"})
	}
}
