package node

import (
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/node/hostcheck"
	"github.com/mistral-grid/gridpact/internal/node/hostio"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const hostCheckInterval = 2 * time.Second

// hostState is what the node knows about its host. Node.mutex guards it.
type hostState struct {
	checker  hostcheck.Checker
	problems []model.HostProblem
	// nextCheck is a monotonic time.
	nextCheck time.Duration
	// neighbors and isLeapSecondPending are read outside the event loop.
	neighbors           hostio.NeighborTable
	isLeapSecondPending bool
	duplicateIDCount    uint64
	// fileLoss is the last loss of a file, and fileLossEnd the monotonic time until which it is reported.
	fileLoss    error
	fileLossEnd time.Duration
}

func (n *Node) isIPv6() bool { return getAddress(n.epochs.current, n.options.ID).Addr().Is6() }

// checkHost runs on a wake-up that the event loop has anyway. It logs each problem when it begins and ends.
func (n *Node) checkHost(now model.Instant) {
	host := &n.host
	if now.Monotonic < host.nextCheck {
		return
	}
	host.nextCheck = now.Monotonic + hostCheckInterval
	drops := n.options.Host.Transport.GetDrops()
	n.updateUsage(now)
	previous := host.problems
	host.problems = host.checker.ListProblems(hostcheck.Reading{
		Now: now, Drops: drops, Duplicates: n.sources.ListDuplicates(now.Monotonic),
		IsLeapSecondPending: host.isLeapSecondPending, Neighbors: host.neighbors, IsIPv6: n.isIPv6(),
	})
	// A controller that has not been live can still fetch the later epoch of its cluster file.
	if n.epochs.fileProblem != "" && (n.siteKeys.isLive || n.options.Config.Epoch <= n.epochs.current.Record.Epoch) {
		host.problems = append(host.problems, model.HostProblem{Kind: model.HostProblemClusterFile, Reason: n.epochs.fileProblem})
	}
	if n.diskMonitor.isOutOfSpace.Load() {
		reason := "the disk of " + n.options.DataDirectory + " is full, and the history waits in memory. Free some space, or the controller will stop voting"
		host.problems = append(host.problems, model.HostProblem{Kind: model.HostProblemDiskFull, Reason: reason})
	} else if n.store.LacksReserve() {
		reason := "the copy-on-write disk of " + n.options.DataDirectory + " is nearly full, and has no reserve file. Free some space, or the controller will stop voting"
		host.problems = append(host.problems, model.HostProblem{Kind: model.HostProblemDiskFull, Reason: reason})
	}
	n.updateSiteKeys(now)
	if reason := n.describeSiteKeyProblem(); reason != "" {
		host.problems = append(host.problems, model.HostProblem{Kind: model.HostProblemSiteKey, Reason: reason})
	}
	if err := n.siteKeys.reloadError; err != nil {
		reason := "a key file is unusable. The loaded keys stay in use; correct the file before the next start: " + err.Error()
		host.problems = append(host.problems, model.HostProblem{Kind: model.HostProblemKeyReload, Reason: reason})
	}
	host.problems = n.appendInhibitProblem(n.appendFileLoss(host.problems, now))
	if n.updateSockets(now); n.addresses.listenError != nil {
		reason := n.addresses.listenError.Error() + ". Give the host that address, or correct it with `gridpact config apply` at another controller"
		host.problems = append(host.problems, model.HostProblem{Kind: model.HostProblemListenAddress, Reason: reason})
	}
	for _, problem := range listMissingProblems(host.problems, previous) {
		log := (*slog.Logger).Warn
		if problem.Kind == model.HostProblemDuplicateID {
			log = (*slog.Logger).Error
		}
		log(n.logger, "host problem", "kind", problem.Kind, "reason", problem.Reason)
	}
	for _, problem := range listMissingProblems(previous, host.problems) {
		n.logger.Info("host problem ended", "kind", problem.Kind)
	}
}

// listMissingProblems returns the problems whose kind is not among others.
func listMissingProblems(problems, others []model.HostProblem) []model.HostProblem {
	return slices.DeleteFunc(slices.Clone(problems), func(problem model.HostProblem) bool {
		return slices.ContainsFunc(others, func(other model.HostProblem) bool { return other.Kind == problem.Kind })
	})
}

// readNeighborTable must be called without the mutex.
func (n *Node) readNeighborTable() {
	configuration := n.GetConfiguration()
	peers := make([]netip.Addr, 0, configuration.Cluster.GetSize())
	for _, id := range configuration.Cluster.ListMembers() {
		peers = append(peers, getAddress(configuration, id).Addr())
	}
	table, err := n.options.Host.Kernel.ReadNeighborTable(peers)
	if err != nil {
		n.logger.Warn("cannot check the kernel's neighbor limits", "error", err)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.host.neighbors = table
}

// readLeapSecond must be called without the mutex.
func (n *Node) readLeapSecond() {
	isPending, err := n.options.Host.Kernel.IsLeapSecondPending()
	if err != nil {
		n.log.leapSecondError.Do(func() { n.logger.Warn("cannot check for leap seconds", "error", err) })
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.host.isLeapSecondPending = isPending
}

// addHostStatus completes the engine's status, and takes the datagrams that the kernel did not send out of its counters.
func (n *Node) addHostStatus(now model.Instant, status *model.Status) {
	drops := n.options.Host.Transport.GetDrops()
	n.updateUsage(now)
	status.Host = model.HostStatus{
		Problems: n.host.problems, UnsentDatagrams: drops.UnsentCount, UnreadDatagrams: drops.UnreadCount,
		DuplicateIDDatagrams: n.host.duplicateIDCount, ClockRatePPM: n.host.checker.GetClockRatePPM(), Usage: n.getUsage(now),
	}
}
