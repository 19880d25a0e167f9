package history

import (
	"bytes"
	"cmp"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const testSize = 5

func TestMain(m *testing.M) { testutil.RunWithFixedSeed(m) }

func newTestHeader() *Header {
	return &Header{Name: "test", Cluster: model.NewCluster(testSize, 1, 1), SlotCount: 10}
}

func encodeHistory(t testing.TB, header *Header, records []Record, resources Resources) []byte {
	var file bytes.Buffer
	writer, err := NewWriter(&file, header)
	if err != nil {
		t.Fatal(err)
	}
	for index := range records {
		writer.WriteRecord(&records[index])
	}
	if err := writer.Close(resources); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func decodeHistories(files ...[]byte) (*Merger, []Record, error) {
	var readers []*Reader
	for _, file := range files {
		reader, err := NewReader(bytes.NewReader(file), "test.bin")
		if err != nil {
			return nil, nil, err
		}
		readers = append(readers, reader)
	}
	merger, err := NewMerger(readers, 0)
	if err != nil {
		return nil, nil, err
	}
	records := []Record{}
	err = merger.VisitRecords(func(record *Record) error {
		records = append(records, *record)
		return nil
	})
	return merger, records, err
}

func drawRecord(t *rapid.T) Record {
	ids := rapid.Map(rapid.IntRange(0, testSize-1), func(id int) model.NodeID { return model.NodeID(id) })
	times := rapid.Map(rapid.Int64Range(0, int64(maxTime/Resolution)), func(count int64) time.Duration { return time.Duration(count) * Resolution })
	record := Record{
		Kind: Kind(rapid.IntRange(1, int(kindCount)-1).Draw(t, "kind")), Fault: Fault(rapid.IntRange(1, int(FaultLimit)-1).Draw(t, "fault")),
		Hops: rapid.Uint8().Draw(t, "hops"), Controller: ids.Draw(t, "controller"), At: times.Draw(t, "at"),
		Until: rapid.OneOf(times, rapid.Just(model.Never)).Draw(t, "until"), Slot: model.GetSlot(times.Draw(t, "slot")),
		Decision: rapid.Make[model.Decision]().Draw(t, "decision"), Counts: rapid.Make[model.Counts]().Draw(t, "counts"),
		Traffic: rapid.Make[Traffic]().Draw(t, "traffic"), Excluded: append([]model.NodeID(nil), rapid.SliceOf(ids).Draw(t, "excluded")...),
	}
	record.Traffic.HostDelay, record.StealTime = times.Draw(t, "delay"), times.Draw(t, "steal time")
	record.Traffic.QueueDelay = times.Draw(t, "queue delay")
	record.Armed, record.Valid, record.Peer = rapid.Bool().Draw(t, "armed"), rapid.Bool().Draw(t, "valid"), ids.Draw(t, "peer")
	record.Link = LinkLimits{BudgetPerSlot: rapid.Uint32().Draw(t, "budget"), RoundTrip: times.Draw(t, "round trip")}
	record.Epoch, record.ClusterDigest = rapid.Uint32().Draw(t, "epoch"), rapid.Uint32().Draw(t, "digest")
	record.ConfigurationHash, record.ClockDriftPPM = model.ConfigurationHash(rapid.Uint64().Draw(t, "hash")), rapid.Uint32().Draw(t, "drift")
	record.MissingCount = rapid.Uint16().Draw(t, "missing count")
	if record.Kind == KindKnown {
		record.Depth = rapid.Uint8Range(1, model.MaxDepth).Draw(t, "depth")
	}
	if record.Kind == KindMeasurementStarted {
		record.Slot = 1
	}
	// A history has the implied slots' own records instead.
	record.Decision.ImpliedCount = 0
	return record
}

func TestFilePreservesRecords(t *testing.T) {
	rapid.Check(t, func(property *rapid.T) {
		expected := rapid.SliceOfN(rapid.Custom(drawRecord), 1, 30).Draw(property, "records")
		merger, actual, err := decodeHistories(encodeHistory(t, newTestHeader(), expected, Resources{CPUCores: 2}))
		if err != nil || !reflect.DeepEqual(actual, expected) || !reflect.DeepEqual(&merger.Header, newTestHeader()) || merger.Resources.CPUCores != 2 {
			property.Fatalf("records=%+v err=%v, expected %+v", actual, err, expected)
		}
	})
}

func listDecisions(count int, id model.NodeID, offset time.Duration) []Record {
	records := make([]Record, count)
	for index := range records {
		records[index] = Record{Kind: KindDecided, Controller: id, Slot: model.Slot(index), At: model.Slot(index).GetStart() + offset}
	}
	return records
}

func TestHistorySpansBlocks(t *testing.T) {
	expected := listDecisions(maxBlockRecords+3, 1, 0)
	_, actual, err := decodeHistories(encodeHistory(t, newTestHeader(), expected, Resources{}))
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("record count=%d err=%v, expected the %d written", len(actual), err, len(expected))
	}
}

func TestEveryTruncationAndBitFlipIsDetected(t *testing.T) {
	file := encodeHistory(t, newTestHeader(), listDecisions(20, 1, 0), Resources{})
	for index := range file {
		if _, _, err := decodeHistories(file[:index]); !errors.Is(err, ErrTruncated) || !strings.HasPrefix(err.Error(), "test.bin: ") {
			t.Fatalf("length=%d: err=%v, expected ErrTruncated with the file name", index, err)
		}
		damaged := slices.Clone(file)
		damaged[index] ^= 1 << (index % 8)
		if _, _, err := decodeHistories(damaged); err == nil {
			t.Fatalf("flip at index=%d: no error", index)
		}
	}
}

func TestUnusableFilesAreExplained(t *testing.T) {
	file := encodeHistory(t, newTestHeader(), nil, Resources{})
	newer := slices.Clone(file)
	newer[len(magic)]++
	for expected, content := range map[string][]byte{
		"not a gridpact history":       []byte("slot,state,setpoint_kw\n"),
		"version=8, expected 7 to 7":   newer,
		"data follows the trailer":     append(slices.Clone(file), 0),
		"controller=5, expected":       encodeHistory(t, newTestHeader(), listDecisions(1, testSize, 0), Resources{}),
		"links.indexes[4]=1, expected": encodeHistory(t, &Header{Cluster: newTestHeader().Cluster, Links: &LinkClasses{Profiles: make([]linkmodel.Profile, 1), Indexes: []int{0, 0, 0, 0, 1}}}, nil, Resources{}),
		"controllers=0, expected 3":    encodeHistory(t, &Header{}, nil, Resources{}),
	} {
		if _, _, err := decodeHistories(content); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("err=%v, expected %q", err, expected)
		}
	}
}

func TestMergerInterleavesHosts(t *testing.T) {
	done := Record{Kind: KindReadBackDone, At: time.Minute}
	first, second := listDecisions(3, 0, 0), listDecisions(3, 1, time.Millisecond)
	merger, actual, err := decodeHistories(
		encodeHistory(t, newTestHeader(), append(first, done), Resources{UDPDatagramsTotal: 5, MemoryMBPerController: 9}),
		encodeHistory(t, newTestHeader(), append(second, done), Resources{UDPDatagramsTotal: 7, MemoryMBPerController: 8}))
	expected := []Record{first[0], second[0], first[1], second[1], first[2], second[2], done}
	if err != nil || !reflect.DeepEqual(actual, expected) || merger.Resources != (Resources{UDPDatagramsTotal: 12, MemoryMBPerController: 9}) {
		t.Fatalf("records=%+v err=%v, expected %+v and combined resources", actual, err, expected)
	}
}

func TestMergerRejectsUnrelatedHistories(t *testing.T) {
	otherHeader := newTestHeader()
	otherHeader.Seed = 9
	file := encodeHistory(t, newTestHeader(), append(listDecisions(1, 0, 0), Record{Kind: KindMeasurementStarted, Slot: 5}), Resources{})
	for name, other := range map[string][]byte{
		"other seed":       encodeHistory(t, otherHeader, nil, Resources{}),
		"same controller":  file,
		"other first slot": encodeHistory(t, newTestHeader(), []Record{{Kind: KindMeasurementStarted, Slot: 6}}, Resources{}),
	} {
		if _, _, err := decodeHistories(file, other); !errors.Is(err, ErrUnrelated) {
			t.Errorf("%s: err=%v, expected ErrUnrelated", name, err)
		}
	}
}

func TestReordererEqualsStableSort(t *testing.T) {
	const windowMs = 100
	rapid.Check(t, func(t *rapid.T) {
		var input, actual []Record
		reorderer := NewReorderer(windowMs*time.Millisecond, func(record *Record) { actual = append(actual, *record) })
		for index, delayMs := range rapid.SliceOfN(rapid.IntRange(0, windowMs), 1, 200).Draw(t, "delays") {
			input = append(input, Record{Slot: model.Slot(index), At: time.Duration(1000+5*index-delayMs) * time.Millisecond})
			reorderer.AddRecord(&input[index])
		}
		reorderer.Flush()
		slices.SortStableFunc(input, func(a, b Record) int { return cmp.Compare(a.At, b.At) })
		if !reflect.DeepEqual(actual, input) {
			t.Fatalf("records=%+v, expected %+v", actual, input)
		}
	})
}

func TestReordererReleasesLateRecordsAndBoundsItsBuffer(t *testing.T) {
	releasedCount := 0
	reorderer := NewReorderer(time.Second, func(*Record) { releasedCount++ })
	reorderer.AddRecord(&Record{At: time.Minute})
	if reorderer.AddRecord(&Record{At: time.Second}); releasedCount != 1 {
		t.Fatalf("released=%d, expected only the late record", releasedCount)
	}
	for range maxBufferedRecords {
		reorderer.AddRecord(&Record{At: time.Minute})
	}
	if reorderer.bufferedCount > maxBufferedRecords {
		t.Fatalf("buffered=%d, expected at most %d", reorderer.bufferedCount, maxBufferedRecords)
	}
}

func TestConvertEventUsesTrueTime(t *testing.T) {
	now := model.Instant{Wall: 1000 * time.Second, Monotonic: 10 * time.Second}
	record, isKept := ConvertEvent(3, &model.Event{Kind: model.EventLease, At: 9 * time.Second, Until: 11 * time.Second}, now)
	line, err := record.EncodeJSON()
	const expected = `{"kind":"lease","at_us":999000000,"controller":3,"until_us":1001000000}`
	if !isKept || err != nil || string(line) != expected {
		t.Fatalf("record=%s isKept=%v err=%v, expected %s", line, isKept, err, expected)
	}
	if _, isKept := ConvertEvent(3, &model.Event{Kind: model.EventPeerProblem}, now); isKept {
		t.Fatal("a peer problem was kept, expected it to be omitted")
	}
}

// FuzzBlock bypasses the checksum, which would otherwise hide the decoder from the fuzzer.
func FuzzBlock(f *testing.F) {
	var seed blockEncoder
	seed.addRecord(&Record{Kind: KindKnown, Depth: 2, Slot: 7, At: time.Second, Excluded: []model.NodeID{1, 2}})
	seed.addRecord(&Record{Kind: KindTraffic, Controller: 4, Traffic: Traffic{SentDatagrams: 3}})
	f.Add(seed.appendBlock(nil))
	f.Fuzz(func(t *testing.T, block []byte) {
		reader := Reader{Header: *newTestHeader(), decoder: blockDecoder{layout: currentLayout}}
		err := wrapCorruption(reader.decoder.loadBlock(block))
		for err == nil && reader.decoder.remainingCount > 0 {
			err = reader.ReadRecord(new(Record))
		}
		if err != nil && !errors.Is(err, ErrCorrupt) || reader.recordCount > int64(len(block)) {
			t.Fatalf("record count=%d err=%v, expected at most %d or ErrCorrupt", reader.recordCount, err, len(block))
		}
	})
}

func TestWriterRefusesAHeaderThatNoReaderAccepts(t *testing.T) {
	header := newTestHeader()
	header.Changes = slices.Repeat([]model.Cluster{model.NewCluster(model.MaxControllers, 1, 1)}, 250)
	if _, err := NewWriter(&bytes.Buffer{}, header); err == nil || !strings.Contains(err.Error(), "use fewer changes") {
		t.Fatalf("error=%v, expected one about the size of the cluster files", err)
	}
}
