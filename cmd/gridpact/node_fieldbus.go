package main

import (
	"log/slog"
	"strings"

	"github.com/spf13/pflag"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/dnp3"
	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/goose"
	"github.com/mistral-grid/gridpact/internal/iec104"
	"github.com/mistral-grid/gridpact/internal/modbus"
)

// fieldbusOptions holds the flags of the Modbus, IEC 104 and DNP3 servers, and of the GOOSE publisher.
type fieldbusOptions struct {
	modbus fieldbus.Options
	iec104 iec104.Options
	dnp3   dnp3.Options
	// gooseInterface is empty unless the controller publishes.
	gooseInterface string
	goose          goose.Options
}

func (o *fieldbusOptions) addFlags(flags *pflag.FlagSet) {
	o.modbus.ProposalLifetime, o.iec104, o.dnp3 = modbus.DefaultProposalLifetime, iec104.NewOptions(), dnp3.NewOptions()
	addStationFlags(flags, "modbus", "Modbus TCP", &o.modbus)
	flags.DurationVar(&o.modbus.ResponseTimeout, "modbus-response-timeout", modbus.DefaultResponseTimeout,
		"longest wait for a write to be protected, before exception 11; below the masters' timeout")
	flags.StringSliceVar((*[]string)(&o.modbus.Operators), "modbus-operators", nil, "`MASTERS` that may inhibit feeders")
	addStationFlags(flags, "iec104", "IEC 60870-5-104", &o.iec104.Options)
	flags.Uint16Var(&o.iec104.CommonAddress, "iec104-common-address", o.iec104.CommonAddress, "common address of ASDU")
	addControlRoomFlags(flags, "iec104", &o.iec104.Options)
	link := &o.iec104.Link
	flags.IntVar(&link.K, "iec104-k", link.K, "most unacknowledged I frames to send")
	flags.IntVar(&link.W, "iec104-w", link.W, "most I frames to receive before an acknowledgement")
	flags.DurationVar(&link.T1, "iec104-t1", link.T1, "timeout for an acknowledgement from the master")
	flags.DurationVar(&link.T2, "iec104-t2", link.T2, "longest delay of an acknowledgement to the master; below t1")
	flags.DurationVar(&link.T3, "iec104-t3", link.T3, "idle time before a test frame; 0 sends none")
	addDNP3Flags(flags, &o.dnp3)
	flags.StringVar(&o.gooseInterface, "goose-interface", "", "publish IEC 61850 GOOSE on this network `INTERFACE` (default: off)")
	addGOOSEFlags(flags, &o.goose)
}

func addDNP3Flags(flags *pflag.FlagSet, options *dnp3.Options) {
	addStationFlags(flags, "dnp3", "DNP3", &options.Options)
	addControlRoomFlags(flags, "dnp3", &options.Options)
	flags.IntVar(&options.LinkAddress, "dnp3-address", options.LinkAddress, "link address of the outstation")
	flags.IntVar(&options.MasterAddress, "dnp3-master-address", options.MasterAddress,
		"link address of the masters, which then get unsolicited responses before they have sent a frame; -1 accepts any")
	flags.DurationVar(&options.ResponseTimeout, "dnp3-response-timeout", options.ResponseTimeout,
		"longest wait for a command's outcome, before status 18; below the masters' timeout")
	flags.DurationVar(&options.ConfirmTimeout, "dnp3-confirm-timeout", options.ConfirmTimeout,
		"timeout for a master's confirmation of events")
	flags.Uint8Var(&options.AnalogEventVariation, "dnp3-analog-event-variation", options.AnalogEventVariation,
		"variation of group 32 in class polls and unsolicited responses; 3 has a time tag")
}

func addControlRoomFlags(flags *pflag.FlagSet, prefix string, options *fieldbus.Options) {
	flags.BoolVar(&options.RequiresSelect, prefix+"-require-select", false, "refuse a proposal that was not selected first")
	flags.StringSliceVar((*[]string)(&options.Operators), prefix+"-operators", nil, "`MASTERS` that may order, release and inhibit")
	flags.Func(prefix+"-event-group", "buffer events for these redundant `MASTERS`; repeat it for each group", func(text string) error {
		options.EventGroups = append(options.EventGroups, strings.Split(text, ","))
		return nil
	})
	files := &options.TLS
	flags.StringVar(&files.CertificateFile, prefix+"-tls-cert", "", "PEM certificate `FILE`; turns on mutual TLS")
	flags.StringVar(&files.KeyFile, prefix+"-tls-key", "", "PEM private key `FILE`")
	flags.StringVar(&files.AuthorityFile, prefix+"-tls-ca", "", "PEM `FILE` with the CAs of the masters' certificates")
	flags.StringVar(&files.RevocationFile, prefix+"-tls-crl", "", "PEM `FILE` with the CRLs of those CAs")
	flags.StringSliceVar(&files.Masters, prefix+"-tls-masters", nil, "common `NAMES` of the certificates that may connect")
}

func addStationFlags(flags *pflag.FlagSet, prefix, protocolName string, options *fieldbus.Options) {
	flags.StringVar(&options.Address, prefix+"-listen", "", "serve "+protocolName+" on `HOST:PORT` (default: off)")
	flags.StringSliceVar(&options.AllowedMasters, prefix+"-allow", nil, "IP addresses or prefixes of "+protocolName+" masters; required unless loopback")
	flags.StringSliceVar((*[]string)(&options.Gateways), prefix+"-gateways", nil,
		"`MASTERS` that may report feeders' loads and positions (default: the operators, and those with a source)")
	flags.DurationVar(&options.ProposalLifetime, prefix+"-proposal-lifetime", options.ProposalLifetime, "how long a master's proposal stands after each write; a decided one holds until it is lowered")
}

// fieldbusServers holds the running servers.
type fieldbusServers []*fieldbus.Station

// startServers starts the servers that have an address. After an error none is running.
func (o *fieldbusOptions) startServers(controller backend.Backend, logger *slog.Logger) (servers fieldbusServers, err error) {
	o.modbus.Logger, o.iec104.Logger, o.dnp3.Logger = logger, logger, logger
	for _, protocol := range []struct {
		address     string
		startServer func() (*fieldbus.Station, error)
	}{
		{o.modbus.Address, func() (*fieldbus.Station, error) { return modbus.Start(o.modbus, controller) }},
		{o.iec104.Address, func() (*fieldbus.Station, error) { return iec104.Start(o.iec104, controller) }},
		{o.dnp3.Address, func() (*fieldbus.Station, error) { return dnp3.Start(o.dnp3, controller) }},
	} {
		if protocol.address == "" {
			continue
		}
		server, err := protocol.startServer()
		if err != nil {
			servers.closeServers()
			return nil, err
		}
		servers = append(servers, server)
	}
	return servers, nil
}

func (s fieldbusServers) closeServers() {
	for _, server := range s {
		server.Close()
	}
}

func (s fieldbusServers) listHealth() (health []backend.StationHealth) {
	for _, server := range s {
		health = append(health, server.GetHealth())
	}
	return health
}
