package modbus

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/fieldbus/fieldbustest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestOnlyAGatewayReportsOnFeeders(t *testing.T) {
	const master, other = "127.0.0.2", "127.0.0.3"
	both := []string{master, other}
	for name, test := range map[string]struct {
		allowed, operators, gateways []string
		sourceRule                   string
		hasNoSources, isPermitted    bool
	}{
		"only allowed master":         {allowed: []string{master}, isPermitted: true},
		"only master, no proposals":   {allowed: []string{master}, hasNoSources: true, isPermitted: true},
		"operator":                    {allowed: both, operators: []string{master}, isPermitted: true},
		"master with a source":        {allowed: both, sourceRule: "modbus=" + master, isPermitted: true},
		"only unmapped master":        {allowed: both, sourceRule: "relay=" + other, isPermitted: true},
		"listed gateway":              {allowed: both, gateways: []string{master}, isPermitted: true},
		"secondary loopback address":  {},
		"one of two allowed masters":  {allowed: both},
		"master of an allowed prefix": {allowed: []string{"127.0.0.0/24"}},
		"another master's source":     {allowed: both, sourceRule: "modbus=" + other},
		"undeclared source":           {allowed: both, sourceRule: "relay=" + other, hasNoSources: true},
		"operator that is not listed": {allowed: both, operators: []string{master}, gateways: []string{other}},
		"empty list of gateways":      {allowed: []string{master}, gateways: []string{}},
	} {
		t.Run(name, func(t *testing.T) {
			var log strings.Builder
			controller, options := fieldbustest.NewBackend(), fieldbustest.NewOptions()
			options.AllowedMasters, options.Operators, options.Gateways = test.allowed, test.operators, test.gateways
			options.Logger = slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelError}))
			site := controller.SetExampleFeeders()
			var ruleError error
			if test.sourceRule != "" {
				ruleError = controller.GetSourceMap().AddRule(model.InterfaceModbus, test.sourceRule)
			}
			if test.hasNoSources {
				controller.UpdateConfiguration(func(configuration *backend.Configuration) {
					configuration.Cluster.Policy.SiteSources = make([]model.SourceSet, configuration.Cluster.GetSize())
				})
			}
			server, err := Start(options, controller)
			testutil.RequireNoError(t, errors.Join(ruleError, err))
			response := map[bool]string{true: "10 03e8 0003", false: "90 01"}[test.isPermitted]
			assertResponse(t, fieldbustest.DialFrom(t, master, server.GetAddress()), "10 03e8 0003 06 00000000 0001", response)
			server.Close()
			list, _ := site.ListFeeders(t.Context())
			testutil.RequireEqual(t, "is stored", list.Feeders[0].Reading != model.FeederReading{}, test.isPermitted)
			isLogged := strings.Contains(log.String(), "security_event=refused_credential") && strings.Contains(log.String(), "--modbus-gateways")
			testutil.RequireEqual(t, "is a security event", isLogged, !test.isPermitted)
		})
	}
}
