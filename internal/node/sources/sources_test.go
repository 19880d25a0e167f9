package sources

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

// getAddress maps a letter of a trace to an address. A is the configured one.
func getAddress(letter rune) netip.AddrPort {
	return netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(letter))
}

// replayTrace sends one datagram of controller 1 per interval, except at a dot. Sparse ones are clock checks.
// It returns the trace with each blocked datagram in lower case.
func replayTrace(tracker *Tracker, trace string, interval time.Duration) (result string, end time.Duration) {
	now := time.Hour
	for _, letter := range trace {
		now += interval
		if letter != '.' && tracker.BlockDatagram(now, getAddress(letter)) {
			letter += 'a' - 'A'
		} else if letter != '.' {
			tracker.ObserveDatagram(now, 1, getAddress('A'), Datagram{getAddress(letter), now, interval > 10*time.Second})
		}
		result += string(letter)
	}
	return result, now
}

func TestOnlyAlternatingSourcesAreDuplicates(t *testing.T) {
	const slot = 250 * time.Millisecond
	for name, test := range map[string]struct {
		interval time.Duration
		// expectedSources is the primary and the secondary source of the duplicate, if there is one.
		expectedTrace, expectedSources string
	}{
		"configured address":          {slot, "AAAAAAAA", ""},
		"NAT":                         {slot, "BBBBBBBB", ""},
		"changing NAT mappings":       {slot, "BBCCDDEEFFGG", ""},
		"failover and return":         {slot, "AABBBBBBAAAAAAAABBBBAA", ""},
		"reordering in a failover":    {time.Millisecond, "AABABABABA", ""},
		"uplink changes every 3 s":    {slot, strings.Repeat("AAAAAAAAAAAABBBBBBBBBBBB", 8), ""},
		"duplicate":                   {slot, "ABABABAbAbA", "AB"},
		"duplicate that came first":   {slot, "BBBBABABAbA", "AB"},
		"duplicate behind NAT":        {slot, "BBCBCBCBcB", "BC"},
		"restarted duplicate":         {slot, "ABABACACACAcA", "AC"},
		"primary stops":               {slot, "ABABABAbAbbbBBB", "AB"},
		"only clock checks":           {20 * time.Second, "ABABABA", "AB"},
		"evidence expires":            {20 * time.Second, "ABABABAAAAAAA", ""},
		"returns minutes apart":       {time.Minute, "AB.AB.AB.AB.A", ""},
		"silent source is read again": {slot, "ABABABAbAAAAAAAAb" + strings.Repeat("A", 40) + "B", "AB"},
	} {
		t.Run(name, func(t *testing.T) {
			var tracker Tracker
			actual, end := replayTrace(&tracker, strings.ToUpper(test.expectedTrace), test.interval)
			testutil.RequireEqual(t, "trace", actual, test.expectedTrace)
			var expected []Duplicate
			if letters := []rune(test.expectedSources); len(letters) > 0 {
				expected = []Duplicate{{1, getAddress(letters[0]), getAddress(letters[1])}}
			}
			testutil.RequireEqual(t, "duplicates", tracker.ListDuplicates(end), expected)
		})
	}
}

func TestAddressThatPassesToAnotherControllerIsNotBlocked(t *testing.T) {
	var tracker Tracker
	_, now := replayTrace(&tracker, "BABABAAAAAAAAAAAAAAA", time.Second)
	tracker.ObserveDatagram(now, 2, getAddress('Z'), Datagram{Source: getAddress('B'), SentAt: now})
	tracker.ObserveDatagram(now, 1, getAddress('A'), Datagram{Source: getAddress('A'), SentAt: now})
	testutil.RequireEqual(t, "blocked", tracker.BlockDatagram(now, getAddress('B')), false)
}

func TestReorderingInRepeatedFailoversIsNoDuplicate(t *testing.T) {
	var tracker Tracker
	now := time.Hour
	observe := func(letter rune, delay time.Duration) {
		now += 100 * time.Millisecond
		tracker.ObserveDatagram(now, 1, getAddress('A'), Datagram{Source: getAddress(letter), SentAt: now - delay})
	}
	for range 8 {
		for _, letter := range strings.Repeat("A", 30) + strings.Repeat("B", 30) + "A" {
			observe(letter, 0)
		}
		observe('B', 150*time.Millisecond)
	}
	testutil.RequireEqual(t, "duplicates", len(tracker.ListDuplicates(now)), 0)
}
