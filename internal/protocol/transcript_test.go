package protocol_test

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// transcriptSlot is past the link tests and clock reads that follow a start.
const transcriptSlot = 38

var (
	zeroFieldPattern = regexp.MustCompile(`\w+:(0|0s|false|<nil>|\[[{} ]*\]|\{\}|)( |(\}))`)
	levelsPattern    = regexp.MustCompile(`Levels:\[(\d \d \d)[ \d]*\]`)
	slotPattern      = regexp.MustCompile(`\b\d{10}\b`)
	rosterPattern    = regexp.MustCompile(`(Roster|ID|Base):\d{12,}`)
	offerPattern     = regexp.MustCompile(`Content:\{candidates:\[\{(?:Site:\d+ )?kW:(\d+)\}\]\}`)
)

// abbreviateMessage drops zero fields, and writes slot numbers relative to slot.
func abbreviateMessage(description string, slot model.Slot) string {
	for zeroFieldPattern.MatchString(description) {
		description = zeroFieldPattern.ReplaceAllString(description, "$3")
	}
	description = strings.NewReplacer("&", " ", " }", "}").Replace(description)
	description = strings.NewReplacer(" Present:true", "", "Present:true ", "", "Kilowatts:", "kW:").Replace(description)
	description = rosterPattern.ReplaceAllString(offerPattern.ReplaceAllString(description, "kW:$1"), "$1:r")
	return slotPattern.ReplaceAllStringFunc(levelsPattern.ReplaceAllString(description, "Levels:[$1 ...]"), func(number string) string {
		absolute, _ := strconv.ParseInt(number, 10, 64) // The pattern matches only digits.
		return strings.TrimSuffix(fmt.Sprintf("s%+d", model.Slot(absolute)-slot), "+0")
	})
}

// recordTranscript returns the datagrams of transcriptSlot, and the counts that the controllers report for it.
func recordTranscript(t *testing.T, scenarioText string) string {
	source, err := scenario.Parse([]byte(scenarioText), "transcript")
	if err != nil {
		t.Fatal(err)
	}
	var lines []string
	var slot model.Slot
	var reported model.Counts
	byteCount := 0
	summary, err := sim.Run(t.Context(), source, sim.Options{
		OnDatagram: func(datagram sim.TracedDatagram) {
			if at := datagram.SentAt; !at.IsWarmUp && at.SlotIndex == transcriptSlot {
				slot, byteCount = at.Slot, byteCount+len(datagram.Payload)+model.HeaderOverheadBytes
				message := abbreviateMessage(wire.Describe(datagram.Payload, slot.GetStart()), slot)
				lines = append(lines, fmt.Sprintf("%06.2f  %d -> %d  %2d B  %s\n", at.Offset.Seconds()*1000, datagram.From, datagram.To, len(datagram.Payload), message))
			}
		},
		OnEvent: func(traced sim.TracedEvent) {
			if traced.Event.Kind == model.EventCounts && traced.Event.Slot == slot {
				reported = traced.Event.Counts
			}
		},
	})
	if err != nil || summary.ViolationCount > 0 || !reported.Complete || int(reported.Datagrams) != len(lines) || int(reported.Bytes) != byteCount {
		t.Fatalf("error=%v counts=%+v, expected no violation, %d datagrams and %d bytes", err, reported, len(lines), byteCount)
	}
	slices.Sort(lines)
	return fmt.Sprintf("%scounts %+v\n", strings.Join(lines, ""), reported)
}

func TestTranscriptOfAFaultFreeSlot(t *testing.T) {
	datadriven.RunTest(t, "testdata/fault_free_slot.txt", func(t *testing.T, data *datadriven.TestData) string { return recordTranscript(t, data.Input) })
}
