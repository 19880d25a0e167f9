package launcher

import (
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
)

func TestSplitControllers(t *testing.T) {
	for _, test := range []struct {
		hostSizes []int
		expected  []idRange
	}{
		{nil, []idRange{{0, 33}, {33, 33}, {66, 34}}},
		{[]int{30}, []idRange{{0, 30}, {30, 35}, {65, 35}}},
		{[]int{98, 1, 1}, []idRange{{0, 98}, {98, 1}, {99, 1}}},
		{[]int{99}, nil},
		{[]int{-1}, nil},
		{[]int{30, 30, 30}, nil},
		{[]int{30, 30, 40, 1}, nil},
	} {
		placement := Placement{Hosts: make([]netip.Addr, 3), HostSizes: test.hostSizes}
		if actual, err := placement.splitControllers(100); !slices.Equal(actual, test.expected) || (err != nil) != (test.expected == nil) {
			t.Errorf("hostSizes=%v: ranges=%v, error=%v, expected %v", test.hostSizes, actual, err, test.expected)
		}
	}
}

func TestAcquirePortsAvoidsReservedAndBoundPorts(t *testing.T) {
	const portCount = 70
	acquire := func(preferredPort int) (int, func() error) {
		port, reservation, err := acquirePorts(&clusterOptions{preferredBasePort: preferredPort}, idRange{0, portCount})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { reservation.Close() })
		return port, reservation.Close
	}
	first, release := acquire(0)
	if second, _ := acquire(first); max(first, second)-min(first, second) < portCount {
		t.Errorf("base ports=%d and %d overlap", first, second)
	}
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: config.LoopbackHost.AsSlice(), Port: first + portCount - 1})
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	if err := release(); err != nil {
		t.Fatal(err)
	}
	if third, _ := acquire(first); third == first {
		t.Errorf("base port=%d, although the range has a bound port", third)
	}
}

func TestApplyMachineLimits(t *testing.T) {
	for _, test := range []struct {
		cores, memory       float64
		expectedCount       int
		expectedDescription string
	}{{2048, 1000, 1000, ""}, {128, 500, 120, "cores"}, {128, 17.5, 17, "memory"}, {128, -4, 3, "memory"}} {
		count, description := applyMachineLimits([]machineLimit{{"cores", test.cores}, {"memory", test.memory}})
		if count != test.expectedCount || description != test.expectedDescription {
			t.Errorf("%+v: count=%d, description=%q", test, count, description)
		}
	}
}

func TestProposalWindowStartsEarlyOnlyOnFewCores(t *testing.T) {
	for coreCount, expected := range map[int]time.Duration{32: proposalWindowStart, 4: 80 * time.Millisecond, 1: proposalBatchInterval} {
		if actual := getProposalWindowStart(1000, coreCount); actual != expected {
			t.Errorf("coreCount=%d: start=%v, expected %v", coreCount, actual, expected)
		}
	}
}

func TestReplaceDisk(t *testing.T) {
	for disk, expected := range map[scenario.Disk]string{scenario.DiskKeep: "new", scenario.DiskOld: "old", scenario.DiskEmpty: ""} {
		member := &controller{cluster: &localCluster{workspace: &workspace{directory: t.TempDir()}}}
		path := filepath.Join(member.cluster.workspace.getDataDirectory(0), "votes")
		for _, err := range []error{
			os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("old"), 0o600), member.copyDisk(),
			// The second copy is skipped, because the controller is down.
			os.WriteFile(path, []byte("new"), 0o600), member.copyDisk(), member.replaceDisk(disk),
		} {
			if err != nil {
				t.Fatal(err)
			}
		}
		if actual, _ := os.ReadFile(path); string(actual) != expected {
			t.Errorf("disk=%s: content=%q, expected %q", disk, actual, expected)
		}
	}
}
