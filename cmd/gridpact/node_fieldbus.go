package main

import (
	"log/slog"
	"strings"

	"github.com/spf13/pflag"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/iec104"
	"github.com/mistral-grid/gridpact/internal/modbus"
)

// fieldbusOptions holds the flags of the Modbus and IEC 104 servers.
type fieldbusOptions struct {
	modbus fieldbus.Options
	iec104 iec104.Options
}

func (o *fieldbusOptions) addFlags(flags *pflag.FlagSet) {
	o.modbus.ProposalLifetime, o.iec104 = modbus.DefaultProposalLifetime, iec104.NewOptions()
	addStationFlags(flags, "modbus", "Modbus TCP", &o.modbus)
	flags.DurationVar(&o.modbus.ResponseTimeout, "modbus-response-timeout", modbus.DefaultResponseTimeout,
		"longest wait for a write to be protected, before exception 11; below the masters' timeout")
	flags.StringSliceVar((*[]string)(&o.modbus.Operators), "modbus-operators", nil, "`MASTERS` that may inhibit feeders")
	addStationFlags(flags, "iec104", "IEC 60870-5-104", &o.iec104.Options)
	flags.Uint16Var(&o.iec104.CommonAddress, "iec104-common-address", o.iec104.CommonAddress, "common address of ASDU")
	flags.BoolVar(&o.iec104.RequiresSelect, "iec104-require-select", false, "refuse a setpoint command that was not selected first")
	addControlRoomFlags(flags, &o.iec104)
	link := &o.iec104.Link
	flags.IntVar(&link.K, "iec104-k", link.K, "most unacknowledged I frames to send")
	flags.IntVar(&link.W, "iec104-w", link.W, "most I frames to receive before an acknowledgement")
	flags.DurationVar(&link.T1, "iec104-t1", link.T1, "timeout for an acknowledgement from the master")
	flags.DurationVar(&link.T2, "iec104-t2", link.T2, "longest delay of an acknowledgement to the master; below t1")
	flags.DurationVar(&link.T3, "iec104-t3", link.T3, "idle time before a test frame; 0 sends none")
}

func addControlRoomFlags(flags *pflag.FlagSet, options *iec104.Options) {
	flags.StringSliceVar((*[]string)(&options.Operators), "iec104-operators", nil, "`MASTERS` that may order, release and inhibit")
	flags.Func("iec104-event-group", "buffer events for these redundant `MASTERS`; repeat it for each group", func(text string) error {
		options.EventGroups = append(options.EventGroups, strings.Split(text, ","))
		return nil
	})
	files := &options.TLS
	flags.StringVar(&files.CertificateFile, "iec104-tls-cert", "", "PEM certificate `FILE`; turns on mutual TLS")
	flags.StringVar(&files.KeyFile, "iec104-tls-key", "", "PEM private key `FILE`")
	flags.StringVar(&files.AuthorityFile, "iec104-tls-ca", "", "PEM `FILE` with the CAs of the masters' certificates")
	flags.StringVar(&files.RevocationFile, "iec104-tls-crl", "", "PEM `FILE` with the CRLs of those CAs")
	flags.StringSliceVar(&files.Masters, "iec104-tls-masters", nil, "common `NAMES` of the certificates that may connect")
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
	o.modbus.Logger, o.iec104.Logger = logger, logger
	if o.modbus.Address != "" {
		server, err := modbus.Start(o.modbus, controller)
		if err != nil {
			return nil, err
		}
		servers = append(servers, server)
	}
	if o.iec104.Address != "" {
		server, err := iec104.Start(o.iec104, controller)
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
