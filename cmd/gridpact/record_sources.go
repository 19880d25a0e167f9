package main

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/record"
)

// maxConcurrentSources keeps the timeouts of a storm's dead controllers from adding up.
const maxConcurrentSources = 32

type recordSourceFlags struct {
	clientFlags
	addresses []string
	ids       []int
}

// recordSource is a running controller or a data directory.
type recordSource struct {
	client.HistorySource
	auditSource
	label string
	// controller is nil for a directory, and directory for a running controller.
	controller *client.Client
	directory  *record.Directory
	failure    error
}

type recordSources struct {
	sources []*recordSource
	// cluster, names and configuredIDs are empty without --config.
	cluster       model.Cluster
	names         []string
	configuredIDs []int
	// labelsBySite holds the source that first answered for each controller ID.
	labelsBySite sync.Map
}

func (f *recordSourceFlags) addFlags(command *cobra.Command) {
	set := command.Flags()
	set.StringVar(&f.configPath, "config", "", "cluster file that gives the controllers' addresses and names, the token and the certificate")
	set.IntSliceVar(&f.ids, "ids", nil, "controllers of --config to read (default: all)")
	set.StringArrayVar(&f.addresses, "address", nil, "a controller's API as host:port or URL; can be repeated")
	f.addRequestFlags(command)
	command.MarkFlagsMutuallyExclusive("address", "config")
}

func (f *recordSourceFlags) openSources(directories []string) (_ *recordSources, err error) {
	opened := &recordSources{}
	defer func() {
		if err != nil {
			opened.closeSources()
		}
	}()
	if f.configPath != "" {
		if f.clusterConfig, err = config.Load(f.configPath); err != nil {
			return nil, err
		}
		opened.cluster = f.clusterConfig.Cluster
		opened.names, _ = f.clusterConfig.ListNames()
	} else if len(f.ids) > 0 || len(f.addresses)+len(directories) == 0 {
		return nil, errors.New("expected --config, --address or data directories; --ids needs --config")
	}
	hasDirectory := map[int]bool{}
	for _, path := range directories {
		directory, err := record.OpenDirectory(path, opened.names)
		if err != nil {
			return nil, err
		}
		opened.sources = append(opened.sources, &recordSource{HistorySource: directory, auditSource: directory, label: path, directory: directory})
		if f.clusterConfig != nil && directory.ClusterID != f.clusterConfig.ClusterID {
			return nil, fmt.Errorf("data directory %s belongs to cluster %q, expected %q", path, directory.ClusterID, f.clusterConfig.ClusterID)
		}
		hasDirectory[int(directory.ControllerID)] = true
	}
	for _, address := range f.addresses {
		f.address = address
		if err := opened.addController(f.clientFlags, address); err != nil {
			return nil, err
		}
	}
	opened.configuredIDs = f.listConfiguredIDs()
	for _, id := range opened.configuredIDs {
		if f.id = id; !hasDirectory[id] {
			if err := opened.addController(f.clientFlags, fmt.Sprint("controller ", id)); err != nil {
				return nil, err
			}
		}
	}
	return opened, nil
}

func (f *recordSourceFlags) listConfiguredIDs() []int {
	ids := slices.Compact(slices.Sorted(slices.Values(f.ids)))
	if f.clusterConfig != nil && len(ids) == 0 {
		for id := range f.clusterConfig.Controllers {
			ids = append(ids, id)
		}
	}
	return ids
}

func (s *recordSources) addController(flags clientFlags, label string) error {
	controller, err := flags.newClient()
	if err == nil {
		s.sources = append(s.sources, &recordSource{HistorySource: controller, auditSource: controller, label: label, controller: controller})
	}
	return err
}

// newEvent includes every configured site that is to be read, so that one which does not answer is still reported.
func (s *recordSources) newEvent(first, last int64) *record.Event {
	event, configuration := record.NewEvent(&s.cluster, first, last), backend.Configuration{Names: s.names}
	for _, id := range s.configuredIDs {
		event.AddSite(client.Site{ID: id, Name: configuration.GetName(model.NodeID(id))})
	}
	return event
}

// readSources calls read for the sources concurrently, and keeps its errors for reportFailures.
func (s *recordSources) readSources(read func(*recordSource) error) {
	var readers sync.WaitGroup
	semaphore := make(chan struct{}, maxConcurrentSources)
	for _, source := range s.sources {
		semaphore <- struct{}{}
		readers.Go(func() {
			defer func() { <-semaphore }()
			if source.failure = read(source); source.directory != nil {
				source.failure = errors.Join(source.failure, source.directory.CheckCorruption())
			} else {
				source.controller.Close()
			}
		})
	}
	readers.Wait()
}

// claimSite returns an error if another source is the same controller.
func (s *recordSources) claimSite(site client.Site, source *recordSource) error {
	if label, isClaimed := s.labelsBySite.LoadOrStore(site.ID, source.label); isClaimed {
		return fmt.Errorf("controller %d was already read from %s", site.ID, label)
	}
	return nil
}

func (s *recordSources) reportFailures(command *cobra.Command) error {
	failureCount := 0
	for _, source := range s.sources {
		if source.failure != nil {
			failureCount++
			command.PrintErrln(escapeForTerminal(fmt.Sprintf("gridpact: %s: %v", source.label, source.failure)))
		}
	}
	if failureCount > 0 {
		return fmt.Errorf("the record is incomplete: %d of %d controllers could not be read whole; pass the data directory of one that is stopped", failureCount, len(s.sources))
	}
	return nil
}

func (s *recordSources) closeSources() {
	for _, source := range s.sources {
		if source.directory != nil {
			_ = source.directory.Close() // Nothing was written.
		}
	}
}
