package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/config"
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
	epochs  record.Epochs
	// configuredIDs is empty without --config.
	configuredIDs []int
	// labelsBySite holds the source that first answered for each controller ID.
	labelsBySite sync.Map
}

func (f *recordSourceFlags) addFlags(command *cobra.Command) {
	set := command.Flags()
	set.StringVar(&f.configPath, "config", "", "cluster file that gives controllers to ask for the members, the token and the certificate")
	set.IntSliceVar(&f.ids, "ids", nil, "controllers of --config to read (default: all)")
	set.StringArrayVar(&f.addresses, "address", nil, "a controller's API as host:port or URL; can be repeated")
	f.addRequestFlags(command)
	command.MarkFlagsMutuallyExclusive("address", "config")
}

func (f *recordSourceFlags) openSources(ctx context.Context, directories []string, first, last int64) (_ *recordSources, err error) {
	opened := &recordSources{}
	defer func() {
		if err != nil {
			opened.closeSources()
		}
	}()
	var names []string
	if f.configPath != "" {
		if f.clusterConfig, err = config.LoadEdited(f.configPath); err != nil {
			return nil, err
		}
		opened.epochs = record.Epochs{{Config: f.clusterConfig}}
		names, _ = f.clusterConfig.ListNames()
	} else if len(f.ids) > 0 || len(f.addresses)+len(directories) == 0 {
		return nil, errors.New("expected --config, --address or data directories; --ids needs --config")
	}
	for _, path := range directories {
		directory, err := record.OpenDirectory(path, names)
		if err != nil {
			return nil, err
		}
		opened.sources = append(opened.sources, &recordSource{HistorySource: directory, auditSource: directory, label: path, directory: directory})
		if f.clusterConfig != nil && directory.ClusterID != f.clusterConfig.ClusterID {
			return nil, fmt.Errorf("data directory %s belongs to cluster %q, expected %q", path, directory.ClusterID, f.clusterConfig.ClusterID)
		}
	}
	for _, address := range f.addresses {
		f.address = address
		if err := opened.addController(f.clientFlags, address); err != nil {
			return nil, err
		}
	}
	return opened, f.resolveMembers(ctx, opened, first, last)
}

// resolveMembers replaces the cluster file with the epochs that the sources hold, and adds the controllers that were members from first to last.
func (f *recordSourceFlags) resolveMembers(ctx context.Context, opened *recordSources, first, last int64) error {
	seeds := &recordSources{sources: slices.Clone(opened.sources), epochs: opened.epochs}
	// An ID of a later epoch is not in the file. Any other error recurs below.
	_ = f.addConfigured(seeds, nil, first, last)
	epochs, err := seeds.readEpochs(ctx, first, last)
	if err != nil {
		return fmt.Errorf("read the configurations: %w", err)
	}
	switch file := f.clusterConfig; {
	case file == nil:
		opened.epochs = epochs
	case len(epochs) > 0 && epochs[0].ClusterID == file.ClusterID:
		newest := *epochs[len(epochs)-1].Config
		newest.API = file.API
		opened.epochs, f.clusterConfig = epochs, &newest
	}
	return f.addConfigured(opened, f.ids, first, last)
}

// addConfigured adds the controllers ids, or else all members, of the cluster file, unless their directories are among the sources.
func (f *recordSourceFlags) addConfigured(opened *recordSources, ids []int, first, last int64) error {
	opened.configuredIDs = slices.Compact(slices.Sorted(slices.Values(ids)))
	if f.clusterConfig != nil && len(ids) == 0 {
		for id := range f.clusterConfig.Controllers {
			if opened.epochs.CountMemberSlots(id, first, last) > 0 {
				opened.configuredIDs = append(opened.configuredIDs, id)
			}
		}
	}
	for _, f.id = range opened.configuredIDs {
		if slices.ContainsFunc(opened.sources, func(source *recordSource) bool {
			return source.directory != nil && int(source.directory.ControllerID) == f.id
		}) {
			continue
		}
		if err := opened.addController(f.clientFlags, fmt.Sprint("controller ", f.id)); err != nil {
			return err
		}
	}
	return nil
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
	event := record.NewEvent(s.epochs, first, last)
	for _, id := range s.configuredIDs {
		event.AddSite(s.epochs.GetSite(id, last))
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
