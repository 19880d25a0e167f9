package main

import (
	"fmt"
	"log/slog"

	"github.com/spf13/pflag"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/sourcemap"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func addSourceFlags(flags *pflag.FlagSet, sources *sourcemap.Map) {
	for protocol, client := range map[model.Interface]string{
		model.InterfaceHTTP:   "a token's name, or local without a token file",
		model.InterfaceModbus: "an IP address or a prefix",
		model.InterfaceIEC104: "an IP address or a prefix, or with TLS a common name",
		model.InterfaceDNP3:   "an IP address or a prefix, or with TLS a common name",
	} {
		usage := "give clients a source of this site, as `NAME=CLIENT[,CLIENT]`; repeatable. A client is " + client
		flags.Func(fmt.Sprint(protocol, "-source"), usage, func(text string) error { return sources.AddRule(protocol, text) })
	}
}

// logUndeclaredSources does not stop the controller, because an epoch that it has yet to fetch can declare the names.
func logUndeclaredSources(controller backend.Backend, logger *slog.Logger) {
	current := controller.GetConfiguration()
	if names := controller.GetSourceMap().ListUndeclaredNames(&current.Cluster, current.ID); names != nil {
		logger.Error("the writes of these sources are refused until this site's entry in the cluster file declares them", "sources", names)
	}
}
