package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// version is set by the linker in release builds.
var version string

// versionReport is the JSON output of version. Builds with different wire versions drop each other's datagrams.
type versionReport struct {
	Version            string `json:"version"`
	WireVersion        int    `json:"wire_version"`
	MaxProtocolVersion int    `json:"max_protocol_version"`
	GoVersion          string `json:"go_version"`
	Architecture       string `json:"architecture"`
}

func getVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		return info.Main.Version
	}
	return version
}

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{Use: "version", Short: "Print the versions of this build", Args: cobra.NoArgs}
	printsJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		report := versionReport{getVersion(), wire.Version, model.ProtocolVersion, runtime.Version(), runtime.GOARCH}
		text := fmt.Sprintf("gridpact %s (wire version %d, protocol versions up to %d, %s, %s)",
			report.Version, report.WireVersion, report.MaxProtocolVersion, report.GoVersion, report.Architecture)
		return printReply(command, *printsJSON, report, text)
	}
	return command
}
