package dnp3

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/fieldbus/fieldbustest"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestChecksumMatchesTheCheckValueOfCRC16DNP(t *testing.T) {
	testutil.RequireEqual(t, "CRC", computeChecksum([]byte("123456789")), 0xea82)
}

func (m *testMaster) requireLinkReply(control byte, data []byte, expectedFunction byte) {
	m.t.Helper()
	m.writeFrame(linkIsPrimary|control, data)
	received, err := readFrame(m.reader)
	testutil.RequireNoError(m.t, err)
	testutil.RequireEqual(m.t, "reply", received, frame{control: expectedFunction, destination: 1, source: 10})
}

func TestLinkAnswersItsOwnRequests(t *testing.T) {
	master := startFixture(t, newTestOptions()).startMaster("127.0.0.1")
	master.sequence = 3
	const confirmedData = linkHasCountBit | linkConfirmedData
	read := fieldbustest.DecodeHex("c0 c3" + readOutput)
	master.requireLinkReply(linkRequestStatus, nil, linkStatus)
	master.requireLinkReply(5, nil, linkUnsupported)
	master.requireLinkReply(confirmedData|linkCountBit, read, linkRefuse)
	master.requireLinkReply(linkReset, nil, linkAcknowledge)
	master.requireLinkReply(confirmedData|linkCountBit, read, linkAcknowledge)
	master.requireFragment("g30v1 0=120000")
	// A repeated frame is acknowledged, and gets no second response.
	master.requireLinkReply(confirmedData|linkCountBit, read, linkAcknowledge)
	master.requireLinkReply(linkHasCountBit|linkTest, nil, linkAcknowledge)
	master.requireLinkReply(confirmedData|linkCountBit, read, linkAcknowledge)
	master.requireFragment("g30v1 0=120000")
}

func TestMalformedInputIsDroppedAndCounted(t *testing.T) {
	f := startFixture(t, newTestOptions())
	master := f.startMaster("127.0.0.1")
	proposal := fieldbustest.DecodeHex("c0 c9 05" + encodeAnalog(0, 500))
	encode := func(control byte, destination, source uint16, data []byte) []byte {
		return appendFrame(nil, frame{control, destination, source, data})
	}
	replaceByte := func(content []byte, index int, value byte) []byte {
		return slices.Replace(slices.Clone(content), index, index+1, value)
	}
	valid, firstSegment := encode(0xc4, 10, 1, proposal), encode(0xc4, 10, 1, []byte{0x40, 0xc9})
	for name, input := range map[string][]byte{
		"text":                []byte("GET / HTTP/1.1\r\n\r\n"),
		"header CRC":          replaceByte(valid, 8, ^valid[8]),
		"block CRC":           replaceByte(valid, 20, ^valid[20]),
		"truncated frame":     encode(0xc4, 10, 1, make([]byte, 250))[:12],
		"length 4":            appendBlock(nil, fieldbustest.DecodeHex("0564 04 c4 0a00 0100")),
		"other outstation":    encode(0xc4, 11, 1, proposal),
		"broadcast":           encode(0xc4, 0xffff, 1, proposal),
		"other master":        encode(0xc4, 10, 2, proposal),
		"no DIR":              encode(0x44, 10, 1, proposal),
		"FCV":                 encode(0xd4, 10, 1, proposal),
		"no data":             encode(0xc4, 10, 1, nil),
		"segment without FIR": encode(0xc4, 10, 1, replaceByte(proposal, 0, 0x80)),
		"lost segment":        append(firstSegment, encode(0xc4, 10, 1, replaceByte(proposal[1:], 0, 0x82))...),
		"long fragment":       master.encodeFragment(0xc9, "05"+string(bytes.Repeat([]byte("00"), maxFragmentBytes))),
		"request without FIN": encode(0xc4, 10, 1, replaceByte(proposal, 1, 0x89)),
		"request with UNS":    encode(0xc4, 10, 1, replaceByte(proposal, 1, 0xd9)),
		"response":            encode(0xc4, 10, 1, replaceByte(proposal, 2, functionResponse)),
	} {
		before := f.station.GetHealth().RejectedFrameCount
		_, _ = master.Write(input)
		master.requireResponse(readOutput, "g30v1 0=120000")
		testutil.RequireEqual(t, name+" is counted", f.station.GetHealth().RejectedFrameCount > before, true)
	}
	f.requireProposals()
	_, _ = master.Write(valid)
	master.sequence = 9
	master.readFragment()
	f.requireProposals(500)
}

func TestRequestMayArriveByteByByteAndInSeveralSegments(t *testing.T) {
	master := startFixture(t, newTestOptions()).startMaster("127.0.0.1")
	master.sequence = 3
	for _, segment := range []string{"7f c3 01", "00 1e01", "00 1e01", "81 00 0000"} {
		for _, value := range appendFrame(nil, frame{0xc4, 10, 1, fieldbustest.DecodeHex(segment)}) {
			_, _ = master.Write([]byte{value})
		}
	}
	master.requireFragment("g30v1 0=120000")
}

func TestSequenceNumberWrapsOnlyBetweenSentFragments(t *testing.T) {
	for next, expected := range map[byte][2]byte{62: {0x7e, 0xbf}, 63: {0x40, 0x81}} {
		segments := (&segmenter{next}).splitFragment(make([]byte, 2*(maxFrameDataBytes-1)))
		testutil.RequireEqual(t, "segment headers", [2]byte{segments[0][0], segments[1][0]}, expected)
	}
}

func TestConnectionEndsWhenTheControllerStops(t *testing.T) {
	f := startFixture(t, newTestOptions())
	master := f.startMaster("127.0.0.1")
	f.controller.UpdateState(func(state *backendtest.State) { state.Error = io.EOF })
	fieldbustest.RequireDisconnected(t, master)
}

// Each accepted frame is in the input exactly as it would be encoded, and every error consumes input.
func FuzzFrames(f *testing.F) {
	f.Add(appendFrame([]byte{5, 5}, frame{0xc4, 10, 1, make([]byte, 40)}))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := bufio.NewReaderSize(bytes.NewReader(input), maxEncodedFrameBytes)
		for range len(input) + 1 {
			received, err := readFrame(reader)
			if errors.Is(err, io.EOF) {
				return
			}
			if err == nil && !bytes.Contains(input, appendFrame(nil, received)) {
				t.Fatalf("frame=%+v is not in the input", received)
			}
		}
		t.Fatal("the reader has not reached the end of the input")
	})
}

// No earlier segments keep a valid fragment from being reassembled, or make one exceed the limit.
func FuzzSegments(f *testing.F) {
	f.Add([]byte{0x40, 1, 0xff, 0x01, 2}, make([]byte, 600))
	f.Fuzz(func(t *testing.T, noise, fragment []byte) {
		var segments reassembler
		for segment := range bytes.SplitSeq(noise, []byte{0xff}) {
			if joined, _ := segments.addSegment(segment); max(len(joined), len(segments.fragment)) > maxFragmentBytes {
				t.Fatalf("fragment length=%d", max(len(joined), len(segments.fragment)))
			}
		}
		if len(fragment) == 0 || len(fragment) > maxFragmentBytes {
			return
		}
		var joined []byte
		for _, segment := range (&segmenter{byte(len(noise)) & segmentSequenceMask}).splitFragment(fragment) {
			joined, _ = segments.addSegment(segment)
		}
		testutil.RequireEqual(t, "fragment", joined, fragment)
	})
}
