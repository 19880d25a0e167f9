// Package launcher runs controllers as real processes: a scenario with faults
// (Run), or an interactive cluster with a dashboard (RunDemo).
package launcher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/labcontrol"
	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const requestTimeout = 5 * time.Second

// InputError marks an error in the options, as opposed to a failure of the run.
type InputError struct{ error }

func (e InputError) Unwrap() error { return e.error }

type clusterOptions struct {
	// cluster is the initial one. zones holds the real zone of each controller, also of those that changes add.
	cluster model.Cluster
	changes []scenario.PlannedChange
	zones   []int
	// profiles holds the real links at the start. It is nil to disable link emulation.
	profiles          []linkmodel.Profile
	holdsUntilLowered bool
	seed              int64
	// clusterID, which ties the data directories to the cluster, is random if empty.
	clusterID string
	Placement
	// preferredBasePort is tried first if Placement.BasePort is 0.
	preferredBasePort int
	// log receives the controllers' output, a line at a time. It can be nil.
	log io.Writer
}

// localCluster is the controllers of this host. Its methods are safe for concurrent use.
type localCluster struct {
	clusterOptions
	// files holds the initial cluster file, and then that of each change. fileIndexesByEpoch maps an int64 to an int.
	files              []*config.Config
	fileIndexesByEpoch sync.Map
	// clustersByDigest and sites are empty without changes.
	clustersByDigest map[uint32]*model.Cluster
	sites            *labcontrol.Sites

	workspace *workspace
	ports     io.Closer
	spawner   *spawner
	network   *labcontrol.Network
	// controllers is ascending, and has consecutive IDs.
	controllers []*controller
	// fail cancels the context that openCluster returned.
	fail context.CancelCauseFunc
	// handleExit, if set, is called when a process ends that the launcher did
	// not signal. It returns false if the exit is a failure.
	handleExit func(*controller, *process) bool

	// exitedDatagrams and exitedCPUNanoseconds are totals of the processes that have ended.
	exitedDatagrams      atomic.Uint64
	exitedCPUNanoseconds atomic.Int64
	// background counts the controllers' task goroutines and the disk copies.
	background sync.WaitGroup
}

// openCluster acquires ports and directories but starts no process. The returned
// context ends with the first failure as its cause. The caller must call close.
func openCluster(ctx context.Context, options clusterOptions) (context.Context, *localCluster, error) {
	ranges, err := options.splitControllers(len(options.zones))
	if err == nil {
		err = options.validateTrunkPlacement(ranges)
	}
	if err != nil {
		return nil, nil, InputError{err}
	}
	local := ranges[options.HostIndex]
	if err := raiseFileLimit(local.count); err != nil {
		return nil, nil, err
	}
	cluster := &localCluster{clusterOptions: options, clustersByDigest: map[uint32]*model.Cluster{}}
	if cluster.BasePort, cluster.ports, err = acquirePorts(&options, local); err != nil {
		return nil, nil, err
	}
	if err := cluster.buildFiles(ranges); err != nil {
		return nil, nil, errors.Join(InputError{err}, cluster.ports.Close())
	}
	if cluster.workspace, err = openWorkspace(cluster.files, &options.Placement); err != nil {
		return nil, nil, errors.Join(err, cluster.ports.Close())
	}
	if cluster.network, err = options.openNetwork(); err != nil {
		return nil, nil, errors.Join(err, cluster.workspace.close(), cluster.ports.Close())
	}
	cluster.spawner = newSpawner()
	ctx, cluster.fail = context.WithCancelCause(ctx)
	for index := range local.count {
		id := model.NodeID(local.first + index)
		api, err := client.New(cluster.workspace.findFile(id).loaded.GetAPIAddress(id).String(), client.Options{Timeout: requestTimeout})
		if err != nil {
			return nil, nil, errors.Join(err, cluster.close())
		}
		cluster.controllers = append(cluster.controllers, newController(cluster, id, api))
	}
	return ctx, cluster, nil
}

func (c *localCluster) buildFiles(ranges []idRange) error {
	initial, err := c.buildConfig(c.cluster, ranges)
	if err != nil {
		return err
	}
	initial.ClusterID, c.files = cmp.Or(c.clusterID, initial.ClusterID), []*config.Config{initial}
	c.fileIndexesByEpoch.Store(int64(1), 0)
	for _, change := range c.changes {
		edited, err := c.buildConfig(change.Cluster, ranges)
		if err != nil {
			return err
		}
		edited.ClusterID, edited.InitialControllerCount, c.files = initial.ClusterID, c.cluster.GetSize(), append(c.files, edited)
		c.clustersByDigest[history.ComputeClusterDigest(&edited.Cluster)] = &edited.Cluster
		if change.Cluster.GetSize() == len(c.zones) {
			c.sites = labcontrol.NewSites(edited.Controllers, c.zones)
		}
	}
	return nil
}

// findController returns nil for a controller of another host.
func (c *localCluster) findController(id model.NodeID) *controller {
	if index := int(id) - int(c.controllers[0].id); index >= 0 && index < len(c.controllers) {
		return c.controllers[index]
	}
	return nil
}

// startProcesses starts the initial members, and returns at once. The fault schedule starts the others.
func (c *localCluster) startProcesses() {
	for _, member := range c.controllers {
		if c.cluster.IsMember(member.id) {
			member.enqueueTask(member.startProcess)
		}
	}
}

// stopProcesses returns when every process has ended. No process starts after it.
func (c *localCluster) stopProcesses() {
	for _, member := range c.controllers {
		member.requestStop()
	}
	c.background.Wait()
}

// close stops the processes, removes temporary data and releases the ports.
func (c *localCluster) close() error {
	c.fail(nil)
	c.stopProcesses()
	c.spawner.close()
	return errors.Join(c.network.Close(), c.workspace.close(), c.ports.Close())
}

func (c *localCluster) listIDs() (ids []model.NodeID) {
	for _, member := range c.controllers {
		ids = append(ids, member.id)
	}
	return ids
}

func (c *localCluster) describePorts() string {
	first, last := c.controllers[0].id, c.controllers[len(c.controllers)-1].id
	return fmt.Sprintf("controllers %d to %d on ports %d to %d", first, last, c.BasePort+int(first), c.BasePort+int(last))
}
