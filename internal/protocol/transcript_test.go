package protocol_test

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

var shouldUpdate = flag.Bool("update", false, "rewrite the files in testdata")

const (
	transcriptPath = "testdata/fault_free_slot.txt"
	// transcriptSlot is past the link tests that follow a start.
	transcriptSlot     = 40
	transcriptScenario = `controllers: 5
max_faults: 1
slots: 44
link: {jitter_ms: 0, loss_percent: 0}
proposals: {pattern: all, max_kw: 999}
simulator: {clock_offset_ms: 0, fsync_ms: 0}`
	transcriptHeader = `# One fault-free slot s on 5 controllers, without jitter. Fields with a zero value are omitted.
# Rewrite with: go test ./internal/protocol -run Transcript -update
# ms after the start of s, sender -> receiver, payload bytes, message
`
)

var (
	zeroFieldPattern = regexp.MustCompile(`\w+:(0|false|\[\]|\{\})( |(\}))`)
	levelsPattern    = regexp.MustCompile(`Levels:\[(\d \d \d)[ \d]*\]`)
	slotPattern      = regexp.MustCompile(`\b\d{10}\b`)
)

// abbreviateMessage drops zero fields, and writes slot numbers relative to slot.
func abbreviateMessage(description string, slot model.Slot) string {
	for zeroFieldPattern.MatchString(description) {
		description = zeroFieldPattern.ReplaceAllString(description, "$3")
	}
	description = strings.NewReplacer("&", " ", " }", "}", " Present:true", "", "Proposal:{Kilowatts:", "{kW:").Replace(description)
	return slotPattern.ReplaceAllStringFunc(levelsPattern.ReplaceAllString(description, "Levels:[$1 ...]"), func(number string) string {
		absolute, _ := strconv.ParseInt(number, 10, 64) // The pattern matches only digits.
		return strings.TrimSuffix(fmt.Sprintf("s%+d", model.Slot(absolute)-slot), "+0")
	})
}

func TestTranscriptOfAFaultFreeSlot(t *testing.T) {
	source, err := scenario.Parse([]byte(transcriptScenario), "transcript")
	if err != nil {
		t.Fatal(err)
	}
	var lines []string
	var slot model.Slot
	var reported model.Counts
	byteCount := 0
	_, err = sim.Run(t.Context(), source, sim.Options{
		OnDatagram: func(datagram sim.TracedDatagram) {
			if at := datagram.SentAt; !at.IsWarmUp && at.SlotIndex == transcriptSlot {
				slot, byteCount = at.Slot, byteCount+len(datagram.Payload)+model.HeaderOverheadBytes
				message := abbreviateMessage(wire.Describe(datagram.Payload, slot.GetStart()), slot)
				lines = append(lines, fmt.Sprintf("%6.2f  %d -> %d  %2d B  %s\n", at.Offset.Seconds()*1000, datagram.From, datagram.To, len(datagram.Payload), message))
			}
		},
		OnEvent: func(traced sim.TracedEvent) {
			if traced.Event.Kind == model.EventCounts && traced.Event.Slot == slot {
				reported = traced.Event.Counts
			}
		},
	})
	if err != nil || !reported.Complete || int(reported.Datagrams) != len(lines) || int(reported.Bytes) != byteCount {
		t.Fatalf("error=%v counts=%+v, expected %d datagrams and %d bytes", err, reported, len(lines), byteCount)
	}
	slices.Sort(lines)
	actual := fmt.Sprintf("%s%s# Counts of s, gathered in band in s+1: %+v\n", transcriptHeader, strings.Join(lines, ""), reported)
	if *shouldUpdate {
		if err := os.WriteFile(transcriptPath, []byte(actual), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if expected, err := os.ReadFile(transcriptPath); err != nil || string(expected) != actual {
		t.Errorf("error=%v, transcript:\n%s\nexpected %s", err, actual, transcriptPath)
	}
}
