package main

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	tunnelName = "audit0"
	// maxQueueDelay is the length of an emulated link's queue. Datagrams beyond it are dropped.
	maxQueueDelay = 500 * time.Millisecond
)

// idRange is a range of controllers, with both ends included.
type idRange struct{ first, last int }

func (r idRange) contains(controller int) bool { return r.first <= controller && controller <= r.last }

func (r idRange) listControllers() (controllers []int) {
	for controller := r.first; controller <= r.last; controller++ {
		controllers = append(controllers, controller)
	}
	return controllers
}

// impairment applies to the datagrams between the controllers of group and all others.
type impairment struct {
	group             idRange
	inbound, outbound bool
	// isClusterWide selects the datagrams within group too, which must then have all controllers.
	isClusterWide bool
	lossFraction  float64
	delay, jitter time.Duration
	// rateKilobits limits each direction of each controller in group. 0 is unlimited.
	rateKilobits int
	// matches selects datagrams by their UDP payload. nil selects all.
	matches func(payload []byte) bool

	// The network's mutex guards the fields below.
	matchCount int
	busyUntil  map[linkDirection]Instant
}

type linkDirection struct {
	controller int
	isInbound  bool
}

// getDelay returns the time for which to hold a datagram, or never to drop it.
func (i *impairment) getDelay(sender, receiver int, packet, payload []byte, now Instant, random *rand.Rand) time.Duration {
	link := linkDirection{sender, i.group.contains(receiver)}
	if link.isInbound {
		link.controller = receiver
	}
	isSelected := link.isInbound && i.inbound || !link.isInbound && i.outbound
	if i.group.contains(sender) == link.isInbound && !i.isClusterWide || !isSelected || i.matches != nil && !i.matches(payload) {
		return 0
	}
	i.matchCount++
	queueDelay := max(0, i.busyUntil[link]-now)
	if random.Float64() < i.lossFraction || queueDelay > maxQueueDelay {
		return never
	}
	if i.rateKilobits > 0 {
		queueDelay += time.Duration(8*len(packet)) * time.Millisecond / time.Duration(i.rateKilobits)
		i.busyUntil[link] = now + queueDelay
	}
	return queueDelay + i.delay + time.Duration(random.Int64N(int64(i.jitter)+1))
}

// network impairs datagrams outside the controllers. Routing rules of the audit's network namespace send the datagrams
// of an impaired group to a TUN device, and all others directly over loopback.
type network struct {
	tunnel                    *os.File
	basePort, controllerCount int

	mutex       sync.Mutex
	impairments []*impairment
}

func runIPCommands(commands ...string) error {
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("ip -batch: %w: %s", err, output)
	}
	return nil
}

// openNetwork changes the routing rules, so the caller must be in a network namespace of its own.
func openNetwork(basePort, controllerCount int) (*network, error) {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request, _ := unix.NewIfreq(tunnelName) // The name is short enough.
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return nil, fmt.Errorf("create %s: %w", tunnelName, err)
	}
	for setting, value := range map[string]string{
		tunnelName + "/route_localnet": "1", tunnelName + "/accept_local": "1", tunnelName + "/rp_filter": "0", "all/rp_filter": "0",
	} {
		if err := os.WriteFile("/proc/sys/net/ipv4/conf/"+setting, []byte(value), 0); err != nil {
			return nil, err
		}
	}
	err = runIPCommands("link set lo up", "link set "+tunnelName+" txqueuelen 20000 up", "route add default dev "+tunnelName+" table 7",
		"rule add pref 100 lookup local", "rule del pref 0")
	return &network{tunnel: os.NewFile(uintptr(descriptor), tunnelName), basePort: basePort, controllerCount: controllerCount}, err
}

// changeRules applies action, add or del, to the rules that divert the datagrams of changed.
func (n *network) changeRules(action string, changed *impairment) error {
	var commands []string
	peers := []idRange{{0, changed.group.first - 1}, {changed.group.last + 1, n.controllerCount - 1}}
	if changed.isClusterWide {
		peers = []idRange{changed.group}
	}
	for _, others := range peers {
		for _, ends := range slices.Compact([][2]idRange{{changed.group, others}, {others, changed.group}}) {
			if others.first <= others.last {
				commands = append(commands, fmt.Sprintf("rule %s pref 10 iif lo ipproto udp sport %d-%d dport %d-%d lookup 7", action,
					n.basePort+ends[0].first, n.basePort+ends[0].last, n.basePort+ends[1].first, n.basePort+ends[1].last))
			}
		}
	}
	return runIPCommands(commands...)
}

func (n *network) addImpairment(added *impairment) error {
	added.busyUntil = map[linkDirection]Instant{}
	n.mutex.Lock()
	n.impairments = append(n.impairments, added)
	n.mutex.Unlock()
	return n.changeRules("add", added)
}

// removeImpairment fails if removed matched no datagram, because its step then tested nothing.
func (n *network) removeImpairment(removed *impairment) error {
	n.mutex.Lock()
	n.impairments = slices.DeleteFunc(n.impairments, func(other *impairment) bool { return other == removed })
	n.mutex.Unlock()
	if err := n.changeRules("del", removed); err != nil || removed.matchCount > 0 {
		return err
	}
	return fmt.Errorf("the impairment of controllers %d to %d matched no datagram", removed.group.first, removed.group.last)
}

// forwardPackets returns when the tunnel is closed.
func (n *network) forwardPackets(random *rand.Rand) {
	const ipv4WithoutOptions, portOffset, payloadOffset = 0x45, 20, 28
	for buffer := make([]byte, 1<<16); ; {
		length, err := n.tunnel.Read(buffer)
		if err != nil {
			return
		}
		if length <= payloadOffset || buffer[0] != ipv4WithoutOptions {
			continue // The kernel's IPv6 router solicitations.
		}
		packet, delay := slices.Clone(buffer[:length]), time.Duration(0)
		sender := int(binary.BigEndian.Uint16(packet[portOffset:])) - n.basePort
		receiver := int(binary.BigEndian.Uint16(packet[portOffset+2:])) - n.basePort
		n.mutex.Lock()
		for _, active := range n.impairments {
			delay = max(delay, active.getDelay(sender, receiver, packet, packet[payloadOffset:], getNow(), random))
		}
		n.mutex.Unlock()
		if delay != never {
			time.AfterFunc(delay, func() { _, _ = n.tunnel.Write(packet) }) // A write fails only after the run has closed the tunnel.
		}
	}
}
