// Package hostcheck turns readings of the host into problems that name their cause and remedy. It does no I/O.
package hostcheck

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"syscall"
	"time"

	"github.com/mistral-grid/gridpact/internal/node/hostio"
	"github.com/mistral-grid/gridpact/internal/node/sources"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// holdTime is how long a problem stays after its last occurrence, so that it neither flaps nor escapes a scrape.
	holdTime = time.Minute
	// otherNeighborCount is the allowance for the neighbors that are not peers.
	otherNeighborCount = 32
	maxNamedDuplicates = 3
)

// Reading is the host's state at one instant.
type Reading struct {
	Now                 model.Instant
	Drops               hostio.Drops
	Duplicates          []sources.Duplicate
	IsLeapSecondPending bool
	Neighbors           hostio.NeighborTable
	IsIPv6              bool
}

type heldProblem struct {
	reason string
	until  time.Duration
}

// Checker compares consecutive readings. The zero value is ready. It is not safe for concurrent use.
type Checker struct {
	previous Reading
	// intervalRates holds the wall clock's rate in the last intervals, in ppm, oldest first.
	intervalRates [3]float64
	held          map[model.HostProblemKind]heldProblem
}

// ListProblems takes the next reading, which should be about 2 s after the last, and returns the current problems.
func (c *Checker) ListProblems(reading Reading) (problems []model.HostProblem) {
	now, previous := reading.Now, c.previous
	c.previous = reading
	if c.held == nil {
		c.held = map[model.HostProblemKind]heldProblem{}
	} else if elapsed := now.Monotonic - previous.Now.Monotonic; elapsed > 0 {
		c.intervalRates = [3]float64{c.intervalRates[1], c.intervalRates[2], 1e6 * float64(now.Wall-previous.Now.Wall-elapsed) / float64(elapsed)}
	}
	for kind, reason := range map[model.HostProblemKind]string{
		model.HostProblemSendFailure:  explainSendFailures(reading.Drops, previous.Drops),
		model.HostProblemReceiveDrops: explainReceiveDrops(reading.Drops, previous.Drops),
		model.HostProblemClockRate:    explainClockRate(c.GetClockRatePPM()),
	} {
		if reason != "" {
			c.held[kind] = heldProblem{reason, now.Monotonic + holdTime}
		}
	}
	c.held[model.HostProblemDuplicateID] = heldProblem{explainDuplicates(reading.Duplicates), model.Never}
	c.held[model.HostProblemLeapSecond] = heldProblem{explainLeapSecond(reading.IsLeapSecondPending), model.Never}
	c.held[model.HostProblemNeighborLimits] = heldProblem{explainNeighborLimits(reading.Neighbors, reading.IsIPv6), model.Never}
	for _, kind := range model.ListHostProblemKinds() {
		if problem := c.held[kind]; problem.reason != "" && now.Monotonic < problem.until {
			problems = append(problems, model.HostProblem{Kind: kind, Reason: problem.reason})
		}
	}
	return problems
}

// GetClockRatePPM returns the median rate of the last three intervals, which a single step does not move.
func (c *Checker) GetClockRatePPM() float64 {
	a, b, last := c.intervalRates[0], c.intervalRates[1], c.intervalRates[2]
	return max(min(a, b), min(max(a, b), last))
}

func explainSendFailures(drops, previous hostio.Drops) string {
	if drops.UnsentCount == previous.UnsentCount {
		return ""
	}
	cause := "check the routes, the firewall and the MTU"
	switch err := drops.LastSendError; {
	case errors.Is(err, syscall.ENOBUFS):
		cause = "the interface's queue or the neighbor table is full: check tc -s qdisc and dmesg"
	case errors.Is(err, syscall.EAGAIN):
		cause = "the socket's send buffer is full: the interface is too slow, or datagrams wait for peers that do not answer ARP; install deploy/sysctl.conf"
	case errors.Is(err, syscall.EPERM):
		cause = "this host's firewall drops them"
	}
	return fmt.Sprintf("the kernel did not send %d datagrams, the last to %s (%v); %s", drops.UnsentCount, drops.LastUnsentAddress, drops.LastSendError, cause)
}

func explainReceiveDrops(drops, previous hostio.Drops) string {
	if drops.UnreadCount == previous.UnreadCount {
		return ""
	}
	return fmt.Sprintf("the kernel dropped %d received datagrams; the process was paused or had no CPU time, or its port is flooded", drops.UnreadCount)
}

func explainClockRate(ratePPM float64) string {
	if math.Abs(ratePPM) <= model.MaxClockRatePPM {
		return ""
	}
	return fmt.Sprintf("the wall clock runs at %+.0f ppm against the oscillator, and the clock check assumes at most %d ppm; "+
		"the time service slews or smears too fast (see deploy/chrony.conf), or the oscillator is out of range", ratePPM, model.MaxClockRatePPM)
}

func explainLeapSecond(isPending bool) string {
	if !isPending {
		return ""
	}
	return "the kernel will step the clock by a leap second at 00:00 UTC, which fences the controller; smear it on the time servers (see deploy/chrony.conf)"
}

func explainDuplicates(duplicates []sources.Duplicate) string {
	if len(duplicates) == 0 {
		return ""
	}
	var named []string
	for _, duplicate := range duplicates[:min(len(duplicates), maxNamedDuplicates)] {
		named = append(named, fmt.Sprintf("id %d sends from both %s and %s", duplicate.ID, duplicate.Primary, duplicate.Secondary))
	}
	if omittedCount := len(duplicates) - len(named); omittedCount > 0 {
		named = append(named, fmt.Sprintf("%d more ids have two sources", omittedCount))
	}
	return strings.Join(named, "; ") + "; stop the second process"
}

func explainNeighborLimits(table hostio.NeighborTable, isIPv6 bool) string {
	requiredCount := table.OnLinkCount + otherNeighborCount
	if table.OnLinkCount == 0 || requiredCount <= min(table.RetainedCount, table.MaxCount) {
		return ""
	}
	prefix, effect := "net.ipv4.neigh.default", "evicts entries and resolves them again by broadcast"
	if isIPv6 {
		prefix = "net.ipv6.neigh.default"
	}
	if requiredCount > table.MaxCount {
		effect = "can drop datagrams"
	}
	return fmt.Sprintf("%d peers are on this host's subnet, but %s has gc_thresh1=%d and gc_thresh3=%d, so the kernel %s; "+
		"set gc_thresh1, gc_thresh2 and gc_thresh3 to at least %d (see deploy/sysctl.conf), and reload",
		table.OnLinkCount, prefix, table.RetainedCount, table.MaxCount, effect, requiredCount)
}
