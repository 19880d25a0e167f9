package main

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/netip"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/api"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/sourcemap"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/goose"
	"github.com/mistral-grid/gridpact/internal/lab/labcontrol"
	"github.com/mistral-grid/gridpact/internal/lab/labhost"
	"github.com/mistral-grid/gridpact/internal/node"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

type nodeOptions struct {
	configPath       *string
	getSiteKeyPath   func(configPath string, id model.NodeID) string
	id               int
	dataDirectory    string
	backgroundWrites bool
	dscp             uint8
	listenAddress    netip.AddrPort
	api              api.Options
	fieldbus         fieldbusOptions
	sources          sourcemap.Map
	logLevel         slog.Level
	logJSON, lab     bool
}

func newNodeCommand() *cobra.Command {
	var options nodeOptions
	command := &cobra.Command{
		Use:   "node --config FILE --id I --data-dir PATH",
		Short: "Run one controller in the foreground",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return options.runController(command.Context(), options.queueErrorOutput(command))
		},
	}
	options.configPath, options.getSiteKeyPath = addClusterFileFlag(command), addSiteKeyFlag(command)
	flags := command.Flags()
	flags.IntVar(&options.id, "id", 0, "this controller's id in the cluster file")
	flags.StringVar(&options.dataDirectory, "data-dir", "", "directory for votes and history; created if missing")
	flags.BoolVar(&options.backgroundWrites, "background-writes", true, "write the history off the event loop; =false saves CPU time where many controllers share a host")
	flags.Uint8Var(&options.dscp, "dscp", 0, "differentiated services code point of the protocol's datagrams, 0 to 63")
	flags.TextVar(&options.listenAddress, "listen", netip.AddrPort{}, "local UDP `IP:PORT`, if it differs from the address in the cluster file")
	flags.StringVar(&options.api.Address, "api-listen", "", "API `HOST:PORT` (default: api.listen_host and the controller's port)")
	flags.StringVar(&options.api.TLSCertificateFile, "api-tls-cert", "", "PEM certificate `FILE` (default: api.tls_certificate_file)")
	flags.StringVar(&options.api.TLSKeyFile, "api-tls-key", "", "PEM private key `FILE` (default: api.tls_key_file)")
	flags.StringVar(&options.api.TokenFile, "api-token-file", "", "`FILE` with the API token (default: api.token_file)")
	options.fieldbus.addFlags(flags)
	addSourceFlags(flags, &options.sources)
	flags.TextVar(&options.logLevel, "log-level", slog.LevelInfo, "lowest `LEVEL` to log: info, warn or error")
	flags.BoolVar(&options.logJSON, "log-json", false, "log JSON instead of key=value text")
	flags.BoolVar(&options.lab, "lab", false, "emulate the link and accept injected faults; set by run and up")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("id"), command.MarkFlagRequired("data-dir"), flags.MarkHidden("lab")))
	return command
}

// loadConfig reads the cluster file, unless the launcher has passed its content. lab and stored can be nil.
func (o *nodeOptions) loadConfig(lab *labcontrol.Server, stored *config.Config) (*config.Config, error) {
	if lab != nil && lab.Settings.Config != nil {
		return lab.Settings.Config, nil
	}
	return config.LoadSimilar(*o.configPath, stored)
}

// buildOptions also returns the configuration on which the controller starts.
func (o *nodeOptions) buildOptions(lab *labcontrol.Server, logOutput io.Writer) (options node.Options, start *config.Config, err error) {
	directory := node.ReadStoredConfig(o.dataDirectory)
	clusterConfig, err := o.loadConfig(lab, directory.Content)
	if err != nil {
		return options, nil, err
	}
	// The stored configuration can have an ID that the file lacks.
	if _, err := parseControllerID(o.id, clusterConfig); o.id < 0 || o.id >= model.MaxControllers {
		return options, nil, err
	}
	if o.dataDirectory == "" {
		return options, nil, errors.New("--data-dir is empty, expected a directory")
	}
	id := model.NodeID(o.id)
	stored, err := directory.SelectStartConfig(clusterConfig, id)
	if err != nil {
		return options, nil, err
	}
	start = new(*stored.Content)
	start.API = clusterConfig.API
	options = node.Options{
		Config: clusterConfig, ID: id, DataDirectory: o.dataDirectory, HasFixedListenAddress: o.listenAddress.IsValid(),
		Logger:       o.newLogger(logOutput).With("name", start.Controllers[id].Name),
		Start:        stored,
		SiteKeyFile:  o.getSiteKeyPath(*o.configPath, id),
		InlineWrites: !o.backgroundWrites,
	}
	o.api.HostSettings = clusterConfig.GetHostSettings(*o.configPath)
	o.api.TLSCertificateFile = cmp.Or(o.api.TLSCertificateFile, clusterConfig.API.TLSCertificateFile)
	o.api.TLSKeyFile = cmp.Or(o.api.TLSKeyFile, clusterConfig.API.TLSKeyFile)
	o.api.TokenFile = cmp.Or(o.api.TokenFile, clusterConfig.API.TokenFile)
	o.api.Logger, o.api.BuildVersion = options.Logger, getVersion()
	return options, start, nil
}

// openHost binds the controller's address in start or, failing that, in the cluster file: a host that has moved no longer has the stored one.
func (o *nodeOptions) openHost(start, file *config.Config) (node.Host, error) {
	options := node.HostOptions{Address: start.GetListenAddress(model.NodeID(o.id)), ListenAddress: o.listenAddress, DSCP: o.dscp}
	host, err := node.OpenHost(options)
	if errors.Is(err, syscall.EADDRNOTAVAIL) && file.Cluster.IsMember(model.NodeID(o.id)) {
		options.Address = file.GetListenAddress(model.NodeID(o.id))
		if moved, fileError := node.OpenHost(options); fileError == nil {
			return moved, nil
		}
	}
	return host, err
}

// startAPI listens on --api-listen, or else on the controller's port in start and in each later epoch.
func (o *nodeOptions) startAPI(ctx context.Context, start *config.Config, served backend.Backend) (*api.Server, error) {
	options, address := o.api, start.GetAPIAddress(model.NodeID(o.id))
	options.Address = cmp.Or(options.Address, address.String())
	server, err := api.Start(options, served)
	if err != nil {
		return nil, err
	}
	if o.api.Address == "" {
		go followPort(ctx, server, address.Port(), served, options.Logger)
	}
	return server, nil
}

func (o *nodeOptions) runController(signalContext context.Context, logOutput io.Writer) (err error) {
	// By default, SIGHUP and a write to a closed standard error end the process.
	reloadSignals := make(chan os.Signal, 1)
	signal.Notify(reloadSignals, syscall.SIGHUP)
	signal.Ignore(syscall.SIGPIPE)
	parallelism := node.LimitParallelism()
	node.DeferCollections()
	ctx, cancel := context.WithCancel(context.WithoutCancel(signalContext))
	defer cancel()
	var labServer *labcontrol.Server
	if o.lab {
		if labServer, err = labcontrol.OpenInherited(); err != nil {
			return newUsageError(err)
		}
	}
	options, startConfig, err := o.buildOptions(labServer, logOutput)
	if err != nil {
		return newUsageError(err)
	}
	options.Parallelism, options.Sources = parallelism, &o.sources
	// The socket comes first, so that a wrong --id that collides with a running controller does not claim a directory.
	options.Host, err = o.openHost(startConfig, options.Config)
	if err != nil {
		return newUsageError(err)
	}
	defer options.Host.Transport.Close()
	var lab *labhost.Lab
	if o.lab {
		lab, options.Host = labhost.WrapHost(ctx, options.Host, labServer, options.Config, options.ID)
	}
	controller, err := node.Open(options)
	if err != nil {
		return newUsageError(err)
	}
	defer controller.Close()
	node.ReleaseStartupMemory()
	var served backend.Backend = controller
	if o.lab {
		served = lab.WrapBackend(controller)
		go func() {
			defer cancel()
			// A refused proposal is absent from the history, which is where the lab reads the result.
			lab.ServeCommands(func(request model.ProposalRequest) {
				_, _, _, _ = controller.SetProposal(ctx, request)
			})
		}()
	}
	apiServer, err := o.startAPI(ctx, startConfig, served)
	if err != nil {
		return newUsageError(err)
	}
	defer func() { _ = apiServer.Close() }()
	fieldbusServers, err := o.fieldbus.startServers(served, options.Logger)
	if err != nil {
		return newUsageError(err)
	}
	defer fieldbusServers.closeServers()
	apiServer.ExportStationHealth(fieldbusServers.listHealth)
	if o.fieldbus.gooseInterface != "" {
		source := goose.Controller{Backend: served, WaitForLoop: controller.WaitForLoop}
		publisher, err := goose.Start(o.fieldbus.gooseInterface, o.fieldbus.goose, source, options.Logger)
		if err != nil {
			return newUsageError(err)
		}
		defer publisher.Close()
		apiServer.ExportPublisherHealth(publisher.IsSending)
	}
	options.Logger.Info("started", "version", getVersion(), "api", apiServer.GetAddress().String(), "data_directory", o.dataDirectory)
	logUndeclaredSources(controller, options.Logger)
	go serveReloads(ctx, reloadSignals, controller, apiServer, fieldbusServers, options.Logger)
	go notifyServiceManager(ctx, controller, options.Logger)
	o.leaveAtSignal(ctx, signalContext, controller, cancel)
	start := time.Now()
	if err := controller.Run(ctx); err != nil {
		return err
	}
	options.Logger.Info("stopped", "uptime", time.Since(start).Round(time.Second).String())
	return nil
}
